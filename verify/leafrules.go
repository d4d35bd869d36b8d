//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The bounds of L2 to L4. The first five count on from a keep-alive.
const (
	grace               = 15 * time.Second
	deniedAfter         = 20 * time.Second
	deniedAfterLostSite = 220 * time.Second
	renewalTime         = 5 * time.Second
	marksEndAfter       = 250 * time.Second

	deniedAfterGoodbye = time.Second
	calledAfterReturn  = 30 * time.Second
	longestLeafFade    = 5 * time.Second
)

// Those of L5, and the calls that a plan may have saved up at each site.
const (
	month, megabyte      = 30 * 24 * time.Hour, 1e6
	savedCalls, callSize = 20, 110
)

var idleMB = map[time.Duration]float64{usualKeepalive: 23, longKeepalive: 2}

func (s span) since(lately time.Duration) span { return span{s.From - lately, s.To} }

func (c *court) isLeaf(i id) bool { return len(c.lives[i]) > 0 && c.lives[i][0].isLeaf() }

// leavesIn returns those that ever ran in a range.
func (c *court) leavesIn(r idRange) []id {
	first, _ := slices.BinarySearch(c.leaves, r.From)
	end := first
	for end < len(c.leaves) && c.leaves[end] <= r.To {
		end++
	}
	return c.leaves[first:end]
}

// promiseAbout gives a promise the name that it has for leaves, if it is about one.
func (c *court) promiseAbout(i id, promise string) string {
	if !c.isLeaf(i) {
		return promise
	}
	return map[string]string{"P1": "L1", "P8": "L2", "P4": "L4"}[promise]
}

// sound tells whether a gateway ran with no fault all through s.
func (c *court) sound(i id, s span) bool {
	return slices.ContainsFunc(c.lives[i], func(l *life) bool { return s.within(l.Serves) && !l.touched(s) })
}

// soundSites counts those whose hosts all were.
func (c *court) soundSites(s span) (count int) {
	var unsound [sites]bool
	for host := firstHost; isHost(host); host++ {
		unsound[siteOf(host)] = unsound[siteOf(host)] || !c.sound(host, s)
	}
	for _, failed := range unsound {
		if !failed {
			count++
		}
	}
	return count
}

// lostSite tells whether no host of some site was.
func (c *court) lostSite(s span) bool {
	var served [sites]bool
	for host := firstHost; isHost(host); host++ {
		served[siteOf(host)] = served[siteOf(host)] || c.sound(host, s)
	}
	return slices.Contains(served[:], false)
}

// listening tells whether some site and the carrier had been at work for so long that L4 allows no mark in s.
// No phase takes half of the leaves, but for the carrier's outage.
func (c *court) listening(s span) bool {
	lately := s.since(c.Keepalive + marksEndAfter)
	return c.soundSites(lately) > 0 && !slices.ContainsFunc(c.unheard, lately.overlaps)
}

// noteLeaves finds the leaves, and the times when the hosts could hear none.
func (c *court) noteLeaves() {
	first := never
	for _, l := range c.Lives {
		if l.isLeaf() {
			c.leaves, first = append(c.leaves, l.ID), min(first, l.Serves.From)
		}
		for _, o := range l.Outages {
			if o.Kind == carrierOut {
				c.unheard = append(c.unheard, o.Maybe)
			}
		}
	}
	slices.Sort(c.leaves)
	c.leaves, c.unheard = slices.Compact(c.leaves), append(c.unheard, span{-never, first})
}

// callable is L4: the leaf and one site were well, and either no call was needed, or nothing stood in its way.
func (c *court) callable(leaf id, s span, maxAge time.Duration) bool {
	l, lately := c.reachable(leaf, s), s.since(calledAfterReturn)
	if l == nil || l.touched(lately) || c.soundSites(lately) == 0 {
		return false
	}
	renewal := l.Keepalive + renewalTime
	forgotten := l.Keepalive >= usualBinding || slices.ContainsFunc(c.Forgets, s.since(renewal).overlaps)
	return maxAge >= renewal || l.PlanMB == 0 && (l.Network == onAPN || !forgotten)
}

