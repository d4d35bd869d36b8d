package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/peer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Word of a poor link lengthens verdicts up to two hops away. A far neighbor hears nothing newer until the next sweep,
// minutes later, so such word is taken back once it no longer holds.
const (
	lossyWord overlay.Caveats = 1 << iota
	slowWord
	narrowWord
	lagWord
)

// CaveatsOf returns what a Sync says of its sender's link that has others wait longer.
func CaveatsOf(m *wire.Sync) (said overlay.Caveats) {
	if m.Loss > 0 {
		said |= lossyWord
	}
	if m.Slack >= inUnits(notableDelay) {
		said |= slowWord
	}
	if m.Slowed {
		said |= narrowWord
	}
	if peer.ShortageOf(m.Lag, m.Stall).Grave() {
		said |= lagWord
	}
	return said
}

// restateCaveats probes those who were told of trouble that has ended, or have yet to learn that this gateway is a slow way.
// Unlike a plain Sync, a probe is repeated if it is lost.
func restateCaveats(d *Detector) {
	if d.pacer.State() != pacer.Clear || d.pacer.Fragile() {
		return // probes could bring the trouble back
	}
	m := wire.Sync{Slowed: d.pacer.Slowed()}
	d.Own.Describe(&m)
	holds := CaveatsOf(&m)
	news := holds & slowWord
	if m.Cost > 0 {
		news |= holds & narrowWord
	}
	for _, n := range d.table.Neighbors {
		if n.ToldCaveats&^holds|news&^n.ToldCaveats != 0 && !n.Probing() {
			n.ToldCaveats &= holds
			d.Probe(n)
		}
	}
}

// takeBackSlowWitness tells those who were warned of a slow neighbor that none is left.
func takeBackSlowWitness(d *Detector) {
	warned := func(n *overlay.Neighbor) bool { return n.ToldSlowest >= inUnits(notableDelay) && !n.Doubted() }
	if slices.ContainsFunc(d.table.Neighbors, warned) && d.Own.Slowest(nil) < inUnits(notableDelay) {
		d.probeAll(warned)
	}
}

// remeasure probes the neighbors whose last echo was slow, though neither end knows of a slow link. One late echo is no slow way,
// but two that agree are.
func remeasure(d *Detector) {
	if d.pacer.State() != pacer.Clear || d.pacer.Fragile() || d.pacer.Slowed() || d.Own.slack() >= notableDelay/2 {
		return
	}
	for _, n := range d.table.Neighbors {
		if n.Slack() > 0 {
			n.Remeasured = 0 // its own word explains that for now, and the figure must not outlast it
		}
		agrees := (n.RoundTrip() - n.Remeasured).Abs() < n.RoundTrip()/4
		agrees = agrees && (d.self.Now-n.EchoedAt() < safety.Patience/2 || n.RoundTrip() < slowLink && !d.Ways().Few()) // an old figure would lengthen verdicts
		if n.RoundTrip() >= notableDelay && !agrees && n.Slack() == 0 && !n.Slowed && d.hasRoom(n) && !d.Ways().Relayed(n) {
			n.Remeasured = n.RoundTrip()
			d.Probe(n)
		}
	}
}
