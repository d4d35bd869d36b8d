//go:build linux

package main

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
)

func TestOracleAgreesWithTheReferenceFleets(t *testing.T) {
	text, err := os.ReadFile("../internal/protocol/skipplus/testdata/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var fleets [][]struct {
		ID, Bits  id
		Neighbors []id
	}
	if err := json.Unmarshal(text, &fleets); err != nil || len(fleets) == 0 {
		t.Fatalf("no fleets: %v", err)
	}
	for _, fleet := range fleets {
		var ids []id
		bits := map[id]uint64{}
		for _, g := range fleet {
			ids, bits[g.ID] = append(ids, g.ID), uint64(g.Bits)
		}
		got := skipPlus(ids, func(i id) uint64 { return bits[i] })
		for _, g := range fleet {
			if !slices.Equal(got[g.ID], g.Neighbors) {
				t.Errorf("%v in a fleet of %d: got %v, want %v", g.ID, len(fleet), got[g.ID], g.Neighbors)
			}
		}
	}
}
