package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func (r *rig) plea(by, missed skipplus.ID, proved bool) {
	r.OnPlea(repairtest.From(by), &wire.Plea{Proved: proved, Missed: []skipplus.ID{missed}})
}

// testifies lets time go by in steps, and returns the testimony that was given meanwhile.
func (r *rig) testifies(period time.Duration, each func()) []repairtest.Sent[*wire.Testimony] {
	for range period / step {
		r.wait(step)
		each()
		r.review()
	}
	return repairtest.Only[*wire.Testimony](r.Take())
}

func lists(m *wire.Testimony, id skipplus.ID) bool {
	return slices.ContainsFunc(m.Heard, func(named wire.Named) bool { return named.ID == id })
}

func TestADirectTryIsAnswered(t *testing.T) {
	r := newRig()
	r.OnPlea(repairtest.From(stranger), &wire.Plea{})
	if sent := r.testifies(step, idle); len(sent) != 1 || sent[0].To != stranger || len(sent[0].Message.Heard) > 0 {
		t.Errorf("it sent %+v", sent)
	}
}

func TestOnlyAWeakGatewayTestifiesUnasked(t *testing.T) {
	for _, weak := range []bool{false, true} {
		r, heard, dead := newRig(), right[0], right[1]
		sent := r.testifies(safety.Verdict, func() {
			if weak {
				r.Pacer.NoteFlood()
			}
			r.OnAccused(heard, coretest.Peer(stranger))
			r.OnAccused(dead, coretest.Peer(left[0]))
			r.HeardFrom(repairtest.From(heard))
		})
		if told := repairtest.Receivers(sent); slices.Contains(told, stranger) != weak || slices.Contains(told, left[0]) || r.Bridging() {
			t.Errorf("weak %v: it told %d, bridging %v", weak, told, r.Bridging())
		}
	}
}

func TestOnlyAWeakBridgeTestifiesToThoseThatItMissesItself(t *testing.T) {
	for _, weak := range []bool{false, true} {
		r, unheard := newRig(), right[3]
		r.wait(time.Minute)
		r.miss(unheard)
		r.Table.PresumeDead(r.Neighbor(unheard))
		asked := func() {
			if weak {
				r.Pacer.NoteFlood()
			}
			r.plea(stranger, right[0], false)
		}
		if sent := r.testifies(safety.VetoEvery, asked); len(sent) == 0 || !lists(sent[0].Message, left[0]) || lists(sent[0].Message, unheard) != weak {
			t.Fatalf("weak %v: it sent %+v", weak, sent)
		}
		r.testifies(safety.VetoLasts, asked)
		if sent := r.testifies(safety.VetoEvery, asked); lists(sent[0].Message, unheard) {
			t.Errorf("weak %v: it goes on vouching for the dead", weak)
		}
	}
}

func TestAQuickBridgeDoubtsDenialsOnlyBetweenTwoSides(t *testing.T) {
	for pleaders, want := range map[[3]skipplus.ID]bool{[3]skipplus.ID(left): true, {stranger, stranger, stranger}: false} {
		r := newRig()
		for i, by := range pleaders {
			r.plea(by, right[i], true)
		}
		if r.review(); r.Bridging() != want || !r.SeesBlock() {
			t.Errorf("after the pleas of %d: bridging %v, sees a block %v", pleaders, r.Bridging(), r.SeesBlock())
		}
		if r.testifies(2*safety.VetoLasts, func() {}); r.Bridging() || r.SeesBlock() {
			t.Error("that outlasts the pleas")
		}
	}
}

func TestASwampedBridgeLetsItsQueueDrainAndThenTellsBothSides(t *testing.T) {
	r := newRig()
	r.Pacer.NoteFlood()
	r.review()
	r.plea(stranger, right[0], true)
	if sent := r.testifies(step, r.Pacer.NoteFlood); len(sent) > 0 || !r.Bridging() {
		t.Errorf("it sent %d at once, bridging %v", len(sent), r.Bridging())
	}
	if told := repairtest.Receivers(r.testifies(step, r.Pacer.NoteFlood)); !slices.Contains(told, stranger) || !slices.Contains(told, right[0]) {
		t.Errorf("it then told %d", told)
	}
}

func TestThoseWhoPleadAreToldBeforeACrowdOfAccusers(t *testing.T) {
	r, accuser := newRig(), skipplus.ID(1000)
	sent := r.testifies(2*safety.VetoLasts, func() {
		r.Pacer.NoteFlood()
		r.HeardFrom(repairtest.From(right[0]))
		r.plea(stranger, right[0], false)
		for range 5 {
			accuser++
			r.OnAccused(right[0], coretest.Peer(accuser))
		}
	})
	if told := slices.DeleteFunc(sent, func(s repairtest.Sent[*wire.Testimony]) bool { return s.To != stranger }); len(told) < 4 {
		t.Errorf("it was told %d times in two leases", len(told))
	}
}

func TestNoVerdictIsAdoptedAgainstFreshWord(t *testing.T) {
	r := newRig()
	r.OnAccused(right[0], coretest.Peer(left[0]))
	if r.HeardFrom(repairtest.From(right[0])); !r.Overrules(right[0]) || r.Overrules(right[1]) {
		t.Error("another's verdict should count only for the unheard one")
	}
}

func TestADenialIsContradictedOnlyByAViewThatItsSenderMayNotSee(t *testing.T) {
	r, denial := newRig(), &wire.Report{Finding: wire.Result, Range: skipplus.Only(stranger)}
	r.Show(right[0], stranger)
	if r.Contradicts(denial) {
		t.Error("a view that merely lags holds a denial up")
	}
	if r.plea(left[0], right[0], true); !r.Contradicts(denial) {
		t.Error("it takes the denial of one that a neighbor behind a block still lists")
	}
}

func TestASwampedBridgeTestifiesToOneThatItHasGivenUpAndStillHears(t *testing.T) {
	r, heard, dead := bereft(right[2:]...), right[2], right[3]
	sent := r.testifies(safety.LongestVeto, func() {
		r.Pacer.NoteFlood()
		r.plea(stranger, right[0], true)
		r.HeardFrom(repairtest.From(heard))
	})
	if last := sent[len(sent)-1].Message; !lists(last, heard) || lists(last, dead) {
		t.Errorf("it ends with %+v", last)
	}
}

func TestASwampedBridgeAtABlockVouchesForTheUnheardForTwoLeases(t *testing.T) {
	r, unheard := newRig(), right[3]
	r.miss(unheard)
	r.Table.PresumeDead(r.Neighbor(unheard))
	vouchesAfter := func(period time.Duration) bool {
		sent := r.testifies(period, func() {
			r.Pacer.NoteFlood()
			r.plea(stranger, right[0], true)
		})
		return lists(sent[len(sent)-1].Message, unheard)
	}
	if before, after := vouchesAfter(2*safety.VetoLasts-step), vouchesAfter(safety.VetoEvery); !before || after {
		t.Errorf("just before their end: %v, and after it: %v", before, after)
	}
}

func TestAnothersProofStopsAFullLinksDenialsOnlyWhileItIsRenewed(t *testing.T) {
	r := newRig()
	r.told(stranger, 0, wire.Veto{Bridged: true})
	if r.pass(safety.VetoLasts-step, r.Pacer.NoteFlood); !r.MayBeBridge() {
		t.Error("it trusts its last calls at a block")
	}
	if r.pass(2*step, r.Pacer.NoteFlood); r.MayBeBridge() {
		t.Error("one veto outlasts its lease")
	}
}
