package store

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

func TestATieIsKeptUntilItIsTakenBack(t *testing.T) {
	folder := openFolder(t, t.TempDir())
	for _, memory := range []gateway.FleetMemory{{Hours: 1, Tie: base.Tie{Known: true, ID: 0xfe << 56, Turn: 3}}, {Hours: 1, Tie: base.Tie{Known: true}}, {Hours: 2}} {
		must(t, folder.SaveFleet(memory))
		if got, err := folder.LoadFleet(); got != memory || err != nil {
			t.Errorf("saved %+v, and got %+v, %v", memory, got, err)
		}
	}
}
