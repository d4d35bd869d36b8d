package sim

import (
	"testing"
	"time"
)

// The site has moved, so only its own knocks can heal it, and only one of them gets through.
func TestASiteThatIsCutOffHasTimeForALostKnockWithinTheBoundOnRepair(t *testing.T) {
	f, nodes := convergedFleet(t, 200)
	f.RunFor(5 * time.Second)
	site := nodes[60:62]
	rest := except(nodes, site...)
	kept := f.At(site[1].Status().Neighbors[0].Address)
	f.Block(rest, site)
	f.RunFor(20 * time.Second)
	cutPower(except(rest, kept))
	for i, n := range site {
		n.Readdress(f.Address(len(nodes) + i))
		n.Start(site[0].Address())
	}
	f.Block(site[:1], rest)
	f.RunFor(4 * time.Minute)
	const bounds, each = 8, 3
	before := kept.Counters().ReceivedDatagrams
	f.RunFor(bounds * repairLimit)
	if knocks := kept.Counters().ReceivedDatagrams - before; knocks < bounds*each {
		t.Errorf("%d knocks came in %v", knocks, bounds*repairLimit)
	}
}
