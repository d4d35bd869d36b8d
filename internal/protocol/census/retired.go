package census

import (
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// retired is how many retirements stand in a register, and how many of those are of the ids of a roster of some length.
type retired struct {
	register      register.Summary
	rosterLen     int
	total, listed int
}

// FollowRetirements takes the retired off the size of a fleet of which about half is missing, or more. That ends the mark of one that has really shrunk.
// The register and the roster must have caught up.
func (c *Census) FollowRetirements(table register.Table) {
	before, most := c.retired, c.roster.Most()
	now := c.countRetired(table, most)
	c.retired.Set(now)
	if now.total == 0 || !c.intact() || !(Reach{Now: c.counts[0], Before: c.size}).nearly() {
		return
	}
	size := max(most-now.listed-c.conversions, 1)
	// The ids of the missing expire after a week or two, and a roster may have been built anew. Then only new retirements can be theirs.
	if (Reach{Now: most, Before: c.size}).fallen() {
		if !before.Held() {
			return
		}
		size = max(size, c.size-(now.total-before.Get().total))
	}
	if size < c.size {
		c.lowerSize(size)
	}
}

// countRetired counts again only if the register or the roster has changed.
func (c *Census) countRetired(table register.Table, rosterLen int) retired {
	count := retired{register: table.Summary(), rosterLen: rosterLen}
	if last := c.retired.Get(); last.register == count.register && last.rosterLen == rosterLen {
		return last
	}
	for e := range table.All() {
		if !register.IsRetired(e.Version) {
			continue
		}
		count.total++
		for range c.roster.Within(skipplus.Only(e.Key)) {
			count.listed++
		}
	}
	return count
}
