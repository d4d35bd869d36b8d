//go:build linux

package main

import (
	"cmp"
	"slices"
)

// ran returns the life that had this id and address at some moment of s.
func (c *court) ran(p pointer, s span) *life {
	for _, l := range c.lives[p.ID] {
		if l.pointer == p && l.Exists.overlaps(s) {
			return l
		}
	}
	return nil
}

// reachable returns the gateway's life if it was acknowledged, running and no worse off than P8 covers, all through s.
func (c *court) reachable(i id, s span) *life {
	for _, l := range c.lives[i] {
		if s.within(l.Serves) && !l.troubled(s) {
			return l
		}
	}
	return nil
}

// quiet tells whether no fault came during s or in the 30 s before it.
func (c *court) quiet(s span) bool {
	return !slices.ContainsFunc(c.Phases, func(p phase) bool { return s.overlaps(span{p.Faults.From, p.Faults.To + quietTime}) })
}

// due tells whether one attempt had to succeed: all was quiet on field links, and its timeout suited its round trip.
func (c *court) due(r *request) bool {
	return c.quiet(r.During) && c.answerable(r) && !c.Mixed.overlaps(r.During) && cmp.Or(r.Timeout, requestTimeout) >= c.stretch(requestTimeout, c.Lives[r.Origin].ID, r.asked(), r.During)
}

// exact tells whether s lies between a repair and the next fault.
func (c *court) exact(s span) bool {
	return !slices.ContainsFunc(c.Phases, func(p phase) bool { return s.overlaps(span{p.Faults.From, p.Repaired}) })
}

// unsettled is the time from a phase's first fault until the fleet is exact, or 30 s after its last at the latest.
func (p *phase) unsettled() span { return span{p.Faults.From, min(p.Repaired, p.Faults.To+quietTime)} }

// upheaval is that time, less any before the phase's cut.
func (c *court) upheaval(p phase) span {
	s := p.unsettled()
	if i := slices.IndexFunc(c.Splits, func(cut split) bool { return cut.Stands.overlaps(p.Faults) }); i >= 0 {
		s.From = max(s.From, c.Splits[i].Stands.From)
	}
	return s
}

// apart tells whether a partition lay between two gateways all through s. Leaves are on both sides.
func (c *court) apart(a, b id, s span) bool {
	return !c.isLeaf(a) && !c.isLeaf(b) && slices.ContainsFunc(c.Splits, func(cut split) bool { return s.within(cut.Stands) && cut.Sides[a] != cut.Sides[b] })
}

// merging tells whether a partition, its heal or garbage came between two gateways during s.
// Until the heal, each part of a split fleet is a fleet like any other.
func (c *court) merging(a, b id, s span) bool {
	return slices.ContainsFunc(c.Phases, func(p phase) bool {
		together := func(cut split) bool {
			return cut.Stands.overlaps(p.Faults) && s.To < cut.Stands.To && cut.Parts[a] == cut.Parts[b]
		}
		return p.Merges && s.overlaps(c.upheaval(p)) && !slices.ContainsFunc(c.Splits, together)
	})
}

// owed tells whether the request had no right to deny a reachable target.
func (c *court) owed(r *request, target *life) bool {
	return c.forbidden(c.Lives[r.Origin], target, r.During, r.Answer.Partitioned)
}

// forbidden tells whether one agent had no right to deny a reachable target, with the mark or without.
func (c *court) forbidden(origin, target *life, s span, marked bool) bool {
	return c.undeniable(origin, target, s, marked) || !marked && c.owesMark(origin, target, s)
}

// undeniable tells whether nothing excuses the denial of a reachable target. What happened to others is no excuse, and
// the origin is one of those. While a fleet is founded, a denial needs the mark of a gateway that is cut off.
func (c *court) undeniable(origin, target *life, s span, marked bool) bool {
	if target != nil && target.isLeaf() { // L2 knows no excuse but the leaf's own. L4 has the mark.
		return !marked && !target.troubled(s.since(quietTime))
	}
	if target == nil || c.merging(origin.ID, target.ID, s) {
		return false
	}
	if marked && slices.ContainsFunc(c.Phases, func(p phase) bool { return p.Founds && s.overlaps(p.unsettled()) }) {
		return false
	}
	return c.exact(s) || !target.troubled(span{s.From - quietTime, s.To})
}
