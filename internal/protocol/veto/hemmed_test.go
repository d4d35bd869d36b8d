package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestMaydaysGoOnWhileAGatewayHoldsOnlyItsWay(t *testing.T) {
	for name, c := range map[string]struct{ view, named []skipplus.ID }{
		"the way knows others": {[]skipplus.ID{stranger}, []skipplus.ID{own}},
		"the two are alone":    {},
	} {
		r, way := newRig(), all[0]
		for _, id := range all[1:] {
			r.PresumedDead(r.Neighbor(id))
			r.Table.Remove(r.Neighbor(id), overlay.Silent)
		}
		r.Show(way, c.view...)
		named := r.pass(2*safety.VetoEvery, func() { r.Neighbor(way).Echoed(r.Self.Now, 0) })
		if !slices.Equal(named, c.named) {
			t.Errorf("%s: it named %d", name, named)
		}
	}
}

func TestOnlyInASmallFleetAVetoRidesOnSyncs(t *testing.T) {
	for listed, want := range map[int]int{30: 1, 1000: 0} {
		r := newRig()
		r.Self.Listed = listed
		r.hear(stranger, 0, 0)
		r.Self.Now += time.Second
		r.Port.Begin()
		r.Accompany()
		r.Port.Emit(r.Neighbor(right[0]).Address, true)
		sent := repairtest.Only[*wire.Veto](r.Take())
		if len(sent) != want {
			t.Fatalf("among %d, %d rode", listed, len(sent))
		}
		for _, s := range sent {
			if left := s.Message.Lasts.Duration() - s.Message.Named[0].Ago.Duration(); left > safety.VetoLasts-time.Second || left < safety.VetoLasts/2 {
				t.Errorf("it has %v left", left)
			}
		}
	}
}

// A stranger's lease is the longer, and would have a dead gateway's own neighbors wait as long.
func TestAVetoThatRidesIsNotForThoseWhoHaveLostItsGateway(t *testing.T) {
	const ridingHops = 13
	r, lost := newRig(), right[0]
	r.PresumedDead(r.Neighbor(lost))
	r.Table.Remove(r.Neighbor(lost), overlay.Silent)
	word := &wire.Veto{Lasts: wire.SpanOf(safety.VetoLasts), Untried: true, Hops: ridingHops, Named: []wire.Named{{ID: lost}, {ID: stranger}}}
	if r.OnVeto(repairtest.From(left[0]), word, nil); r.Names(lost) || !r.Names(stranger) {
		t.Errorf("it names %d", slices.Collect(r.All()))
	}
}
