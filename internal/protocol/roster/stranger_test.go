package roster_test

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// After a merge, all rosters of the other fleet are short, and show no digest.
func TestARosterIsNotTrustedUntilItHasSeenThatOfANewNeighborWhichShowsNoDigest(t *testing.T) {
	const stranger, beyond = 4, 500
	for _, joining := range []bool{false, true} {
		p := newPuller()
		p.pullFor(2*soon, true, noIDs)
		p.Befriend(stranger)
		p.Neighbor(stranger).Joining = joining
		if p.OnStanding(p.Neighbor(stranger), &wire.Standing{}); p.Trusted() != joining {
			t.Errorf("beside one that is joining (%v), it is trusted: %v", joining, p.Trusted())
		}
		p.pullFor(soon, false, func() []skipplus.ID { return []skipplus.ID{beyond} })
		pulled := false
		for range p.Within(skipplus.Only(beyond)) {
			pulled = true
		}
		if !p.Trusted() || pulled == joining {
			t.Errorf("later, beside one that is joining (%v), it is trusted: %v, and has pulled: %v", joining, p.Trusted(), pulled)
		}
	}
}

func TestAnIslandThatHasTrustedItsOldRosterBringsNoExpiredIDBack(t *testing.T) {
	const expired = 70
	f := settledFleet(t, 3, saved(0, 1, 2, 3, expired))
	f.members[0].OnPage(repairtest.From(99), &wire.Page{RosterPlace: wire.RosterPlace{Generation: 3}})
	f.run(2 * soon)
	f.mustAllTrust([]skipplus.ID{1, 2, 3})
}
