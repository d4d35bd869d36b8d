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
	if tags, _ := n.keeper.Heritage(); len(tags) != 1 || err != nil {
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
