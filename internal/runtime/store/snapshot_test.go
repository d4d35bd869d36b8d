package store

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestARosterThatHasOnlyAgedIsSavedDailyAndAtAStop(t *testing.T) {
	saved := gateway.Roster{Generation: 1, Age: time.Hour}
	one, _ := saved.Known.With(1)
	for name, c := range map[string]struct {
		Snapshot
		want bool
	}{
		"the same at a stop": {Snapshot{Roster: saved, Last: true}, false},
		"older":              {Snapshot{Roster: gateway.Roster{Generation: 1, Age: 5 * time.Hour}}, false},
		"older at a stop":    {Snapshot{Roster: gateway.Roster{Generation: 1, Age: 2 * time.Hour}, Last: true}, true},
		"days older":         {Snapshot{Roster: gateway.Roster{Generation: 1, Age: 48 * time.Hour}}, true},
		"a new generation":   {Snapshot{Roster: gateway.Roster{Generation: 2}}, true},
		"a new id":           {Snapshot{Roster: gateway.Roster{Generation: 1, Known: one}}, true},
		"a renewed id":       {Snapshot{Roster: gateway.Roster{Generation: 1, Renewed: one}}, true},
	} {
		if got := c.outdates(saved); got != c.want {
			t.Errorf("%s: saved is %v", name, got)
		}
	}
}
func TestAFolderInDoubtKeepsItsFleetsSize(t *testing.T) {
	s := Saver{Folder: openFolder(t, t.TempDir()), Network: "net", Health: new(Health)}
	next := Snapshot{Peers: Peers{All: []wire.Pointer{{ID: 2, Address: netip.MustParseAddrPort("10.0.0.2:7470")}}}, Lineage: Lineage{Tags: []uint32{1}}}
	next.Fleet.Size = 6
	must(t, s.Save(next))
	next.Fleet.Size, next.Interim = 19, true
	must(t, s.Save(next))
	if fleet, err := s.Folder.LoadFleet(); fleet.Size != 6 {
		t.Errorf("it has the size %d: %v", fleet.Size, err)
	}
}
