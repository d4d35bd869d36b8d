package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A client hangs up all the time, so that it meets each search of the watch.
func TestACanceledRequestHoldsUpNoWatch(t *testing.T) {
	f := newLeafFleet(t, leafShape{hostsPerSite: 1, leaves: 4})
	origin := f.members[0]
	hangUpFor := func(period time.Duration) {
		for end := f.Now() + period; f.Now() < end; f.RunFor(20 * time.Millisecond) {
			origin.Drive(func(now base.Time, g *gateway.Gateway) { g.Cancel(now, func(uint64) bool { return true }) })
		}
	}
	for _, victim := range f.members[5:9] {
		log := f.watchAt(origin, skipplus.Only(victim.ID()))
		hangUpFor(5 * time.Second)
		log.expect(0, fmt.Sprintf("up %x", uint32(victim.ID())), "synced")
		victim.PowerCut()
		hangUpFor(15 * time.Second)
		log.expect(0, fmt.Sprintf("down %x silent", uint32(victim.ID())))
	}
}
