package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// Audit pulls every timer back into its range.
func (d *Detector) Audit() {
	for _, past := range []*base.Time{&d.lastAlarm, &d.controlledAt, &d.Helpers.calledAt, &d.Helpers.refutedAt, &d.Helpers.accusedAt, &d.Helpers.answeredAt} {
		*past = min(*past, d.self.Now)
	}
	for _, soon := range []*base.Time{&d.alarmingUntil, &d.catchUpUntil, &d.excuseAt, &d.disprovedUntil} {
		*soon = min(*soon, d.self.Now+base.MinSilence)
	}
	d.link.Audit(d.self.Now)
	d.Helpers.auditAccusations()
	d.Firewall.audit(&d.Helpers, !d.InStorm() && !d.pacer.OnSlowLink())
	d.doubtingUntil = min(d.doubtingUntil, d.self.Now+base.MaxPatience)
	for _, n := range d.table.Neighbors {
		if n.Doubted() {
			d.doubtingUntil = max(d.doubtingUntil, d.self.Now+base.MinSilence)
		}
		n.Audit(d.self.Now, d.sweepEvery())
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
