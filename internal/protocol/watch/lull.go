package watch

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// With stormSilent neighbors silent, watches keep quiet for up to longestLull, which outlasts a verdict.
const stormSilent, longestLull = 3, 2500 * time.Millisecond

// lull leaves the start of a storm to repair and lookups. Until the verdicts are in, outlooks change
// again and again, and searches only wait. A lone crash looks like a storm for just a round trip.
type lull struct {
	// since is when the neighbors fell silent, or never.
	since base.Time
}

// lasts reports whether to keep quiet for another round.
func (l *lull) lasts(p *Parts) bool {
	silent := 0
	for _, n := range p.Table.Neighbors {
		if n.Doubted() || p.Detector.Unheard(n) {
			silent++
		}
	}
	if silent < stormSilent {
		l.since = base.Never
		return false
	}
	l.since = min(l.since, p.Self.Now)
	return p.Self.Now < l.since+longestLull
}
