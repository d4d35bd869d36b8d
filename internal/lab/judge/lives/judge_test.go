package lives

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// longestCheck is how long before a down the search behind it may have begun, with the wait for a namesake's.
const longestCheck = 15 * time.Second

// ask makes one lookup or range.
func (p *play) ask() {
	call := sim.RangeCall(placeIDs)
	if !p.oneIn(3) {
		call = sim.LookupCall(pick(p, p.places).id)
	}
	call.MaxAge, call.Done = pick(p, []time.Duration{0, 30 * time.Second, 2 * time.Hour}), p.judgeAnswer
	origin := pick(p, p.origins)
	origin.Ask(p.Now(), call)
	p.hangUp(origin)
}

func (p *play) judgeAnswer(call *sim.Call) {
	a := &call.Answer
	found := a.Members
	if a.Outcome == search.Found {
		found = []wire.Pointer{a.Gateway}
	}
	for _, where := range p.places {
		at := slices.IndexFunc(found, func(g wire.Pointer) bool { return g.ID == where.id })
		switch {
		case !call.Range.Contains(where.id):
		case at >= 0:
			p.judgeFound(call, where, found[at].Address)
		case a.Outcome != search.Retry && !a.Partitioned && p.mustBeFound(where, call.Began, call.Ended):
			p.fail("%v is denied with no mark by a request of %v", where.id, call.Began)
		}
	}
}

// judgeFound is L1 and P1, and demands a conflict just while there are twins.
func (p *play) judgeFound(call *sim.Call, where *place, address netip.AddrPort) {
	fits := func(r *run) bool {
		fresh := r.isLeaf() || r.ended+time.Second >= call.Began
		return fresh && slices.Contains(r.addresses, address)
	}
	if !slices.ContainsFunc(where.during(call.Began-call.MaxAge, call.Ended), fits) {
		p.fail("%v is found at %v by a request of %v, with a max age of %v", where.id, address, call.Began, call.MaxAge)
	}
	contested := slices.ContainsFunc(call.Answer.Conflict, func(g wire.Pointer) bool { return g.ID == where.id })
	switch running := where.running(); {
	case !p.isCalm(where, call.Began-calm/2):
	case contested && len(running) < 2 && call.Began > where.leasesEnd():
		p.fail("%v has a conflict and no twin", where.id)
	case !contested && len(running) == 2 && p.mustShowConflict(where, running, call.Began):
		p.fail("%v has twins and no conflict, in a request for %v of %v", where.id, call.Range, call.Began)
	}
}

// mustShowConflict allows two leaves the keep-alives that show them to run side by side. So it does a new host.
func (p *play) mustShowConflict(where *place, twins []*run, at time.Duration) bool {
	longest := max(twins[0].keepalive, twins[1].keepalive)
	if twins[0].isLeaf() && twins[1].isLeaf() {
		return at > max(where.changedAt, p.mendedAt)+2*longest+calm
	}
	return twins[0].joined < at && twins[1].joined < at && (p.mendedAt < twins[0].began || at > p.mendedAt+longest+2*calm)
}

// mustBeFound is L2. A member is only promised that once 30 s have passed since a heal.
func (p *play) mustBeFound(where *place, from, to time.Duration) bool {
	return where.joinedThrough(from, to) && from > p.cutUntil+calm/2
}

func (p *play) isCalm(where *place, at time.Duration) bool {
	return p.mend == nil && at-max(p.mendedAt, where.changedAt) > calm
}

// view is what one watch has been told.
type view struct {
	origin         skipplus.ID
	began          time.Duration
	last           map[skipplus.ID]watch.Event
	synced, marked bool
	// turnedAt is when it last became synced or stale.
	turnedAt time.Duration
}

func (p *play) watch() {
	origin := pick(p, p.origins)
	v := &view{origin: origin.ID(), began: p.Now(), turnedAt: p.Now(), last: map[skipplus.ID]watch.Event{}}
	p.views = append(p.views, v)
	p.say("a watch begins at %v", v.origin)
	origin.Watch(sim.Watch{Ranges: []skipplus.Range{placeIDs}, Told: func(at time.Duration, e watch.Event) { p.judgeEvent(v, at, e) }})
}

func (p *play) judgeEvent(v *view, at time.Duration, e watch.Event) {
	if e.Kind == watch.Synced || e.Kind == watch.Stale {
		v.synced, v.marked, v.turnedAt = e.Kind == watch.Synced, e.Partitioned, at
		return
	}
	where := p.placeOf(e.Gateway.ID)
	before, told := v.last[where.id]
	r := where.numbered(e.Run)
	v.last[where.id] = e
	switch {
	case r == nil:
		p.fail("the watch of %v tells of a run %d of %v, which has had none such", v.began, e.Run, where.id)
	case e.Kind == watch.Up && (r.ended+time.Second < v.began || !slices.Contains(r.addresses, e.Gateway.Address)):
		p.fail("the watch of %v says up of run %d of %v, at %v", v.began, e.Run, where.id, e.Gateway.Address)
	case e.Kind == watch.Up:
	case !told || before.Kind == watch.Down:
		p.fail("the watch of %v has an event of the kind %d for %v, which was not up", v.began, e.Kind, where.id)
	case e.Kind == watch.Down:
		p.judgeDown("a watch", where, r, e.Reason, e.Partitioned, at)
	}
}

func (p *play) judgeDown(who string, where *place, told *run, reason string, marked bool, at time.Duration) {
	if !marked && p.mustBeFound(where, at-longestCheck, at) {
		p.fail("%s says down of %v at %v, with no mark", who, where.id, at)
	}
	if !where.mayHaveEndedFor(told, reason, at) {
		p.fail("%s gives %v the reason %s at %v, after run %d", who, where.id, reason, at, told.number)
	}
}

// judgeList is W1 and W12.
func (p *play) judgeList(v *view) {
	now := p.Now()
	quiet := !slices.ContainsFunc(p.places, func(where *place) bool { return !p.isCalm(where, now) })
	if !v.synced && quiet && now-v.turnedAt > calm {
		p.fail("the watch of %v has not been synced since %v", v.began, v.turnedAt)
	}
	for _, where := range p.places {
		// One deaf or failed site hides no change.
		settled := now-where.changedAt > calm && now-p.mendedAt > calm && now > p.cutUntil+calm
		if last, told := v.last[where.id]; v.synced && settled && (p.mend == nil || !v.marked) {
			p.judgeListed(v, where, told && last.Kind != watch.Down, last)
		}
	}
}

func (p *play) judgeListed(v *view, where *place, listed bool, last watch.Event) {
	running, now := where.running(), p.Now()
	joined := slices.ContainsFunc(running, func(r *run) bool { return r.joined < now-calm })
	if !listed {
		if joined && !v.marked {
			p.fail("the watch of %v is synced with no mark, and without %v", v.began, where.id)
		}
		return
	}
	r := where.numbered(last.Run)
	switch {
	case r == nil || r.ended == never:
	case last.Kind == watch.Suspect && slices.ContainsFunc(running, (*run).isLeaf): // A twin runs on, and has yet to speak.
	case !r.isLeaf() || now > where.leasesEnd()+calm:
		p.fail("the watch of %v still has run %d of %v, with the kind %d", v.began, last.Run, where.id, last.Kind)
	case last.Kind == watch.Up && !last.Twin.IsValid() && slices.ContainsFunc(running, func(next *run) bool {
		return next.began > r.ended && next.joined < now-calm
	}):
		p.fail("the watch of %v has run %d of %v, and not the next", v.began, last.Run, where.id)
	}
}
