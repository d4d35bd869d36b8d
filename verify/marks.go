//go:build linux

package main

import (
	"slices"
	"time"
)

// exile is one process on a side of a cut that has at most a quarter of the fleet.
type exile struct {
	origin *life
	cut    *split
}

// noteMarks finds when each exile first marked an answer, or an event of its watch.
func (c *court) noteMarks() {
	c.firstMarks = map[exile]time.Duration{}
	for n := range c.Splits {
		cut := &c.Splits[n]
		small := c.smallSides(cut)
		note := func(origin *life, at time.Duration) {
			e := exile{origin, cut}
			if first, noted := c.firstMarks[e]; small[cut.Sides[origin.ID]] && at > cut.Stands.From && (!noted || at < first) {
				c.firstMarks[e] = at
			}
		}
		for i := range c.Requests {
			if r := &c.Requests[i]; r.Answer.Partitioned {
				note(c.Lives[r.Origin], r.During.To)
			}
		}
		for _, l := range c.Lives {
			for i := 0; l.Watch != nil && i < len(l.Watch.Events); i++ {
				if e := &l.Watch.Events[i]; e.Partitioned {
					note(l, e.At)
				}
			}
		}
	}
}

func (c *court) smallSides(cut *split) map[int]bool {
	sizes, all := map[int]int{}, 0
	for _, l := range c.Lives {
		if !l.isLeaf() && (span{cut.Stands.From, cut.Stands.From}).within(l.Exists) {
			sizes[cut.Sides[l.ID]]++
			all++
		}
	}
	small := map[int]bool{}
	for side, size := range sizes {
		small[side] = !cut.Unmet && 4*size <= all
	}
	return small
}

// owesMark is P8's clause on heals: an origin that was cut off from three quarters of the fleet, and has marked
// an answer, denies none of them without the mark, through the heal too. Once that is over, it denies none at all.
func (c *court) owesMark(origin, target *life, s span) bool {
	if target == nil || target.troubled(span{s.From - quietTime, s.To}) {
		return false
	}
	for n := range c.Splits {
		cut := &c.Splits[n]
		// Two answers may reach the check in another order than they were given.
		first, marked := c.firstMarks[exile{origin, cut}]
		if marked && first+httpAllowance < s.To && cut.Sides[origin.ID] != cut.Sides[target.ID] && c.lastUpheaval(cut, s) {
			return true
		}
	}
	return false
}

// lastUpheaval tells whether no garbage, merge or other cut has followed a cut by the end of s.
func (c *court) lastUpheaval(cut *split, s span) bool {
	return !slices.ContainsFunc(c.Phases, func(p phase) bool { return p.Merges && cut.Stands.To < p.Faults.From && p.Faults.From <= s.To })
}
