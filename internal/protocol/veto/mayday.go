package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// mayday has a gateway whose neighbors are nearly all silent ask the rest for a veto on its own id.
// That word crosses a slow link twice, where the answer to a call crosses it four times.
func (v *Vetoes) mayday() {
	if !v.Self.Joined || !v.Detector.Doubting() || 4*v.missing() < 3*len(v.Table.Neighbors) {
		return
	}
	var ways []*overlay.Neighbor
	for _, n := range v.Table.Neighbors {
		if !n.Doubted() {
			ways = append(ways, n)
		}
	}
	if len(ways) == 0 || len(ways) > fewTold {
		return
	}
	if (v.Self.Now - v.maydayAt).Abs() >= safety.VetoEvery/2 {
		v.maydayAt = v.Self.Now
		for _, way := range ways {
			// Several quick ways answer calls in time. And if this gateway is deaf, it has only yet to miss them.
			sole := len(ways) == 1 && v.Self.Now-way.EchoedAt() < leastGrace/2
			if sole || way.Slowed || v.Pacer.Slowed() || way.EchoTakes() > leastGrace/3 {
				v.post(way.Address, only(v.Self.ID))
			}
		}
	}
	v.Self.RepairBy(v.maydayAt + safety.VetoEvery/2)
}
