//go:build linux

package main

import (
	"cmp"
	"slices"
	"time"
)

// quickestVerdict is a fade, and the time to notice it. A call through a slow neighbor adds two of that one's round trips.
const quickestVerdict = 2300 * time.Millisecond

// outranked tells whether P8 left no moment in a vigil's time at which its feeder could be answered.
// That takes several deaths in a row, each beside a slow neighbor, since no one wait is as long as a vigil's patience.
func (c *court) outranked(v *vigil) bool {
	if v.isLookup() {
		return false
	}
	covered := v.During.From
	for _, wait := range c.forcedWaits(v.asked()) {
		if wait.From <= covered {
			covered = max(covered, wait.To)
		}
	}
	return covered >= v.During.From+v.Patience
}

// forcedWaits returns, in order, the times in which a crashed member of a range may not be denied, for the sake of a slow neighbor.
func (c *court) forcedWaits(asked idRange) (waits []span) {
	for _, l := range c.Lives {
		off := c.offAfter(l)
		if !asked.holds(l.ID) || l.Goodbye != "" || !c.Far.overlaps(span{off.From, off.From}) {
			continue
		}
		if roundTrip := c.slowestNeighbor(l); roundTrip > 0 {
			waits = append(waits, span{off.From, min(off.To, off.From+quickestVerdict+2*roundTrip)})
		}
	}
	slices.SortFunc(waits, func(a, b span) int { return cmp.Compare(a.From, b.From) })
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

// countOutranked counts the vigils and commands that were refused for their whole time, with no other excuse.
func (c *court) countOutranked() (count int) {
	excused := func(v vigil) bool { return c.local(&v) && c.outranked(&v) }
	for _, v := range c.Vigils {
		if v.During.To-v.During.From > v.Patience && excused(v) {
			count++
		}
	}
	for _, cmd := range c.Commands {
		second := cmd.request
		second.Origin = cmd.Second
		if cmd.Answer.Status == retry && (excused(vigil{cmd.request, commandTimeout}) || excused(vigil{second, commandTimeout})) {
			count++
		}
	}
	return count
}
