package detector

import (
	"math"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// LearnAddress notes where a peer has just reached this gateway. If that has changed, all neighbors must hear from there.
func (d *Detector) LearnAddress(address netip.AddrPort) {
	if d.port.LearnAddress(address) {
		d.RaiseAlarm()
	}
}

// Close ends a challenge that has been echoed, and returns the round trip if it can be told.
// One that a peer's budget may have held back says nothing about this gateway's own link.
func (d *Detector) Close(c *base.Challenge, echo uint32, held bool) (roundTrip base.Time) {
	switch number := uint8(echo & base.TryMask); {
	case number == 0:
		roundTrip = d.self.Now - c.FirstAt
	case number == c.Tries-1 && number < base.TryMask:
		roundTrip = d.self.Now - c.LastAt
	}
	if !pacer.Plausible(roundTrip) || c.Deaf > base.LateWake {
		roundTrip = 0
	}
	if !held {
		d.pacer.Observe(roundTrip)
	}
	d.echoAt = max(d.echoAt, c.FirstAt)
	*c = base.Challenge{}
	return roundTrip
}

// VerdictTries is how many tries a living peer fails about once in 10⁹ times.
func (d *Detector) VerdictTries() uint8 {
	if !d.pacer.Lossy() {
		return 10
	}
	return uint8(min(math.Ceil(-21/math.Log(min(d.pacer.Loss(), 0.9))), base.TryMask))
}

// doubtTries is how many unanswered tries make a suspect.
func (d *Detector) doubtTries() uint8 { return d.VerdictTries() * 3 / 10 }

// Confirm notes that a neighbor has echoed.
func (d *Detector) Confirm(n *overlay.Neighbor, echo uint32) {
	if n.Slack == 0 {
		d.pacer.ObserveLoss(echo & base.TryMask)
	}
	if roundTrip := d.Close(&n.Challenge, echo, n.Slack > 0); roundTrip > 0 {
		n.RoundTrip = roundTrip
	}
	if !n.Confirmed {
		d.rederiveBits(n)
	}
	n.Confirmed, n.Doubted = true, false
	d.table.Reinstate(n)
	n.ProbeAt = d.NextProbe(n)
}

// SampleLink keeps readings coming while the link is in use, since lookups bring none.
func (d *Detector) SampleLink() {
	if len(d.table.Neighbors) > 0 && d.pacer.WantsSample() {
		d.Probe(d.table.Neighbors[d.self.Random.IntN(len(d.table.Neighbors))])
	}
}
