package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/peer"
)

// So many neighbors are probed after a try of this gateway's own was lost, and after one of a neighbor's.
// One lost try must lead to less than one more on a link that loses under peer.HeavyLoss, or the probes would never end.
const afterOwnLoss, afterOthersLoss = 3, 1

// checkLoss takes more samples after a lost try, until the neighbors have been told of heavy loss.
// Only then do their verdicts allow for ARP that fails, and the routine probes of an idle gateway would take half a minute to show it.
func (o *Own) checkLoss(samples int) {
	if !o.mostlyBlocked() {
		o.speech.lostBefore, o.speech.lostAt = o.speech.lostAt, o.self.Now
	}
	if !o.self.Joined || o.toldLoss || o.lossIsUsual() || o.pacer.Loss() >= peer.HeavyLoss {
		return
	}
	if o.health() > sound || o.statedDelay() > 0 || slices.ContainsFunc(o.table.Neighbors, (*overlay.Neighbor).Lagging) {
		return // a slow link or a full processor explains it, and probes would add to that
	}
	free := func(n *overlay.Neighbor) bool {
		return n.ProbeAt() > o.self.Now && !n.Probing() && n.Echo == 0 && !n.Slowed && o.prompt(n) && o.hasRoom(n)
	}
	for _, n := range o.table.Neighbors {
		if n.Challenge().Tries == 1 {
			samples-- // that try is one
		}
	}
	for range samples {
		if n := o.anyNeighbor(free); n != nil {
			o.ProbeNow(n)
		}
	}
}

// mostlyBlocked reports whether most neighbors need a relay. That explains a lost try, so it is no sign that loss has begun.
func (o *Own) mostlyBlocked() bool {
	relayed := 0
	for _, n := range o.table.Neighbors {
		if o.port.Relays(n.Address) {
			relayed++
		}
	}
	return relayed >= stormSuspects && 2*relayed > len(o.table.Neighbors)
}