// deniable is L3: the leaf had been dead for long enough before s, and a site listened in s.
func (c *court) deniable(leaf id, s span) bool {
	var last *life
	for _, l := range c.lives[leaf] {
		if l.Exists.From <= s.To {
			last = l
		}
	}
	if last == nil {
		return true
	}
	ended := last.Serves.To
	lastRenewal := span{ended, ended}.since(last.Keepalive + calledAfterReturn)
	due := last.Exists.To + last.Keepalive + deniedAfter
	switch {
	case last.Goodbye != "" && !last.touched(lastRenewal):
		due = ended + deniedAfterGoodbye
	case c.lostSite(lastRenewal) || last.touched(lastRenewal):
		due = last.Exists.To + last.Keepalive + deniedAfterLostSite
	}
	return s.From >= due && c.listening(s)
}

// answerable tells whether L3 and L4 promise a word on each leaf that a request covers, and a way there from its origin.
func (c *court) answerable(r *request) bool {
	if c.Lives[r.Origin].isLeaf() && c.soundSites(r.During.since(calledAfterReturn)) == 0 {
		return false
	}
	return !slices.ContainsFunc(c.leavesIn(r.asked()), func(leaf id) bool {
		return !c.callable(leaf, r.During, r.MaxAge) && !c.deniable(leaf, r.During)
	})
}

// steady tells whether no member, and unless they are left aside no host, had a fault begin or end in s or in the 30 s before it.
func (c *court) steady(s span, hostsAside bool) bool {
	lately := s.since(quietTime)
	changes := func(of span) bool { return lately.overlaps(of) && !lately.within(of) }
	return !slices.ContainsFunc(c.Lives, func(l *life) bool {
		hurt := slices.ContainsFunc(l.Outages, func(o outage) bool { return changes(o.Maybe) })
		aside := l.isLeaf() || hostsAside && isHost(l.ID)
		return !aside && (changes(l.Exists) || changes(l.Serves) || hurt)
	}) && !slices.ContainsFunc(c.Splits, func(cut split) bool { return changes(cut.Stands) })
}

// judgeLeafLookup demands that one attempt does, from a sound member while the members are steady.
// L3 holds whatever happens to hosts, as long as a site listens.
func (c *court) judgeLeafLookup(r *request) {
	origin, status := c.Lives[r.Origin], r.Answer.Status
	began := c.lives[r.From][0].Exists.From <= r.During.To
	dead := began && c.deniable(r.From, r.During)
	switch {
	case status == found && dead && c.ran(r.Answer.Gateway, r.During.since(r.MaxAge)) != nil:
		c.blame("L3", r, "found, though it had to be denied by then")
	case status != retry || origin.isLeaf() || !c.sound(origin.ID, r.During.since(quietTime)) || !c.steady(r.During, dead):
	case dead:
		c.blame("L3", r, "not denied in time: %s", r.Answer.Reason)
	case c.callable(r.From, r.During, r.MaxAge) && !c.due(r):
		c.blame("L4", r, "refused, though it could be called: %s", r.Answer.Reason)
	}
}

// forbidsMark is L4 on marks, and the manual's word that a feeder with no leaves does not depend on the hosts.
func (c *court) forbidsMark(r *request) bool {
	origin := c.Lives[r.Origin]
	cutUp := func(p phase) bool { return (p.Merges || p.Founds) && r.During.since(quietTime).overlaps(p.Faults) }
	if len(c.leaves) == 0 || slices.ContainsFunc(c.Phases, cutUp) || !c.sound(origin.ID, r.During.since(quietTime)) {
		return false
	}
	return c.listening(r.During) || !origin.isLeaf() && len(c.leavesIn(r.asked())) == 0
}

// judgeUsage is L5. A month's loss evens out, so the idle leaves of a kind are judged by their mean.
func (c *court) judgeUsage(u usage) {
	allowed := cmp.Or(float64(u.PlanMB), idleMB[u.Keepalive]) * megabyte * float64(u.During.To-u.During.From) / float64(month)
	if u.PlanMB > 0 {
		allowed += sites * (savedCalls + 1) * callSize // A keep-alive may fall into the shortest time.
	}
	if used := u.Bytes / u.Count; u.isLeaf() && float64(used) > allowed {
		const format = "%d of %v used %d bytes each in %v, and may use %.0f"
		c.violations = append(c.violations, violation{"L5", u.During.From, fmt.Sprintf(format, u.Count, u.name(), used, u.During, allowed)})
	}
}
