package roster_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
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

// The first disk has two of today's three ids, as that of a site might.
func TestAnOldRosterWithUnderThreeQuartersOfTheFleetKeepsItsIDs(t *testing.T) {
	const off = 70
	f := settledFleet(t, 3, saved(0, off))
	f.members[0].OnPage(repairtest.From(99), &wire.Page{RosterPlace: wire.RosterPlace{Generation: 3}})
	f.run(2 * soon)
	f.mustAllTrust([]skipplus.ID{1, 2, 3, off})
}

// It may be on a narrow link, which all its neighbors' questions would keep too full for an answer.
func TestAStrangerThatAnswersNoPullIsAskedOnlyNowAndThen(t *testing.T) {
	const stranger = 4
	p := newPuller()
	p.pullFor(2*soon, true, noIDs)
	p.Befriend(stranger)
	p.OnStanding(p.Neighbor(stranger), &wire.Standing{})
	asked := 0
	for range soon / base.DefaultRound {
		for _, s := range repairtest.Only[*wire.Compare](p.sentWithin(base.DefaultRound)) {
			if s.To == stranger {
				asked++
			} else {
				p.OnPage(repairtest.From(s.To), &wire.Page{RosterPlace: s.Message.RosterPlace, To: skipplus.MaxID, Trusted: true})
			}
		}
	}
	if most := int(soon / time.Second); asked > most || p.Trusted() {
		t.Errorf("it was asked %d times, want at most %d, and the roster is trusted: %v", asked, most, p.Trusted())
	}
}
