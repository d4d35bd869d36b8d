package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// OnSync takes in what a neighbor's newest Sync says of it. One whose link is busy and far slower than this one is spared, and the
// other neighbors are asked to spare it too. They know it from this gateway's view, and all who do are too many for it to tell.
func (d *Detector) OnSync(n *overlay.Neighbor, m *wire.Sync) {
	d.reprieveFor(n, m)
	starved := n.Shortage().Starves() || n.HeardAt() == 0 // a new neighbor may have for long
	lagged, took, steady := n.Lagging(), AsWitness(n), !unsteady(n)
	n.Synced(d.self.Now, m)
	if m.Neighbor {
		n.Slowed = m.Slowed
	}
	if steady && m.Neighbor && !m.Steady && d.Own.Steady && !slices.ContainsFunc(d.table.Neighbors, func(o *overlay.Neighbor) bool { return o != n && unsteady(o) }) {
		d.probeAll((*overlay.Neighbor).Steady) // they were told that all its ways are
	}
	d.Own.tellOfSlowWitness(n)
	if m.Nonce&base.TryMask > 0 && m.Loss == 0 && m.Slack == 0 && !m.Suspected && !d.Alarm.InStorm() && !d.port.Relays(n.Address) {
		d.Own.checkLoss(afterOthersLoss)
	}
	if took >= notableDelay && AsWitness(n) < notableDelay {
		d.Own.takeBackSlowWitness()
	}
	if n.Lagging() && !lagged {
		d.Helpers.answerAccusers(n) // it may not have read its tries yet
	}
	if n.Shortage().Starves() && !starved {
		d.noteOnset(n.Address)
	}
	if !m.Flooded && !m.Busy || n.Slack() < d.pacer.RoundTrip()+slowLink/2 || d.pacer.Narrow() {
		return
	}
	d.table.Spare(n.ID, 0)
	if d.note(&d.swamped, n.ID, overlay.SpareFor/2) {
		d.tell(d.self.Now, d.hasRoom)
	}
}
