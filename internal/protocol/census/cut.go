package census

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// spell is a time in which the audits have counted about half of the fleet, or less. Unlike a mark, it needs no request to begin.
type spell struct{ from, to base.Time }

// CutSince returns when the gateway was cut off, if it still is or has lately been. Otherwise that is never.
// So it is on a side that is too large for a tie to carry word of each of its gateways.
func (c *Census) CutSince() base.Time {
	if s := c.cut.Get(); c.cut.Held() && c.self.Now < s.to+safety.TieRemembered {
		return s.from
	}
	return base.Never
}

func (c *Census) followCut() {
	now := c.self.Now
	if !c.self.Joined || c.counts[0] > safety.MostArrivals || !(Reach{Now: c.counts[0], Before: c.knownSize()}).nearly() {
		return
	}
	from := min(c.CutSince(), now)
	if (now - c.verdictAt).Abs() < voteFor {
		from = min(from, c.verdictAt)
	}
	c.cut.Set(spell{from, now})
}
