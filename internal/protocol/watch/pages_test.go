package watch_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Page by page, each of the three would take over a second.
func TestACenterListsThePagesOfAWatchAtOnce(t *testing.T) {
	f := newFleet(t, 40)
	wide := sim.FieldLink
	wide.KbitS *= 100
	center := f.Add(1, wide)
	center.Config.Budget = 1024
	center.Start(f.nodes[0].Address())
	f.RunFor(15 * time.Second)
	f.mustBeTrueIn(1500*time.Millisecond, f.watch(center, skipplus.WholeLine))
}
