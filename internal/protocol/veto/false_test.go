package veto_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAHoleOpensOnlyAroundAGatewayThatWasLostHereForNoKnownReason(t *testing.T) {
	lost, narrow := right[0], right[1]
	for anchor, want := range map[skipplus.ID]bool{lost: true, narrow: false, stranger: false} {
		r := newRig()
		r.Neighbor(narrow).Slowed = true
		r.lose(lost)
		r.lose(narrow)
		r.wait(time.Second)
		r.told(anchor, 0, wire.Veto{Bridged: true, Walled: true})
		if r.Covers(anchor+1, r.Self.Now, base.LongAgo) != want {
			t.Errorf("around %d, a hole: %v", anchor, !want)
		}
	}
}

// At the end of a wide fade, a bridge hears several that several others miss. One of those may then die.
func TestAWallsVetoOpensNoHoleAroundAnOldLoss(t *testing.T) {
	r := bereft(right[0])
	r.wait(safety.Verdict)
	r.told(right[0], 0, wire.Veto{Bridged: true, Walled: true})
	if r.Covers(right[0]+1, r.Self.Now, base.LongAgo) {
		t.Error("it covers those around")
	}
}

func TestNoVetoIsLodgedForTheSilentOrAtTheEndOfAFade(t *testing.T) {
	r, dead, faded := newRig(), right[0], right[1]
	r.OnAccused(faded, coretest.Peer(left[1]))
	named := r.pass(safety.VetoLasts, func() {
		r.OnAccused(dead, coretest.Peer(left[0]))
		r.speak(left[0], dead)
		r.speak(faded)
	})
	if len(named) > 0 {
		t.Errorf("it named %d", named)
	}
}

func TestAFullLinkAmongTheDeadIsNoBridge(t *testing.T) {
	r := newRig()
	r.wait(time.Minute)
	for i := range 3 {
		r.speak(right[i])
	}
	named := r.pass(safety.Verdict, func() {
		r.Pacer.NoteFlood()
		for i := range 3 {
			r.OnAccused(right[i], coretest.Peer(left[i]))
			r.OnAccused(right[i], coretest.Peer(stranger))
		}
	})
	if len(named) > 0 || r.Bridging() {
		t.Errorf("named %d, bridging %v", named, r.Bridging())
	}
}

func TestComplaintsThatAnOutageLeftOverShowNoWall(t *testing.T) {
	for outage, returned := range map[string][]skipplus.ID{"its own": right, "the accusers'": left[:2]} {
		r := newRig()
		r.wait(time.Minute)
		for _, id := range returned {
			r.Neighbor(id).HeldSince = r.Self.Now
		}
		sent := r.testifies(safety.Verdict, func() {
			for i := range 3 {
				r.speak(right[i])
				r.OnAccused(right[i], coretest.Peer(left[i]))
				r.OnAccused(right[i], coretest.Peer(stranger))
			}
		})
		if len(sent) > 0 || r.Bridging() {
			t.Errorf("after %s outage it testified %d times, bridging %v", outage, len(sent), r.Bridging())
		}
	}
}

func TestVetoesAreRenewedWhileABlockLastsAndNotAfter(t *testing.T) {
	r := bereft(right[0])
	heard := func() { r.testimony(wire.Testimony{}, 0, right[0]) }
	for turn := range 20 {
		if named := r.pass(safety.VetoEvery, heard); len(named) == 0 || !r.Names(right[0]) || !r.Names(stranger) {
			t.Fatalf("in turn %d it named %d", turn, named)
		}
	}
	r.Befriend(right[0])
	r.pass(2*safety.VetoEvery, heard)
	if named := r.pass(safety.VetoLasts, heard); len(named) > 0 {
		t.Errorf("after the repair it named %d", named)
	}
}

func TestGatewaysThatManyNeighborsStillHoldProveNoTie(t *testing.T) {
	for holders, want := range map[int]bool{1: true, len(left): false} {
		r, lost := bereft(right[:2]...), right[:2]
		for i, id := range slices.Concat(left, right[2:]) {
			r.speak(id, lost...)
			if i < holders {
				r.speak(id)
			}
		}
		r.pass(2*safety.VetoLasts, func() { r.testimony(wire.Testimony{Walled: true}, 0, lost...) })
		if r.Tied() != want {
			t.Errorf("with %d holders, a tie: %v", holders, !want)
		}
	}
}
