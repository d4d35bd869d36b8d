package store_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// The power fails at each step of a swap of two fleets' files, and the next start is in either fleet.
func TestAPowerCutInASwapLosesNeitherFleetsFiles(t *testing.T) {
	const dir, steps = "/data", 10
	fill := func(folder *store.Folder, tag uint32) error {
		var roster gateway.Roster
		roster.Known, _ = roster.Known.With(skipplus.ID(tag))
		return errors.Join(folder.SaveLineage(store.Lineage{Tags: []uint32{tag}}), folder.SaveRoster("net", roster), folder.SaveFleet(gateway.FleetMemory{Size: int(tag)}))
	}
	for changes := range steps {
		for _, next := range [][]uint32{{1, 2}, {2, 1}} {
			disk := memdisk.New(rand.New(rand.NewPCG(0, 0)))
			folder, _ := store.OpenOn(disk, dir) // It has no lock, and no folder to make.
			if err := errors.Join(fill(folder, 1), folder.PutAside(folder.LoadLineage()), fill(folder, 2)); err != nil {
				t.Fatal(err)
			}
			disk.FailAfter(changes)
			_ = folder.TakeBack([]uint32{1}) // It is cut short.
			disk.FailAfter(memdisk.Unlimited / 2)
			for _, tag := range next {
				err := folder.TakeBack([]uint32{tag})
				roster, _ := folder.LoadRoster("net")
				fleet, _ := folder.LoadFleet()
				if !roster.Known.Has(skipplus.ID(tag)) || fleet.Size != int(tag) || err != nil {
					t.Errorf("after %d changes, fleet %d has the size %d and %d ids: %v", changes, tag, fleet.Size, roster.Known.Len(), err)
				}
			}
		}
	}
}
