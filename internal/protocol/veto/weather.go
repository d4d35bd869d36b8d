package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// inWeather reports whether this gateway loses many tries, though its link has room.
func (v *Load) inWeather() bool { return v.Pacer.Lossy() && !v.Pacer.Slowed() && !v.swamped() }

// amongSlowLinks reports whether its mean round trip is so long that holds are stretched.
func (v *Load) amongSlowLinks() bool {
	return safety.Stretch(safety.HoldDeadline, v.Pacer.RoundTrip()) > 0
}

func (v *Load) amongPoorLinks() bool { return v.Pacer.Lossy() || v.amongSlowLinks() }

// holdInWeather has a weak gateway tell of its first hold after a calm. In bad weather all are weak, and one that has
// a single neighbor behind a block would otherwise deny that one a second or two before word has crossed.
func (v *Signs) holdInWeather() {
	now := v.Self.Now
	if !v.weak() || !v.inWeather() || v.anyStands() || v.heldSince > now-safety.TieRemembered {
		return
	}
	first, last, slowest := base.Never, base.LongAgo, base.Time(0)
	for _, n := range v.Table.Neighbors {
		if n.Accused() && n.Probing() && !n.Lagging() {
			missedAt := n.Challenge().FirstAt
			first, last, slowest = min(first, missedAt), max(last, missedAt), max(slowest, v.distance(n))
		}
	}
	if slowest < slowEnd || v.inStorm(last) {
		return
	}
	// The end of a pair may be tried only when the first suspect has raised the alarm.
	v.noteSign(suspectsInWeather, min(max(last, first+safety.SameBlock), now), slowest)
}
