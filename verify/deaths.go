//go:build linux

package main

import (
	"slices"
	"time"
)

// quickestVerdict is a fade, and the time to notice it. A call through a slow neighbor adds two of that one's round trips.
const quickestVerdict = 2300 * time.Millisecond

// outranked tells whether P8 left none of a vigil's attempts a moment at which its feeder could be answered.
// A member that dies during an attempt may be listed, so each needs a wait that spans it. That takes several deaths in a row,
// each beside a slow neighbor, since no one wait is as long as a vigil's patience.
func (c *court) outranked(v *vigil) bool {
	if v.isLookup() {
		return false
	}
	waits, end, attempts := c.forcedWaits(v.asked()), v.During.From+v.Patience, 0
	for _, r := range c.rangesFrom(v.Origin) {
		if r.asked() != v.asked() || r.Tag != v.Tag || r.During.From < v.During.From || r.During.From >= end {
			continue
		}
		// No call reaches a member sooner than linkDelay.
		if !slices.ContainsFunc(waits, span{r.During.From + linkDelay, min(r.During.To, end)}.within) {
			return false
		}
		attempts++
	}
	return attempts > 1
}

// rangesFrom returns the ranges that a life was asked for.
func (c *court) rangesFrom(origin int) []*request {
	if c.ranges == nil {
		c.ranges = map[int][]*request{}
		for i := range c.Requests {
			if r := &c.Requests[i]; !r.isLookup() {
				c.ranges[r.Origin] = append(c.ranges[r.Origin], r)
			}
		}
	}
	return c.ranges[origin]
}

// forcedWaits returns the times in which a crashed member of a range may not be denied, for the sake of a slow neighbor.
func (c *court) forcedWaits(asked idRange) (waits []span) {
	if known, done := c.forced[asked]; done {
		return known
	}
	defer func() { c.forced[asked] = waits }()
	for _, l := range c.Lives {
		off := c.offAfter(l)
		if !asked.holds(l.ID) || l.Goodbye != "" || !c.Far.overlaps(span{off.From, off.From}) {
			continue
		}
		if roundTrip := c.slowestNeighbor(l); roundTrip > 0 {
			waits = append(waits, span{off.From, min(off.To, off.From+quickestVerdict+2*roundTrip)})
		}
	}
	return waits
}

// slowestNeighbor returns the longest round trip among the distant gateways that were a life's neighbors as it ended, or zero.
func (c *court) slowestNeighbor(l *life) (roundTrip time.Duration) {
	end := span{l.Serves.To, l.Serves.To}
	running := slices.DeleteFunc(slices.Clone(c.line), func(i id) bool {
		return !slices.ContainsFunc(c.lives[i], func(other *life) bool { return end.within(other.Serves) })
	})
	for _, neighbor := range skipPlus(running, bitsOf)[l.ID] {
		roundTrip = max(roundTrip, c.Distant[neighbor])
	}
	return roundTrip
}

// offAfter returns the time from a life's end until its gateway starts again.
func (c *court) offAfter(l *life) span {
	off := span{l.Serves.To, never}
	for _, next := range c.lives[l.ID] {
		if next.Exists.From > l.Exists.From {
			off.To = min(off.To, next.Exists.From)
		}
	}
	return off
}

// countOutranked counts the vigils that were refused for their whole time, with no other excuse.
func (c *court) countOutranked() (count int) {
	for i := range c.Vigils {
		if v := &c.Vigils[i]; v.During.To-v.During.From > v.Patience && c.shielded(v) && c.outranked(v) {
			count++
		}
	}
	return count
}
