package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

type vetoes []repairtest.Sent[*wire.Veto]

func (sent vetoes) any(passes func(*wire.Veto) bool) bool {
	return slices.ContainsFunc(sent, func(s repairtest.Sent[*wire.Veto]) bool { return passes(s.Message) })
}

func names(m *wire.Veto, id skipplus.ID) bool {
	return slices.ContainsFunc(m.Named, func(named wire.Named) bool { return named.ID == id })
}

// steadyRig has long held its neighbors.
func steadyRig() *rig {
	r := newRig()
	r.wait(time.Minute)
	return r
}

// block has two gateways keep accusing each of three neighbors, which are heard. No view shows that yet. It returns the vetoes that were lodged.
func (r *rig) block(period time.Duration, each func()) vetoes {
	for range period / step {
		for i := range 3 {
			r.OnAccused(right[i], coretest.Peer(left[i]))
			r.OnAccused(right[i], coretest.Peer(stranger))
		}
		r.wait(step)
		for i := range 3 {
			r.speak(right[i])
		}
		each()
		r.Review(pacer.ReservedRepair)
	}
	return repairtest.Only[*wire.Veto](r.Take())
}

func TestAQuickBridgeSpeaksWithinAFade(t *testing.T) {
	sent, unheard := steadyRig().block(safety.LongestFade-2*step, func() {}), right[3]
	if !sent.any(func(m *wire.Veto) bool { return m.Bridged && names(m, right[0]) }) {
		t.Error("it told of no wall")
	}
	if !sent.any(func(m *wire.Veto) bool { return m.Untried && names(m, unheard) }) {
		t.Error("it left out a neighbor that it has yet to try")
	}
}

func TestComplaintsThatAnOutageLeftOverShowNoWall(t *testing.T) {
	for outage, returned := range map[string][]skipplus.ID{"its own": right, "the accusers'": left[:2]} {
		r := steadyRig()
		for _, id := range returned {
			r.Neighbor(id).HeldSince = r.Stack.Self.Now
		}
		if sent := r.block(safety.Verdict, func() {}); len(sent) == 0 || sent.any(func(m *wire.Veto) bool { return m.Bridged }) {
			t.Errorf("after %s outage, it should name them and tell of no wall", outage)
		}
	}
}

func TestAFullLinkAmongTheDeadIsNoBridge(t *testing.T) {
	r := steadyRig()
	for i := range 3 {
		r.OnDoubted(right[i])
		r.speak(right[i])
	}
	named := r.pass(safety.Verdict, func() {
		r.Stack.Pacer.NoteFlood()
		for i := range 3 {
			r.OnAccused(right[i], coretest.Peer(left[i]))
			r.OnAccused(right[i], coretest.Peer(stranger))
		}
	})
	if len(named) > 0 || r.Bridging() {
		t.Errorf("named %d, bridging %v", named, r.Bridging())
	}
}

func TestASwampedBridgeVouchesForThoseThatItCannotHear(t *testing.T) {
	// One that saw the wall begin does so for longer.
	for after, r := range map[time.Duration]*rig{safety.VetoLasts: newRig(), 3 * safety.VetoLasts: steadyRig()} {
		unheard := right[3]
		flood := func() {
			r.Stack.Pacer.NoteFlood()
			r.OnAccused(unheard, coretest.Peer(left[3]))
			for i := 0; after == safety.VetoLasts && i < len(right); i++ {
				r.Neighbor(right[i]).HeldSince = r.Stack.Self.Now
			}
		}
		r.block(after, flood)
		if sent := r.block(2*safety.VetoEvery, flood); !sent.any(func(m *wire.Veto) bool { return m.Untried && names(m, unheard) }) {
			t.Errorf("it has given that one up after %v", after)
		}
	}
}

func TestASwampedBridgeLetsItsQueueDrainFirst(t *testing.T) {
	r := steadyRig()
	if sent := r.block(step, r.Stack.Pacer.NoteFlood); len(sent) > 0 || !r.Bridging() {
		t.Errorf("it sent %d at once, bridging %v", len(sent), r.Bridging())
	}
	if sent := r.block(step, r.Stack.Pacer.NoteFlood); len(sent) == 0 {
		t.Error("nothing followed")
	}
}

func TestABridgeHandsItsVetoesToAStrangerThatWantsIt(t *testing.T) {
	const caller = stranger + 1
	r := steadyRig()
	sent := r.block(safety.Verdict, func() { r.OnCaller(coretest.Peer(caller)) })
	if !slices.Contains(repairtest.Receivers(sent), caller) {
		t.Error("it was not told")
	}
}

func TestAWeakWayRenewsAMaydayItself(t *testing.T) {
	r, caller := newRig(), right[0]
	r.OnVeto(repairtest.From(caller), &wire.Veto{Lasts: wire.SpanOf(safety.VetoLasts), Named: []wire.Named{{ID: caller}}}, nil)
	r.HeardFrom(caller)
	r.Take()
	if named := r.pass(step, r.Stack.Pacer.NoteFlood); !slices.Equal(named, []skipplus.ID{caller}) {
		t.Errorf("it named %d", named)
	}
}

func TestTheVetoOfASmallBudgetOutlastsThreeOfItsRenewals(t *testing.T) {
	r := steadyRig()
	r.Stack.Self.Round, r.Stack.Self.Budget = time.Second, 8
	sent := r.block(safety.Verdict, func() {})
	if len(sent) == 0 || sent.any(func(m *wire.Veto) bool { return m.Lasts.Duration() < 8*time.Second }) {
		t.Errorf("of its %d vetoes, some lapse sooner", len(sent))
	}
}
