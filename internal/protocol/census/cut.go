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

// followCut takes in a count.
func (c *Census) followCut(count int) {
	now, size := c.self.Now, c.knownSize()
	if !c.self.Joined || count > safety.MostArrivals || !(Reach{Now: count, Before: size}).nearly() && !c.seedsSilent() {
		return
	}
	from := min(c.CutSince(), now)
	if c.seedsSilent() || (Reach{Now: c.level, Before: size}).nearly() && !c.cut.Held() {
		from = min(from, now-safety.TieBefore) // it has not had its fleet in this run
	} else if (now - c.verdictAt).Abs() < voteFor {
		from = min(from, c.verdictAt)
	}
	c.cut.Set(spell{from, now})
}
