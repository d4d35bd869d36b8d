package roster_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestASpareBringsNoGenerationNorAnIDThatHasExpiredOrIsOnAnothersDisk(t *testing.T) {
	for name, c := range map[string]struct {
		disk roster.Saved
		kept []skipplus.ID
	}{
		"a year old":                     {disk: saved(8, 1, 2, 3, 60)},
		"cloned on a bench":              {disk: saved(60, 61, 62)},
		"from a bench":                   {saved(60, 3, 61, 62), []skipplus.ID{61, 62}},
		"from a bench that is older":     {saved(90, 3, 61, 62), []skipplus.ID{61, 62}},
		"from a bench that is brand new": {saved(0, 3, 61, 62), []skipplus.ID{61, 62}},
	} {
		t.Run(name, func(t *testing.T) {
			f := settledFleet(t, 3, saved(60, 70))
			spare := f.members[2]
			spare.restart(c.disk)
			spare.Self.Joined = false
			f.run(base.AdjacentEvery)
			spare.restart(spare.Saved()) // its power fails during the join
			spare.OnCompare(repairtest.From(2), &wire.Compare{Ends: []skipplus.ID{skipplus.MaxID}, Sums: []uint32{0}})
			if sent := spare.Take(); len(sent) > 0 {
				t.Errorf("before its join, it hands out %+v", sent[0].Message)
			}
			spare.Self.Joined = true
			f.run(soon)
			if f.mustAllTrust(append(c.kept, 1, 2, 3, 70)); f.members[0].Saved().Generation != 60 {
				t.Errorf("the fleet is in generation %d", f.members[0].Saved().Generation)
			}
		})
	}
}

// beginGeneration has the first member hear that the next has begun.
func (f *fleet) beginGeneration() {
	first := f.members[0]
	first.OnPage(repairtest.From(99), &wire.Page{RosterPlace: wire.RosterPlace{Generation: first.Saved().Generation + 1}})
}

func TestAGenerationThatIsCutShortLosesNoID(t *testing.T) {
	f := settledFleet(t, 3, saved(0, 70))
	f.beginGeneration()
	f.run(soon / 2)
	f.beginGeneration()
	f.run(soon / 2)
	f.mustAllTrust([]skipplus.ID{1, 2, 3, 70})
}

func TestAGatewayThatTheSweepMissedWaitsToBeRenewed(t *testing.T) {
	f := settledFleet(t, 3, saved(0, 70))
	f.beginGeneration()
	f.run(2 * soon)
	host := f.members[0]
	host.Befriend(70)
	host.Neighbor(70).Joining = true
	if told := host.standingFor(70); told.Unlisted.Duration() < host.SpreadTakes() {
		t.Errorf("it is told %+v, though it would expire with this generation", told)
	}
	f.run(host.SpreadTakes())
	for _, m := range f.members {
		if renewed := slices.Collect(m.Saved().Renewed.Within(skipplus.WholeLine)); !slices.Equal(renewed, []skipplus.ID{1, 2, 3, 70}) {
			t.Errorf("%d has renewed %d", m.Self.ID, renewed)
		}
	}
}

func TestAReturnerLearnsHowOldTheGenerationIs(t *testing.T) {
	disk := saved(3, 70)
	disk.Age = roster.GenerationLasts / 2
	f := settledFleet(t, 2, disk)
	f.members[1].restart(roster.Saved{})
	if f.run(soon); f.members[1].Saved().Age < disk.Age {
		t.Errorf("it takes that for %v", f.members[1].Saved().Age)
	}
}
