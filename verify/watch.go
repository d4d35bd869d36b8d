//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// The kinds of event.
const (
	up        = "up"
	suspect   = "suspect"
	down      = "down"
	synced    = "synced"
	stale     = "stale"
	heartbeat = "heartbeat"
)

const (
	longestHush = 5 * time.Second
	// newsAge is how old the word behind an event may be. An event has no request whose start would bound that.
	newsAge = 5 * time.Second
	// staleWithin is how long a watcher that hears nothing may go on vouching for its list.
	staleWithin = 4 * time.Second
)

// roster adds up the events of one watch.
type roster struct {
	*court
	watcher *life
	members []id // All that ever ran in the watched ranges.
	listed  map[id]event
	inSync  bool
	marked  bool // The last synced said partitioned.
	blamed  map[string]bool
}

func (c *court) judgeWatch(watcher *life) {
	w := watcher.Watch
	if w == nil {
		return
	}
	r := &roster{court: c, watcher: watcher, listed: map[id]event{}, blamed: map[string]bool{}}
	r.members = slices.DeleteFunc(slices.Clone(c.line), func(i id) bool { return !w.covers(i) })
	last, end := w.Open.From, min(watcher.Serves.To, c.End)
	for _, e := range w.Events {
		if e.At >= end {
			break
		}
		r.judgeHush(span{last, e.At})
		r.take(e)
		last = e.At
	}
	r.judgeHush(span{last, min(w.Open.To, end)})
	if w.Open.To < end {
		r.blame(w.Open.To, "", "ended while its agent ran: "+w.Failure)
	}
}

func (w *watch) covers(i id) bool {
	return slices.ContainsFunc(w.Ranges, func(r idRange) bool { return r.holds(i) })
}

// blame reports each fault once for each subject, since a wrong list stays wrong over many events.
func (r *roster) blame(at time.Duration, subject any, fault string) {
	if detail := fmt.Sprintf("watch at %v: %v %s", r.watcher.ID, subject, fault); !r.blamed[detail] {
		r.blamed[detail], r.violations = true, append(r.violations, violation{"watch", at, detail})
	}
}

func (r *roster) judgeHush(s span) {
	if s.To-s.From-r.watcher.frozen(s) > longestHush+httpAllowance {
		r.blame(s.From, s, "passed with no event")
	}
}

// before returns the time up to an event in which word about a gateway may have been on its way.
func (r *roster) before(at, age time.Duration, about id) span {
	s := span{at - age, at}
	s.From = at - r.stretch(age, r.watcher.ID, idRange{about, about}, s)
	for _, o := range slices.Backward(r.watcher.Outages) {
		if o.Kind == paused && o.Maybe.overlaps(s) {
			s.From = min(s.From, o.Maybe.From-age)
		}
	}
	return s
}

func (r *roster) take(e event) {
	switch e.Kind {
	case up, suspect, down:
		r.takeChange(e)
	case synced:
		r.inSync, r.marked = true, e.Partitioned
		r.judgeList(e.At, newsAge)
	case stale:
		r.inSync = false
	case heartbeat:
		if r.inSync {
			r.judgeList(e.At, quietTime)
			r.judgeHearing(e.At)
		}
	default:
		r.blame(e.At, e.Kind, "is no event of a healthy watch: "+e.Reason)
	}
	if r.quiet(span{e.At, e.At}) && !r.Far.overlaps(span{e.At - quietTime, e.At}) {
		r.judgeSettled(e)
	}
}

func (r *roster) takeChange(e event) {
	who := e.Gateway
	last, known := r.listed[who.ID]
	switch {
	case !r.watcher.Watch.covers(who.ID):
		r.blame(e.At, who, "is outside the ranges")
	case r.ran(who.pointer, span{r.watcher.Exists.From, e.At}) == nil:
		r.blame(e.At, who, "never ran there")
	case e.Kind != up && (!known || last.Gateway != who):
		r.blame(e.At, who, "is "+e.Kind+", but was not up")
	case e.Kind == down:
		r.judgeDown(e)
	}
	if r.listed[who.ID] = e; e.Kind == down {
		delete(r.listed, who.ID)
	}
}

// judgeDown is P8 for a watch, except that the watcher's own outage is no excuse.
func (r *roster) judgeDown(e event) {
	who := e.Gateway
	s := r.before(e.At, newsAge, who.ID)
	gave := func(l *life) bool { return l.pointer == who.pointer && l.Goodbye == e.Reason && l.Serves.To <= e.At }
	wasHeard := func(l *life) bool {
		return l.Heard && s.overlaps(span{l.Serves.To, l.Serves.To}) && !r.watcher.touched(s)
	}
	switch lives := r.lives[who.ID]; {
	case r.forbidden(r.watcher, r.reachable(who.ID, s), s, e.Partitioned):
		r.blame(e.At, who, "is down ("+e.Reason+"), but runs and is acknowledged")
	case e.Reason == silence && slices.ContainsFunc(lives, wasHeard):
		r.blame(e.At, who, "is down as silent, but said goodbye")
	case e.Reason == "" || e.Reason != silence && !slices.ContainsFunc(lives, gave):
		r.blame(e.At, who, "is down for a wrong reason: "+e.Reason)
	}
}

// judgeList demands that the list shows whatever has been so for some time.
func (r *roster) judgeList(at, age time.Duration) {
	when := fmt.Sprintf(" for %v, in a list that is synced", age)
	for _, i := range r.members {
		s := r.before(at, age, i)
		e, isListed := r.listed[i]
		switch l := r.reachable(i, s); {
		case r.forbidden(r.watcher, l, s, r.marked) && !isListed:
			r.blame(at, i, "is missing, though acknowledged"+when)
		case r.undeniable(r.watcher, l, s, r.marked) && e.At < l.Exists.From:
			r.blame(at, i, "has had no event, though restarted"+when)
		case r.isLeaf(i) && !r.deniable(i, s):
		case e.Kind == up && r.ran(e.Gateway.pointer, s) == nil && !r.merging(r.watcher.ID, i, s):
			r.blame(at, e.Gateway, "is up, though gone"+when)
		}
	}
}

// judgeHearing demands that a watcher which has lost its link says so.
func (r *roster) judgeHearing(at time.Duration) {
	s := span{at - staleWithin - httpAllowance, at}
	for _, o := range r.watcher.Outages {
		if (o.Kind == deaf || o.Kind == severed) && s.within(o.Surely) {
			r.blame(at, "the list", fmt.Sprintf("is not stale, though the watcher has heard nothing for %v", staleWithin))
		}
	}
}

// judgeSettled demands exactly the true list, once changes have stopped.
func (r *roster) judgeSettled(now event) {
	const when = " after 30 s without faults"
	if !r.inSync || r.marked {
		r.blame(now.At, "the list", "is stale or marked partitioned"+when)
		return
	}
	for _, i := range r.members {
		e, isListed := r.listed[i]
		l := r.reachable(i, span{now.At, now.At})
		if l != nil && (e.Kind != up || e.Gateway.pointer != l.pointer || e.At < l.Exists.From) || isListed && r.ran(e.Gateway.pointer, span{now.At, now.At}) == nil {
			r.blame(now.At, i, "is listed wrongly or not at all"+when)
		}
	}
}
