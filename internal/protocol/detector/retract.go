package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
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

// restateCaveats probes those who were told of trouble that has ended, or have yet to learn how slow a way this gateway is.
// Unlike a plain Sync, a probe is repeated if it is lost.
func (o *Own) restateCaveats() {
	if o.health() >= fragile {
		return
	}
	m := wire.Sync{Slowed: o.pacer.Slowed()}
	o.Describe(&m)
	holds := CaveatsOf(&m)
	news := holds & slowWord
	if m.Cost > 0 {
		news |= holds & narrowWord
	}
	for _, n := range o.table.Neighbors {
		// The first figure may be that of an echo which was half-way as the link lengthened.
		grown := o.statedDelay() > max(base.Time(n.ToldSlack)*wire.SlackUnit*9/8, safety.UsualRoundTrip)
		if (grown || n.ToldCaveats&^holds|news&^n.ToldCaveats != 0) && !n.Probing() {
			n.ToldCaveats &= holds
			o.Probe(n)
		}
	}
}

// takeBackSlowWitness tells those who were warned of a slow neighbor that none is left.
func (o *Own) takeBackSlowWitness() {
	warned := func(n *overlay.Neighbor) bool { return n.ToldSlowest >= inUnits(notableDelay) && !n.Doubted() }
	if slices.ContainsFunc(o.table.Neighbors, warned) && o.Slowest(nil) < inUnits(notableDelay) {
		o.probeAll(warned)
	}
}

// remeasure probes the neighbors whose last echo was slow, though neither end knows of a slow link. One late echo is no slow way,
// but two that agree are.
func (o *Own) remeasure() {
	if o.health() > sound || o.slack() >= notableDelay/2 {
		return
	}
	for _, n := range o.table.Neighbors {
		if n.Slack() > 0 {
			n.Remeasured = 0 // its own word explains that for now, and the figure must not outlast it
		}
		agrees := (n.RoundTrip() - n.Remeasured).Abs() < n.RoundTrip()/4
		agrees = agrees && (o.self.Now-n.EchoedAt() < safety.Patience/2 || n.RoundTrip() < slowLink && !o.Ways().Few()) // an old figure would lengthen verdicts
		if n.RoundTrip() >= notableDelay && !agrees && n.Slack() == 0 && !n.Slowed && o.hasRoom(n) && !o.Ways().Relayed(n) {
			n.Remeasured = n.RoundTrip()
			o.Probe(n)
		}
	}
}

// tellOfSlowWitness brings the others up to date if a neighbor is slower than they were told.
// A far one would not hear of it for a sweep, and its early verdict would be adopted by those who know better.
func (o *Own) tellOfSlowWitness(n *overlay.Neighbor) {
	takes := int(inUnits(min(AsWitness(n), safety.LongestRoundTrip)))
	stale := func(other *overlay.Neighbor) bool { return other != n && takes > int(other.ToldSlowest)*5/4 }
	if takes > 0 {
		o.probeAll(stale)
	}
}
