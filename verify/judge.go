//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const (
	requestTimeout = 3 * time.Second
	httpAllowance  = 250 * time.Millisecond
	quietTime      = 30 * time.Second
)

// court holds a record, indexed for judging.
type court struct {
	*record
	line       []id
	lives      map[id][]*life
	violations []violation
}

func newCourt(rec *record) *court {
	c := &court{record: rec, lives: map[id][]*life{}, violations: slices.Clone(rec.Seen)}
	for _, l := range rec.Lives {
		c.lives[l.ID] = append(c.lives[l.ID], l)
	}
	c.line = slices.Sorted(maps.Keys(c.lives))
	return c
}

// judge returns every violation in a record, in order of time.
func judge(rec *record) []violation {
	c := newCourt(rec)
	for _, p := range rec.Phases {
		if p.Repaired-p.Faults.To > repairLimit(rec.Gateways) {
			last := p.Setbacks[max(0, len(p.Setbacks)-1):]
			c.violations = append(c.violations, violation{"P2", p.Faults.To, fmt.Sprintf("%s: not repaired in time: %+v", p.Name, last)})
		}
	}
	for _, i := range c.line {
		c.judgeBudget(i)
	}
	for _, l := range rec.Lives {
		c.judgeWatch(l)
	}
	for i := range rec.Vigils {
		c.judgeVigil(&rec.Vigils[i])
	}
	for i := range rec.Requests {
		c.judgeRequest(&rec.Requests[i])
	}
	slices.SortStableFunc(c.violations, func(a, b violation) int { return cmp.Compare(a.At, b.At) })
	return c.violations
}

// judgeBudget meters each process, and then the gateway across its restarts.
func (c *court) judgeBudget(i id) {
	var all []datagram
	for _, l := range c.lives[i] {
		if at, detail := overBudget(l.Sent); detail != "" {
			c.violations = append(c.violations, violation{"P5", at, fmt.Sprintf("%v %s", i, detail)})
			return
		}
		all = append(all, l.Sent...)
	}
	if at, detail := overAnyWindow(all); detail != "" {
		c.violations = append(c.violations, violation{"P5", at, fmt.Sprintf("%v, across a restart, %s", i, detail)})
	}
}

// judgeVigil holds a lasting refusal against P4 or P9. A member's trouble is no excuse for a range, and neither is
// one crash for a lookup of its id.
func (c *court) judgeVigil(v *vigil) {
	if v.During.To-v.During.From <= v.Patience {
		return
	}
	const format = "no definite answer in %v; the last was %s %s"
	if c.quiet(v.During) {
		c.blame("P4", &v.request, format, v.Patience, v.Answer.Status, v.Answer.Reason)
	} else if c.shielded(v) {
		c.blame("P9", &v.request, format, v.Patience, v.Answer.Status, v.Answer.Reason)
	}
}

// shielded tells whether all trouble during a vigil was that of other gateways, each by itself.
func (c *court) shielded(v *vigil) bool {
	recently := span{v.During.From - quietTime, v.During.To}
	inTrouble := func(l *life) bool { return l.touched(recently) || l.Looping && l.Exists.overlaps(recently) }
	if origin := c.Lives[v.Origin]; !v.During.within(origin.Serves) || inTrouble(origin) {
		return false
	}
	if v.isLookup() && slices.ContainsFunc(c.lives[v.From], inTrouble) {
		return false
	}
	return !slices.ContainsFunc(c.Phases, func(p phase) bool { return !p.Local && v.During.overlaps(span{p.Faults.From, p.Repaired}) })
}

func repairLimit(gateways int) time.Duration {
	growth := max(1, math.Log(float64(gateways))/math.Log(1000))
	return time.Duration(90 * growth * growth * float64(time.Second))
}

func (c *court) blame(promise string, r *request, format string, args ...any) {
	what := "lookup of " + r.From.String()
	if !r.isLookup() {
		what = fmt.Sprintf("range %v..%v", r.From, r.To)
	}
	detail := fmt.Sprintf("%s from %v, %v: %s", what, c.Lives[r.Origin].ID, r.During, fmt.Sprintf(format, args...))
	c.violations = append(c.violations, violation{promise, r.During.From, detail})
}

func (c *court) judgeRequest(r *request) {
	c.judgeDeadline(r)
	if r.Failure != "" {
		if r.During.To < c.Lives[r.Origin].Serves.To {
			c.blame("P1", r, "no answer from a running agent: %s", r.Failure)
		}
		return
	}
	if !wellFormed(r) {
		c.blame("API", r, "code %d, Retry-After %q, answer %+v", r.Code, r.RetryAfter, r.Answer)
		return
	}
	if len(r.Answer.Conflict) > 0 {
		c.blame("API", r, "names a conflict, but no id ever ran twice at once: %v", r.Answer.Conflict)
	}
	if r.isLookup() {
		c.judgeLookup(r)
	} else {
		c.judgeRange(r)
	}
}

func wellFormed(r *request) bool {
	switch r.Answer.Status {
	case found:
		return r.Code == http.StatusOK && r.isLookup()
	case notFound:
		return r.Code == http.StatusNotFound && r.isLookup()
	case complete:
		return r.Code == http.StatusOK && !r.isLookup()
	case retry:
		_, err := strconv.ParseUint(r.RetryAfter, 10, 32)
		return r.Code == http.StatusServiceUnavailable && err == nil && r.Answer.Reason != ""
	}
	return false
}

