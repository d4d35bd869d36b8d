package watch_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A roll call asks only every second member, so some of these are borne out only by those beside them.
func TestAConflictShowsInTimeThoughAllNewsOfItIsLost(t *testing.T) {
	f := newFleet(t, 8)
	center := f.Add(1, sim.FieldLink)
	lose(center, isNews)
	center.Start(f.nodes[0].Address())
	v := f.watch(center, skipplus.WholeLine)
	f.mustBeTrueIn(30*time.Second, v)
	f.RunFor(time.Minute)
	var clones []*sim.Node
	for place := 16; place < 56; place += 5 {
		clone := f.Add(f.nodes[place].ID(), sim.FieldLink)
		clone.Start(f.nodes[0].Address())
		clones = append(clones, clone)
	}
	f.RunFor(30 * time.Second)
	for _, clone := range clones {
		if last := v.members[clone.ID()]; last.Twin != clone.Address() || !v.synced {
			t.Errorf("synced: %v, and %v has the twin %v", v.synced, clone.ID(), last.Twin)
		}
	}
}
