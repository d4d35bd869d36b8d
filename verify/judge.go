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
	line, leaves []id
	unheard      []span // When no leaf could reach a host.
	lives        map[id][]*life
	firstMarks   map[exile]time.Duration
	violations   []violation
	// These are filled as they are needed. A run with many refusals would otherwise take longer to judge than to play.
	ranges map[int][]*request
	forced map[idRange][]span
}

func newCourt(rec *record) *court {
	c := &court{record: rec, lives: map[id][]*life{}, forced: map[idRange][]span{}, violations: slices.Clone(rec.Seen)}
	for _, l := range rec.Lives {
		c.lives[l.ID] = append(c.lives[l.ID], l)
	}
	c.line = slices.Sorted(maps.Keys(c.lives))
	c.noteLeaves()
	c.noteMarks()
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
		if !isHost(i) {
			c.judgeBudget(i)
		}
	}
	for _, u := range rec.Usages {
		c.judgeUsage(u)
	}
	for _, l := range rec.Lives {
		c.judgeWatch(l)
		c.judgeGasp(l)
		c.judgeHistory(l)
	}
	for i := range rec.Vigils {
		c.judgeVigil(&rec.Vigils[i])
	}
	for i := range rec.Requests {
		c.judgeRequest(&rec.Requests[i])
	}
	for i := range rec.Commands {
		c.judgeCommand(&rec.Commands[i])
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

// judgeGasp demands that a last gasp sends something in time. Whether that was a goodbye shows in the watches.
func (c *court) judgeGasp(l *life) {
	inTime := func(d datagram) bool { return span{d.At, d.At}.within(span{l.Serves.To, l.Serves.To + gaspTime}) }
	if l.Goodbye == power && len(l.Sent) > 0 && !slices.ContainsFunc(l.Sent, inTime) {
		c.violations = append(c.violations, violation{"last gasp", l.Serves.To, fmt.Sprintf("%v sent nothing within %v", l.ID, gaspTime)})
	}
}

// judgeVigil holds a lasting refusal against P4 or P9. A member's trouble is no excuse for a range, and neither is
// one crash for a lookup of its id.
func (c *court) judgeVigil(v *vigil) {
	if v.During.To-v.During.From <= v.Patience {
		return
	}
	const format = "no definite answer in %v; the last was %s %s"
	switch {
	case !c.answerable(&v.request):
	case c.quiet(v.During):
		c.blame("P4", &v.request, format, v.Patience, v.Answer.Status, v.Answer.Reason)
	case c.shielded(v) && !c.outranked(v):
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
	if wait := c.starvedWait(&v.request); wait > 0 && v.During.To-v.During.From-wait <= v.Patience {
		return false
	}
	return !slices.ContainsFunc(c.Phases, func(p phase) bool { return (p.Merges || p.Founds) && v.During.overlaps(c.upheaval(p)) })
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
	c.judgeSilent(r)
	c.judgeMark(r)
	switch {
	case r.isLookup():
		c.judgeLookup(r)
	case r.Streamed:
		c.judgeStream(r)
	default:
		c.judgeRange(r)
	}
}

// judgeSilent demands that those named as silent were asked about, have run, and were not reached. The list may lack some.
func (c *court) judgeSilent(r *request) {
	junk := slices.ContainsFunc(c.Phases, func(p phase) bool { return p.Junk && r.During.overlaps(span{p.Faults.From, p.Faults.To + quietTime}) })
	for n, named := range r.Answer.Silent {
		known := slices.ContainsFunc(c.lives[named.ID], func(l *life) bool {
			return l.Exists.From <= r.During.To && (named.Address == "" || named.Address == l.Address)
		})
		switch {
		case !r.asked().holds(named.ID) || n > 0 && named.ID <= r.Answer.Silent[n-1].ID:
			c.blame("silent", r, "names %v out of order or out of range", named)
		case r.Answer.lists(named.ID):
			c.blame("silent", r, "names %v, and returns it too", named)
		case !known && !junk:
			c.blame("silent", r, "names %v, which never ran there", named)
		case r.Answer.Status == complete && r.Answer.Next != nil && named.ID >= *r.Answer.Next && c.owed(r, c.reachable(named.ID, r.During)):
			c.blame("silent", r, "names %v, which lies past the page and runs", named)
		}
	}
}

// judgeMark demands the mark from a gateway that restarted while cut off, and forbids it in a calm fleet.
func (c *court) judgeMark(r *request) {
	denies := r.Answer.Status == notFound || r.Answer.Status == complete
	origin := c.Lives[r.Origin]
	startedIn := func(cut split) bool { return span{origin.Exists.From, r.During.To}.within(cut.Stands) }
	if denies && !r.Answer.Partitioned && origin.CutOff && slices.ContainsFunc(c.Splits, startedIn) {
		c.blame("cut off", r, "%s without the mark, from a gateway that restarted while cut off", r.Answer.Status)
	}
	if r.Answer.Partitioned && c.quiet(r.During) {
		c.blame("cut off", r, "marked partitioned after %v without faults", quietTime)
	} else if r.Answer.Partitioned && c.forbidsMark(r) {
		c.blame("L4", r, "marked partitioned, though a site listened or no leaf was asked about")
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
		if len(r.Lines) > 0 {
			return r.Code == http.StatusOK && r.Answer.Reason != ""
		}
		_, err := strconv.ParseUint(r.RetryAfter, 10, 32)
		return r.Code == http.StatusServiceUnavailable && err == nil && r.Answer.Reason != ""
	}
	return false
}

// judgeDeadline counts only the time in which the origin was running.
func (c *court) judgeDeadline(r *request) {
	waited := cmp.Or(r.Waited, r.During.To-r.During.From) - c.Lives[r.Origin].frozen(r.During)
	if waited > cmp.Or(r.Timeout, requestTimeout)+httpAllowance {
		c.blame("P1 late", r, "ended after %v, past its deadline", waited)
	}
}

func (c *court) judgeLookup(r *request) {
	if path := slices.Sorted(slices.Values(r.Answer.Path)); len(slices.Compact(path)) < len(r.Answer.Path) {
		c.blame("P6", r, "looped: %v", r.Answer.Path)
	}
	if c.isLeaf(r.From) {
		c.judgeLeafLookup(r)
	}
	target := c.reachable(r.From, r.During)
	switch {
	case r.Answer.Status == found:
		c.judgeFound(r)
	case target != nil && c.due(r):
		c.blame(c.promiseAbout(r.From, "P4"), r, "%s %s after %v without faults", r.Answer.Status, r.Answer.Reason, quietTime)
	case r.Answer.Status == notFound:
		if c.owed(r, target) {
			c.blame(c.promiseAbout(r.From, "P8"), r, "not found, but %s", c.standing(r, target))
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
}

// judgeReturned holds a gateway that was found or listed against P1 or L1.
func (c *court) judgeReturned(r *request, got pointer) {
	promise, heard := c.promiseAbout(got.ID, "P1"), r.During
	if c.isLeaf(got.ID) {
		heard = heard.since(r.MaxAge)
	}
	switch origin, l := c.Lives[r.Origin], c.ran(got, heard); {
	case l == nil:
		c.blame(promise, r, "returned %v, which did not run there then", got)
	case l != origin && (l.silenced(heard) || origin.silenced(r.During) || c.apart(origin.ID, l.ID, r.During)):
		c.blame(promise, r, "returned %v, which cannot have answered after the request began", got)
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
		c.judgeOmissions(r, last, func(l *life) bool { return c.owed(r, l) })
	}
}

func (c *court) judgeOmissions(r *request, last id, owed func(*life) bool) {
	first, _ := slices.BinarySearch(c.line, r.From)
	for _, member := range c.line[first:] {
		if member > last {
			break
		}
		if r.Answer.lists(member) {
			continue
		}
		if l := c.reachable(member, r.During); owed(l) {
			promise := "P8"
			if c.quiet(r.During) {
				promise = "P4"
			}
			c.blame(c.promiseAbout(member, promise), r, "%s without %v, %s", r.Answer.Status, member, c.standing(r, l))
		}
	}
}

// standing words why a target may not be denied.
func (c *court) standing(r *request, target *life) string {
	text := fmt.Sprintf("acknowledged since %.3f s", target.Serves.From.Seconds())
	if !r.Answer.Partitioned && c.owesMark(c.Lives[r.Origin], target, r.During) {
		text += ", with no mark though the origin had marked an answer in a cut"
	}
	return text
}