// judgeDeadline counts only the time in which the origin was running.
func (c *court) judgeDeadline(r *request) {
	waited := cmp.Or(r.Waited, r.During.To-r.During.From) - c.Lives[r.Origin].frozen(r.During)
	if waited > cmp.Or(r.Timeout, requestTimeout)+httpAllowance {
		c.blame("P1", r, "ended after %v, past its deadline", waited)
	}
}

func (c *court) judgeLookup(r *request) {
	target := c.reachable(r.From, r.During)
	switch {
	case r.Answer.Status == found:
		c.judgeFound(r)
	case target != nil && c.due(r):
		c.blame("P4", r, "%s %s after %v without faults", r.Answer.Status, r.Answer.Reason, quietTime)
	case r.Answer.Status == notFound:
		if c.owed(r, target) {
			c.blame("P8", r, "not found, but acknowledged since %.3f s", target.Serves.From.Seconds())
		}
		if origin := c.Lives[r.Origin]; r.During.To < origin.UnjoinedAt || origin.silenced(r.During) {
			c.blame("P8", r, "not found, said by a gateway that had not joined or had no word from anyone")
		}
	}
}

func (c *court) judgeFound(r *request) {
	if got := r.Answer.Gateway; got.ID != r.From {
		c.blame("P1", r, "returned %v, which is another gateway", got)
	} else {
		c.judgeReturned(r, got)
	}
	if limit := 3 * math.Log2(float64(c.Gateways)); float64(r.Answer.Hops) > limit && (c.quiet(r.During) || c.exact(r.During)) {
		c.blame("P3", r, "took %d hops", r.Answer.Hops)
	}
	if path := slices.Sorted(slices.Values(r.Answer.Path)); len(slices.Compact(path)) < len(r.Answer.Path) {
		c.blame("P6", r, "looped: %v", r.Answer.Path)
	}
}

// judgeReturned holds a gateway that was found or listed against P1.
func (c *court) judgeReturned(r *request, got pointer) {
	switch origin, l := c.Lives[r.Origin], c.ran(got, r.During); {
	case l == nil:
		c.blame("P1", r, "returned %v, which did not run there then", got)
	case l != origin && (l.silenced(r.During) || origin.silenced(r.During)):
		c.blame("P1", r, "returned %v, which cannot have answered after the request began", got)
	}
}

func (c *court) judgeRange(r *request) {
	listed, last := r.Answer.Gateways, r.To
	if next := r.Answer.Next; next != nil && r.Answer.Status == complete {
		if *next <= r.From || *next > r.To {
			c.blame("API", r, "next is %v", *next)
			return
		}
		last = *next - 1
	}
	if len(listed) > r.Limit {
		c.blame("API", r, "listed %d, past the limit of %d", len(listed), r.Limit)
	}
	for i, got := range listed {
		if got.ID < r.From || got.ID > last || i > 0 && got.ID <= listed[i-1].ID {
			c.blame("API", r, "listed %v out of order or out of range", got.ID)
		}
		c.judgeReturned(r, got)
	}
	if r.Answer.Status == complete {
		c.judgeOmissions(r, last)
	} else if c.due(r) {
		c.blame("P4", r, "%s %s after %v without faults", r.Answer.Status, r.Answer.Reason, quietTime)
	}
}

func (c *court) judgeOmissions(r *request, last id) {
	first, _ := slices.BinarySearch(c.line, r.From)
	for _, member := range c.line[first:] {
		if member > last {
			break
		}
		if slices.ContainsFunc(r.Answer.Gateways, func(p pointer) bool { return p.ID == member }) {
			continue
		}
		if l := c.reachable(member, r.During); c.owed(r, l) {
			promise := "P8"
			if c.quiet(r.During) {
				promise = "P4"
			}
			c.blame(promise, r, "complete without %v, acknowledged since %.3f s", member, l.Serves.From.Seconds())
		}
	}
}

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

// due tells whether one attempt had to succeed: all was quiet, and its timeout suited its round trip.
func (c *court) due(r *request) bool {
	return c.quiet(r.During) && cmp.Or(r.Timeout, requestTimeout) >= c.stretch(requestTimeout, c.Lives[r.Origin].ID, r.asked(), r.During)
}

// exact tells whether s lies between a repair and the next fault.
func (c *court) exact(s span) bool {
	return !slices.ContainsFunc(c.Phases, func(p phase) bool { return s.overlaps(span{p.Faults.From, p.Repaired}) })
}

// merging tells whether the fleet was split or held garbage during s. That ends once it is exact again, and
// 30 s after the last fault at the latest.
func (c *court) merging(s span) bool {
	return slices.ContainsFunc(c.Phases, func(p phase) bool {
		return p.Merges && s.overlaps(span{p.Faults.From, min(p.Repaired, p.Faults.To+quietTime)})
	})
}

// owed tells whether the request had no right to deny a reachable target. What happened to third parties is no
// excuse, and neither is a pause of the origin. Nothing is while the fleet is exact.
func (c *court) owed(r *request, target *life) bool {
	recently := span{r.During.From - quietTime, r.During.To}
	originWasCut := slices.ContainsFunc(c.Lives[r.Origin].Outages, func(o outage) bool {
		return o.Kind != paused && !o.tolerated() && o.Maybe.overlaps(recently)
	})
	return c.undeniable(target, r.During) && (!originWasCut || c.exact(r.During))
}

// undeniable tells whether neither a merge nor its own outage excuses the denial of a reachable target.
func (c *court) undeniable(target *life, s span) bool {
	return target != nil && !c.merging(s) && (c.exact(s) || !target.troubled(span{s.From - quietTime, s.To}))
}
