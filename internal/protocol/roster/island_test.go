package roster_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// returnAfterWeeks joins a row of gateways to a fleet that is three generations ahead, and has forgotten them and one that is off.
// It reports whether the fleet then has that one again. No trusted roster may lack a running gateway meanwhile.
func returnAfterWeeks(t *testing.T, size int, cutOff bool) (back bool) {
	const mainland, off = 4, 1000
	running := repairtest.Span(1, skipplus.ID(mainland+size), 1)
	f := settledFleet(t, len(running), saved(0, append(slices.Clone(running), off)...))
	copy(f.members, settledFleet(t, mainland, saved(3, running[:mainland]...)).members)
	for _, m := range f.members[mainland:] {
		m.NoteReach(cutOff)
	}
	f.members[mainland-1].Befriend(mainland + 1)
	f.run(base.AdjacentEvery + f.members[0].SpreadTakes())
	for range 4 * soon / base.DefaultRound {
		f.run(base.DefaultRound)
		for _, m := range f.members {
			if m.Trusted() && slices.ContainsFunc(running, func(id skipplus.ID) bool { return !m.Saved().Known.Has(id) }) {
				t.Fatalf("%d trusts %v", m.Self.ID, m.ids())
			}
		}
	}
	if back = f.members[0].Saved().Known.Has(off); back {
		running = append(running, off)
	}
	f.mustAllTrust(running)
	return back
}

func TestAnIslandThatSeesAllOfItselfBringsNoExpiredIDBack(t *testing.T) {
	if returnAfterWeeks(t, 2, true) {
		t.Error("an id that is three generations old is back")
	}
}

func TestAYoungFleetThatMeetsAnOldOneKeepsItsDead(t *testing.T) {
	if !returnAfterWeeks(t, 2, false) {
		t.Error("the id is lost")
	}
}

func TestALargeIslandBringsNoExpiredIDBack(t *testing.T) {
	if returnAfterWeeks(t, 40, true) {
		t.Error("an id that is three generations old is back")
	}
}
