package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// starving is what shows that several neighbors share a machine that is short of CPU.
type starving struct {
	// laggedAt is when a neighbor last began to lag, and starvingUntil is in the future if another did just before.
	laggedAt, starvingUntil base.Time
}

// followLag notes that a neighbor has begun or ceased to lag. Once none does, the tries that were put off for that are due.
func followLag(d *Detector, n *overlay.Neighbor) {
	if n.Lagging() {
		if d.self.Now-d.laggedAt < safety.Starving {
			d.starvingUntil = d.self.Now + safety.Starving
		}
		d.laggedAt = d.self.Now
		return
	}
	if slices.ContainsFunc(d.table.Neighbors, (*overlay.Neighbor).Lagging) {
		return
	}
	for _, suspect := range d.table.Neighbors {
		if suspect.Doubted() && suspect.Challenge().FirstAt < d.starvingUntil {
			suspect.ProbeBy(d.self.Now)
			d.self.RepairSoon()
		}
	}
}
