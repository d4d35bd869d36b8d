package node

import (
	"errors"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

func TestAFolderIsSetAsideOnlyOnTheWordOfAWholeFleetThatNeverHadItsKey(t *testing.T) {
	const old, present = 1, 2
	d := doubt{lineage: store.Lineage{Tags: []uint32{old}}, size: 8}
	stranger, rotated := referee{Heritage: wire.Heritage{Tags: []uint32{present}}}, referee{Heritage: wire.Heritage{Tags: []uint32{old, present}}}
	unsure, fellow := referee{Heritage: wire.Heritage{Tags: stranger.Tags, Unsure: true}}, referee{stranger.Heritage, true}
	for name, c := range map[string]struct {
		evidence
		want verdict
	}{
		"a spare":                      {evidence{listed: 20, shared: 2, referees: []referee{stranger, fellow, {}}}, foreignFolder},
		"a spare with a dead seed":     {evidence{listed: 9, shared: 1, lacksFleet: true, referees: []referee{stranger}}, foreignFolder},
		"a missed rotation":            {evidence{listed: 20, shared: 1, cutOff: true, referees: []referee{stranger, rotated}}, ownFolder},
		"beside newcomers, in a cut":   {evidence{listed: 3, shared: 1, cutOff: true, referees: []referee{stranger}}, undecided},
		"at a site with no backhaul":   {evidence{listed: 9, shared: 1, referees: []referee{unsure}}, undecided},
		"few answer":                   {evidence{listed: 20, shared: 9, unanswered: 3, referees: []referee{stranger}}, undecided},
		"a companion that cannot tell": {evidence{listed: 20, shared: 2, referees: []referee{stranger, {companion: true}}}, ownFolder},
		"a fleet that cannot tell":     {evidence{listed: 20, shared: 1, referees: []referee{{}}}, ownFolder},
		"visitors to a small bench":    {evidence{listed: 3, shared: 2, referees: []referee{fellow, stranger}}, undecided},
		"a new key for all":            {evidence{listed: 5, shared: 5, referees: []referee{fellow}}, ownFolder},
		"spares with no backhaul":      {evidence{listed: 5, shared: 5, lacksFleet: true, referees: []referee{fellow}}, undecided},
		"seeds that never answer":      {evidence{listed: 5, shared: 5, lacksFleet: true, overdue: true, referees: []referee{fellow}}, ownFolder},
	} {
		if got := d.judge(c.evidence); got != c.want {
			t.Errorf("%s: got verdict %d, want %d", name, got, c.want)
		}
	}
}

func TestAFleetThatHasShrunkKeepsItsFoldersAtANewKey(t *testing.T) {
	d := doubt{size: 16, stayed: true}
	if got := d.judge(evidence{listed: 6, shared: 6, referees: []referee{{wire.Heritage{Tags: []uint32{2}}, true}}}); got != ownFolder {
		t.Errorf("got verdict %d", got)
	}
}

func startLone(t *testing.T, dir string, key wire.Key) *Node {
	t.Helper()
	n, err := Start(Config{ID: 1, Network: "lone", Keys: []wire.Key{key}, Listen: "127.0.0.1:0", DataDir: dir, Seeds: []string{"127.0.0.1:9"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Kill() })
	await(t, "it has read its folder", func() bool { return !n.Recalling() })
	return n
}

func TestAWrongKeyThatLedIntoNoFleetIsForgotten(t *testing.T) {
	n := startLone(t, t.TempDir(), wire.Key{1})
	err := n.SetKeys([]wire.Key{{2}})
	if tags, _ := n.describeHeritage(); len(tags) != 1 || err != nil {
		t.Errorf("it vouches for %v: %v", tags, err)
	}
}

func TestSightingsNeitherLeaveNorEnterAFolderInDoubt(t *testing.T) {
	dir := t.TempDir()
	folder, _ := store.OpenUnlocked(dir) // The saves would fail.
	var roster gateway.Roster
	roster.Known, _ = roster.Known.With(1, 2)
	seen := register.Witnessed{Sightings: []register.Sighting{{ID: 2, Moment: register.Moment{Timeline: 1}}}}
	err := errors.Join(folder.SaveRoster("lone", roster), folder.SaveLineage(store.Lineage{Tags: []uint32{1}}), folder.SaveSightings(seen, machineClock()))
	n := startLone(t, dir, wire.Key{2})
	if got := n.Witnessed(); len(got.Sightings) > 0 || err != nil {
		t.Errorf("it has brought %v along: %v", got, err)
	}
	n.call(func() {
		n.core.RecallWitnessed(n.now, register.Witnessed{Timeline: 3, Sightings: []register.Sighting{{ID: 9}}})
	})
	err = n.Close()
	if got := folder.LoadSightings(machineClock()); !slices.Equal(got.Sightings, seen.Sightings) || err != nil {
		t.Errorf("the folder has %v: %v", got, err)
	}
}
