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

// tellLagIsOver takes its time with neighbors that have lagged too. They may share this core, and all their news at once would fill it again.
func (p parts) tellLagIsOver() {
	at := p.self.Now + p.self.Jitter(lagOverToldIn)
	p.tell(at, func(n *overlay.Neighbor) bool { return !n.Lagging() })
	for _, n := range p.table.Neighbors {
		if n.Lagging() {
			n.TellAt, at = min(n.TellAt, at), at+laggardsToldEvery
		}
	}
}
