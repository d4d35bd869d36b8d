package detector

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Audit pulls every timer back into its range.
func (d *Detector) Audit() {
	for _, past := range []*base.Time{&d.lastAlarm, &d.echoAt} {
		*past = min(*past, d.self.Now)
	}
	for _, soon := range []*base.Time{&d.alarmingUntil, &d.catchUpUntil, &d.excuseAt, &d.disprovedUntil} {
		*soon = min(*soon, d.self.Now+base.MinSilence)
	}
	for _, n := range d.table.Neighbors {
		n.Challenge.Audit(d.self.Now)
		if !pacer.Plausible(n.RoundTrip) {
			n.RoundTrip = 0
		}
		if n.Slack < 0 || n.Slack > math.MaxUint8*wire.SlackUnit {
			n.Slack = 0
		}
		n.HeardAt, n.FloodedAt = min(n.HeardAt, d.self.Now), min(n.FloodedAt, d.self.Now)
		n.ProbeAt = min(n.ProbeAt, n.HeardAt+2*base.SweepEvery)
		if !n.InOrder() || n.Challenge.Open() || !d.table.ToldView(n) {
			n.ProbeAt = min(n.ProbeAt, d.self.Now+max(base.AdjacentEvery, d.pacer.Timeout(n.EchoTakes())))
		}
	}
}

// rederiveBits checks the bits of a neighbor that was stored without proof.
func (d *Detector) rederiveBits(n *overlay.Neighbor) {
	if n.Bits != d.self.BitsOf(n.ID) {
		d.self.AuditAt = d.self.Now
	}
}
