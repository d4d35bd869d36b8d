package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/veto"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	own, stranger = 100, 150
	step          = 250 * time.Millisecond
)

var (
	left, right = repairtest.Span(10, 40, 10), repairtest.Span(210, 240, 10)
	all         = slices.Concat(left, right)
)

// rig is a gateway whose neighbors should all hold one another.
type rig struct {
	*repairtest.Rig
	veto.Vetoes
}

func newRig() *rig {
	r := &rig{Rig: repairtest.NewRig(own, all...)}
	s := r.Stack
	s.Self.Joined, s.Self.Listed = true, 1000
	r.Vetoes = veto.New(veto.Parts{Self: &s.Self, Port: &s.Port, Pacer: &s.Pacer, Table: &s.Table, Detector: &s.Detector})
	for _, id := range all {
		r.Neighbor(id).Revision = wire.Revision
		r.speak(id)
	}
	return r
}

func (r *rig) review() { r.Review(pacer.ReservedRepair) }

// speak has a neighbor answer, with a view of all the others but some.
func (r *rig) speak(id skipplus.ID, lacks ...skipplus.ID) {
	r.Show(id, slices.DeleteFunc(slices.Clone(all), func(other skipplus.ID) bool { return other == id || slices.Contains(lacks, other) })...)
	r.HeardFrom(repairtest.From(id))
}

// pass lets time go by in steps, and returns the ids that were named in vetoes meanwhile.
func (r *rig) pass(period time.Duration, each func()) (named []skipplus.ID) {
	for range period / step {
		r.Self.Now += step
		each()
		r.review()
	}
	for _, sent := range repairtest.Only[*wire.Veto](r.Take()) {
		if sent.Message.Arrived && sent.Message.Awaited {
			continue // a receipt
		}
		for _, gateway := range sent.Message.Named {
			named = append(named, gateway.ID)
		}
	}
	slices.Sort(named)
	return slices.Compact(named)
}

func (r *rig) hear(id skipplus.ID, ago time.Duration, hops uint8) []skipplus.ID {
	r.OnVeto(repairtest.From(left[0]), &wire.Veto{Lasts: wire.SpanOf(safety.VetoLasts), Hops: hops, Named: []wire.Named{{ID: id, Ago: wire.SpanOf(ago)}}}, nil)
	return repairtest.Receivers(repairtest.Only[*wire.Veto](r.Take()))
}

func TestAVetoIsPassedOnOnceAndLapses(t *testing.T) {
	r := newRig()
	if told := r.hear(stranger, 0, 0); !slices.Equal(told, all[1:]) || !r.Names(stranger) {
		t.Errorf("passed on to %d, kept %v", told, r.Names(stranger))
	}
	if told := r.hear(stranger, 0, 1); len(told) > 0 {
		t.Errorf("its echo was passed on to %d", told)
	}
	if told := r.hear(stranger+1, safety.VetoLasts, 0); len(told) > 0 || r.Names(stranger+1) {
		t.Error("it takes word that has lapsed on its way")
	}
	r.pass(safety.VetoLasts+step, func() {})
	if r.Names(stranger) {
		t.Error("it outlasts its lease")
	}
	if told := r.hear(stranger, 0, 200); len(told) > 0 || !r.Names(stranger) {
		t.Errorf("after many hops it was passed on to %d, kept %v", told, r.Names(stranger))
	}
}

func TestAVetoEndsWhereItsGatewayIsHeard(t *testing.T) {
	r := newRig()
	if told := r.hear(right[0], 0, 0); len(told) > 0 || r.Names(right[0]) {
		t.Errorf("passed on to %d, kept %v", told, r.Names(right[0]))
	}
}

func TestAMaydayIsLodgedAtOnce(t *testing.T) {
	r, caller := newRig(), right[0]
	r.OnVeto(repairtest.From(caller), &wire.Veto{Lasts: wire.SpanOf(safety.VetoLasts), Named: []wire.Named{{ID: caller}}}, nil)
	if named := r.pass(step, func() {}); !slices.Equal(named, []skipplus.ID{caller}) {
		t.Errorf("it named %d", named)
	}
}

func TestJunkHoldsUpNoDenialForLong(t *testing.T) {
	for seed := range uint64(200) {
		r := newRig()
		r.hear(stranger, 0, 0)
		r.OnAccused(right[0], coretest.Peer(left[0]))
		coretest.Scrambler(seed, r.Self.Now).Scramble(&r.Vetoes)
		r.pass(2*safety.LongestVeto, r.Audit)
		if named := slices.Collect(r.All()); len(named) > 0 || r.Bridging() || r.SeesBlock() || r.Stranded() || r.Covers(stranger, r.Self.Now, base.LongAgo) {
			t.Fatalf("seed %d: it still names %d, with %+v", seed, named, r.Vetoes)
		}
	}
}

func TestOnlyASmallFleetKeepsAVetoOutsideTheRangeForTwoLeases(t *testing.T) {
	for listed, want := range map[int]bool{30: true, 1000: false} {
		r, far := newRig(), skipplus.ID(1000)
		r.Self.Listed = listed
		r.Neighbor(right[0]).Bits, r.Neighbor(right[1]).Bits = r.Self.Bits^1, ^r.Self.Bits
		for r.Table.Rule().Wants(far, r.Self.BitsOf(far)) && far < 2000 {
			far++
		}
		r.hear(far, 0, 0)
		if r.pass(2*safety.VetoLasts-time.Second, idle); r.Names(far) != want {
			t.Errorf("among %d it is kept: %v", listed, !want)
		}
		if r.pass(time.Second+step, idle); r.Names(far) {
			t.Errorf("among %d it does not lapse", listed)
		}
	}
}

func TestOnlyFreshWordThatAGatewayIsJoiningKeepsItsVetoBack(t *testing.T) {
	for silence, want := range map[time.Duration]bool{step: false, safety.LongestFade: true} {
		r := newRig()
		r.Neighbor(right[0]).Joining = true
		r.miss(right[0])
		r.wait(silence)
		if r.OnVouched(right[0]); r.Names(right[0]) != want {
			t.Errorf("%v after it said so, a veto: %v", silence, !want)
		}
	}
}
