package census

import (
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// retired is how many retirements of members stand in a register, and how many retirements are of the ids of a roster of some length.
type retired struct {
	register      register.Summary
	rosterLen     int
	total, listed int
}

// FollowRetirements counts them, so that they end the mark of a fleet that has really shrunk. The register and the roster must have caught up.
func (c *Census) FollowRetirements(table register.Table, isLeaf func(skipplus.ID) bool) {
	before, most := c.retired, c.roster.Most()
	now := c.countRetired(table, most, isLeaf)
	c.retired.Set(now)
	// The ids of the missing expire after a week or two, and a roster may have been built anew. Then only new retirements can be theirs.
	added := now.total - before.Get().total
	if c.intact() && before.Held() && added > 0 && c.outlasts(most) && (Reach{Now: c.counts[0], Before: c.size}).nearly() {
		c.lowerSize(min(max(c.size-added, c.unretired(now)), c.size))
	}
}

// outlasts reports whether the size is of many more than a roster has.
func (c *Census) outlasts(rosterLen int) bool { return Reach{Now: rosterLen, Before: c.size}.fallen() }

func (c *Census) unretired(r retired) int { return max(r.rosterLen-r.listed-c.conversions, 1) }

// activeSize is the remembered size less the retired. It is not saved, since a retirement can end.
func (c *Census) activeSize() int {
	r := c.retired.Get()
	if r.listed == 0 || c.outlasts(r.rosterLen) {
		return c.size
	}
	// The size is an estimate, and the roster may have ids that were retired before it was taken.
	return min(c.size, max(c.unretired(r), c.size*c.unretired(r)/r.rosterLen))
}

// countRetired counts again only if the register or the roster has changed.
func (c *Census) countRetired(table register.Table, rosterLen int, isLeaf func(skipplus.ID) bool) retired {
	count := retired{register: table.Summary(), rosterLen: rosterLen}
	if last := c.retired.Get(); last.register == count.register && last.rosterLen == rosterLen {
		return last
	}
	for e := range table.All() {
		if !register.IsRetired(e.Version) {
			continue
		}
		if !isLeaf(e.Key) {
			count.total++
		}
		for range c.roster.Within(skipplus.Only(e.Key)) {
			count.listed++
		}
	}
	return count
}
