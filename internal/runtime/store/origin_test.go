package store

import (
	"path/filepath"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const ownID = 100

func rosterWith(ids ...skipplus.ID) (r gateway.Roster) {
	r.Known, _ = r.Known.With(append(ids, ownID)...)
	return r
}

// visit starts under a key, with the roster that the last run has left, and meets a fleet.
func visit(t *testing.T, dir, key string, stored, fleet gateway.Roster) *run {
	r := startRun(t, dir, "net")
	r.outage.NoteStart(ownID, []string{key}, stored, r.now)
	_, err := r.outage.Weigh(fleet, r.now)
	must(t, err)
	r.save().outage.NoteKey(key)
	return r
}

func TestARecordIsSetAsideOnlyForAnotherKeyAndOtherGatewaysTogether(t *testing.T) {
	home, strangers := rosterWith(1, 2, 3, 4), rosterWith(11, 12, 13)
	for name, c := range map[string]struct {
		key     string
		fleet   gateway.Roster
		retired []skipplus.ID
	}{
		"a missed rotation":      {"new", home, []skipplus.ID{1}},
		"one, and a grown fleet": {"new", rosterWith(2, 3, 4, 11, 12, 13, 14, 15), []skipplus.ID{1}},
		"one, and a shrunk one":  {"new", rosterWith(2), []skipplus.ID{1}},
		"all have been replaced": {"old", strangers, []skipplus.ID{1}},
		"a bench":                {"new", strangers, nil},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			r := startRun(t, dir, "net").retire(1)
			r.outage.NoteKey("old")
			r.stop()
			visit(t, dir, c.key, home, c.fleet).expect(false, c.retired...).crash()
			startRun(t, dir, "net").expect(false, c.retired...)
		})
	}
}

func TestEachFleetGetsItsOwnRecordBack(t *testing.T) {
	dir, home, bench := t.TempDir(), rosterWith(1, 2, 3, 4), rosterWith(11, 12, 13)
	r := startRun(t, dir, "net").retire(1)
	r.outage.NoteKey("home")
	r.stop()
	visit(t, dir, "bench", home, bench).retire(11).expect(false, 11).stop()
	visit(t, dir, "home", bench, home).expect(false, 1).crash()
	visit(t, dir, "home", home, home).expect(false, 1).stop()

	// Strangers on an island may pass for the fleet, until the rest of that is in sight.
	r = visit(t, dir, "rotated", home, rosterWith(21)).expect(false)
	_, err := r.outage.Weigh(rosterWith(2, 3, 4, 21), r.now)
	must(t, err)
	r.save().expect(false, 1).crash()
	startRun(t, dir, "net").expect(false, 1)
	if left, _ := filepath.Glob(filepath.Join(dir, asideName+"*")); len(left) != 1 {
		t.Errorf("only the bench's record should be aside: %v", left)
	}
}

// A run on the bench that is marked replaces the roster, and weighs nothing.
func TestABenchsRosterTakesNoneOfTheFleetsGatewaysAside(t *testing.T) {
	dir, bench := t.TempDir(), rosterWith(11, 12, 13)
	r := startRun(t, dir, "net").retire(1)
	r.outage.NoteKey("bench")
	r.stop()
	visit(t, dir, "home", bench, rosterWith(2, 3, 4)).expect(false, 1).stop()
	startRun(t, dir, "net").expect(false, 1)
}

func TestABenchsRecordIsSetAsideAfterARunThatWasCutOff(t *testing.T) {
	dir, home := t.TempDir(), rosterWith(2, 3, 4)
	r := startRun(t, dir, "net").retire(11)
	r.outage.NoteKey("bench")
	r.stop()
	r = startRun(t, dir, "net")
	r.outage.NoteStart(ownID, []string{"home"}, rosterWith(11, 12, 13), r.now)
	r.stop()
	knownbug.Always(t, "n-bench-believed-after-a-marked-run", visit(t, dir, "home", home, home).wantRetired(0))
}

// The record keeps a gateway for longer than the roster does.
func TestARecordsGatewayThatItsRosterLacksGoesWithItsFleet(t *testing.T) {
	meet := func(key string, fleet gateway.Roster) *run {
		dir := t.TempDir()
		r := startRun(t, dir, "net").retire(1)
		r.outage.NoteKey("old")
		r.stop()
		return visit(t, dir, key, rosterWith(2, 3, 4), fleet)
	}
	for _, fleet := range []gateway.Roster{rosterWith(2, 3, 4), rosterWith(2, 3, 11, 12, 13, 14, 15), rosterWith(2)} {
		meet("new", fleet).expect(false, 1)
	}
	meet("old", rosterWith(11, 12, 13)).expect(false, 1)
	knownbug.Always(t, "n-bench-believed-after-a-marked-run", meet("new", rosterWith(11, 12, 13)).wantRetired(0))
}

func TestAFleetThatHasShrunkMeanwhileGetsItsRecordBack(t *testing.T) {
	dir, home, bench := t.TempDir(), rosterWith(1, 2, 3, 4, 5, 6), rosterWith(11, 12, 13)
	r := startRun(t, dir, "net").retire(1)
	r.outage.NoteKey("home")
	r.stop()
	visit(t, dir, "bench", home, bench).expect(false).stop()
	visit(t, dir, "home", bench, rosterWith(5, 6)).expect(false, 1).stop()
}
