package contact

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// odds order the challenges.
type odds uint8

const (
	likely odds = iota
	doubtful
	rumored
)

func (c *Contacts) oddsOf(k *candidate) odds {
	switch {
	case !c.unlikely(k):
		return likely
	case k.duty == rumor:
		return rumored
	}
	return doubtful
}

// unlikely candidates wait for all other repair. After a storm there are hundreds, and nearly all are dead.
func (c *Contacts) unlikely(k *candidate) bool {
	return c.detector.Doubting() && !k.member &&
		(k.duty == rumor || k.duty == hearsay && (k.challenge.Open() || c.outage.Contains(k.ID)))
}

// promising candidates may yet change the stable set.
func (c *Contacts) promising(k *candidate) bool {
	return !k.leaving() && (k.duty == held || k.duty == hearsay && k.challenge.Tries <= base.BriefTries && !c.forsaken(k))
}

// forsaken candidates are unlikely, and in no neighbor's view.
func (c *Contacts) forsaken(k *candidate) bool {
	return c.unlikely(k) && len(c.table.Hints.WithID(k.ID)) == 0
}

// findOutage marks the stretch around this gateway in which every neighbor has lately fallen silent.
// A fast link gains nothing by that, as it can try all the candidates from there in a second.
func (c *Contacts) findOutage() {
	c.outage = skipplus.Range{From: c.self.ID, To: c.self.ID}
	if c.detector.Doubting() && c.pacer.Slowed() {
		c.outage = skipplus.Range{From: c.outageEnd(base.Left, 0), To: c.outageEnd(base.Right, skipplus.MaxID)}
	}
}

// outageEnd returns the farthest suspect or newly lost peer on one side that has no answering neighbor before it.
func (c *Contacts) outageEnd(side base.Side, bound skipplus.ID) skipplus.ID {
	end := c.self.ID
	for n := range c.table.Neighbors.Outward(c.self.ID, side) {
		if !n.Doubted() {
			bound = n.ID
			break
		}
		end = n.ID
	}
	for _, k := range c.candidates.lost {
		if c.self.Now-k.lostAt < safety.Patience && skipplus.Between(end, k.ID, bound) {
			end = k.ID
		}
	}
	return end
}
