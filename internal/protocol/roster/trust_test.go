package roster_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// puller is a gateway with an empty disk, whose pulls the test answers.
type puller struct{ *member }

func newPuller() puller {
	p := puller{&member{Rig: repairtest.NewRig(2, 1, 3)}}
	p.restart(roster.Saved{})
	return p
}

// pullFor lets time pass. Each page that is asked for holds what next returns, and is the last.
func (p puller) pullFor(period time.Duration, trusted bool, next func() []skipplus.ID) {
	for range period / base.DefaultRound {
		p.Self.Now += base.DefaultRound
		p.Advance()
		for _, s := range repairtest.Only[*wire.Compare](p.Take()) {
			p.OnPage(repairtest.From(s.To), &wire.Page{RosterPlace: s.Message.RosterPlace, To: skipplus.MaxID, Trusted: trusted, IDs: next()})
		}
	}
}

func noIDs() []skipplus.ID { return nil }

func TestAmongUntrustedRostersOneIsTrustedOnlyOnceItHasStoppedGrowing(t *testing.T) {
	p, last := newPuller(), skipplus.ID(100)
	for range soon / time.Second {
		p.pullFor(time.Second, false, func() []skipplus.ID { last++; return []skipplus.ID{last} })
		if p.standingFor(1).Roster != 0 {
			t.Fatalf("it shows its digest with %d still coming", last)
		}
	}
	if p.pullFor(soon, false, noIDs); !p.Trusted() {
		t.Error("it is never trusted")
	}
}

// It may have ids that others have yet to pull from it.
func TestARosterThatHasJustCaughtUpWaitsUntilItsOwnIDsHaveSpread(t *testing.T) {
	p := newPuller()
	if p.pullFor(time.Second, true, noIDs); p.Trusted() {
		t.Error("it is trusted at once")
	}
	if p.pullFor(soon, true, noIDs); !p.Trusted() {
		t.Error("it is never trusted")
	}
}

func TestARosterThatDiffersAndAnswersNoPullKeepsThisOneUntrusted(t *testing.T) {
	p := newPuller()
	p.pullFor(soon, true, noIDs)
	p.OnStanding(p.Neighbor(1), &wire.Standing{Roster: 7})
	for range soon / base.DefaultRound {
		p.Self.Now += base.DefaultRound
		if p.Advance(); p.Trusted() {
			t.Fatal("it has given up without a look at any other")
		}
		p.Take()
	}
	if p.pullFor(soon, true, noIDs); !p.Trusted() {
		t.Error("it is not trusted once a neighbor answers")
	}
}

func TestAFullRosterIsNotTrusted(t *testing.T) {
	p := newPuller()
	p.pullFor(soon, true, noIDs)
	p.OnEnlist(&wire.Enlist{IDs: repairtest.Span(1, roster.MaxIDs, 1)})
	if p.pullFor(soon, true, noIDs); p.Trusted() {
		t.Error("it is trusted, and can take in no newcomer")
	}
}

func TestAGatewayThatRunsRenewsItself(t *testing.T) {
	disk := saved(1, 1, 2, 3)
	disk.Renewed = saved(1, 1, 3).Renewed
	p := newPuller()
	p.restart(disk)
	for range 2 * soon / time.Second {
		p.pullFor(2*time.Second, true, noIDs)
		p.Audit()
	}
	if renewed := slices.Collect(p.Saved().Renewed.Within(skipplus.WholeLine)); !slices.Contains(renewed, 2) {
		t.Errorf("only %d are renewed", renewed)
	}
}
