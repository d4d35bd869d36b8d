package leaf

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	maxErrands = 32
	// An errand is repeated after errandGap and a round trip, and twice as late once quickTries have failed.
	// While a host is at work on it, that is after longestErrandGap.
	errandGap, longestErrandGap = wire.PartialWithin + 100*time.Millisecond, 2 * time.Second
	quickTries                  = 4
	// otherSiteTakes is time for two tries of it, when one site is cut off.
	otherSiteTakes = 2 * errandGap
)

// errands are the requests of this leaf's own clients, which its holders make.
type errands struct {
	open   []errand
	serial uint32
	// So many tries have been sent since a host was last heard, the first and the last at these times.
	unanswered      int
	firstAt, lastAt base.Time
}

func (all *errands) noteTry(now base.Time) {
	if all.unanswered <= 0 {
		all.firstAt = now
	}
	all.unanswered, all.lastAt = max(all.unanswered+1, 1), now
}

// inVain allows the first try the longest round trip, and a host the time to answer.
func (all *errands) inVain() bool {
	return all.unanswered > quickTries && all.lastAt-all.firstAt > safety.LongestRoundTrip+wire.PartialWithin
}

type errand struct {
	tag     uint64
	message wire.Errand
	// It began and ends at these times, and is next sent at dueAt.
	began, deadline, dueAt base.Time
	tries                  int
	// It was last sent to this site, or is first sent to the other. With underWay, that has answered since.
	site     int
	underWay bool
	// cutOff has the sites that have said so. Such a one is passed over while the other has its time, until heedsAt.
	cutOff  [hostid.Sites]bool
	heedsAt base.Time
	// told are the gateways that its stream has named.
	told []skipplus.ID
	page page
}

// Lookup starts a lookup. The answer may be given before it returns.
func (l *Leaf) Lookup(now base.Time, request search.LookupRequest) {
	l.begin(now, request.Tag, request.Timeout, request.MaxAge, wire.Errand{Range: skipplus.Only(request.ID)})
}

// Range starts a range request. A stream names only the living ahead of its verdict.
// The answer may be given before it returns.
func (l *Leaf) Range(now base.Time, request search.RangeRequest) {
	m := wire.Errand{
		IsRange: true, Detailed: request.Detailed, Range: request.Range,
		Limit: uint16(min(request.Limit, search.MaxLimit)),
	}
	m.Streamed = request.Streamed
	l.begin(now, request.Tag, request.Timeout, request.MaxAge, m)
}

func (l *Leaf) begin(now base.Time, tag uint64, timeout, maxAge base.Time, m wire.Errand) {
	l.self.Now = now
	switch {
	case l.leaving:
		l.deliver(search.Answer{Tag: tag, Reason: search.ReasonStopping})
	case len(l.errands.open) >= maxErrands:
		l.deliver(search.Answer{Tag: tag, Reason: search.ReasonBusy})
	default:
		l.errands.serial++
		m.Number, m.MaxAgeMs = l.errands.serial, uint32(min(maxAge/time.Millisecond, math.MaxUint32))
		deadline := now + min(timeout, search.MaxTimeout)
		// The site that would be asked for a leaf anyway needs no other's help.
		first := hostid.FirstSite(m.Range.From)
		l.errands.open = append(l.errands.open, errand{
			tag: tag, message: m, began: now, deadline: deadline, dueAt: now, site: (first + 1) % hostid.Sites,
		})
	}
}

// runErrands sends and ends those that are due, and returns when it is next needed.
func (l *Leaf) runErrands() base.Time {
	now, next := l.self.Now, base.Never
	l.errands.open = slices.DeleteFunc(l.errands.open, func(e errand) bool {
		switch {
		case now < e.deadline:
			return false
		case e.page.narrow:
			l.pass(&e, &e.page.Outcome)
		default:
			l.deliver(search.Answer{Tag: e.tag, Reason: l.whyUnanswered()})
		}
		return true
	})
	for i := range l.errands.open {
		e := &l.errands.open[i]
		if now >= e.dueAt {
			l.send(e)
		}
		next = min(next, e.dueAt, e.deadline)
	}
	return next
}

func (l *Leaf) whyUnanswered() search.Reason {
	if !l.self.Joined {
		return search.ReasonNotJoined
	}
	return search.ReasonNoHost
}

// send stays with a site that answers. Otherwise the sites take turns, as far as both hold the leaf.
func (l *Leaf) send(e *errand) {
	now := l.self.Now
	s := &l.sites[uint(e.site)%hostid.Sites]
	if !e.underWay {
		s = l.other(s)
	}
	onlyOtherHolds := s.state != held && l.other(s).state == held
	if onlyOtherHolds || s.state == empty || l.passesOver(e, s) {
		s = l.other(s)
	}
	holder := l.hosts.find(s.holder)
	if holder == nil || !l.self.Joined {
		e.dueAt = now + errandGap/4
		return
	}
	// A refusal says more than silence, so it should be back in time.
	left := e.deadline - now
	e.message.LeftMs = uint16(max(left-s.roundTrip*5/4, left/2) / time.Millisecond)
	l.port.post(holder.reach(), &e.message, false)
	l.errands.noteTry(now)
	e.page.resumed = e.page.Definite
	e.dueAt = now + s.roundTrip + e.gap()
	e.tries, e.site, e.underWay = e.tries+1, s.number, false
}

// gap is how long the try that is being sent is given. Half of those that go unanswered may be to a site that is off.
func (e *errand) gap() base.Time {
	switch {
	case e.underWay && e.tries > 1:
		return longestErrandGap
	case e.tries >= quickTries:
		return 2 * errandGap
	}
	return errandGap
}

// noteUnderWay puts the first repeat off. That is still soon, since a Partial may have been lost.
func (e *errand) noteUnderWay(site int) {
	if e.tries == 1 && !e.underWay {
		e.dueAt += errandGap
	}
	e.site, e.underWay = site, true
}

// passesOver reports whether a site is cut off, and the other may yet give a better answer.
func (l *Leaf) passesOver(e *errand, s *site) bool {
	other := l.other(s)
	return e.cutOff[s.number] && !e.cutOff[other.number] && other.state == held && l.self.Now < e.heedsAt
}

// heeds reports whether an outcome counts. The first from a site that is cut off sends the errand to the other.
func (l *Leaf) heeds(e *errand, s *site, m *wire.Outcome) bool {
	now, other := l.self.Now, l.other(s)
	found := m.Definite && !e.message.IsRange && len(m.Gateways) > 0
	switch {
	case !m.CutOff && e.cutOff[other.number]:
		e.heedsAt = e.deadline
	case m.CutOff && !e.cutOff[s.number]:
		e.cutOff[s.number], e.heedsAt = true, min(now+other.roundTrip+otherSiteTakes, (now+e.deadline)/2)
		if l.passesOver(e, s) {
			e.site, e.underWay, e.dueAt = s.number, false, now
		}
	}
	return found || !l.passesOver(e, s)
}

func (l *Leaf) onOutcome(from skipplus.ID, m *wire.Outcome) {
	i := slices.IndexFunc(l.errands.open, func(e errand) bool { return e.message.Number == m.Number })
	if i < 0 {
		return
	}
	e := &l.errands.open[i]
	switch {
	case !l.heeds(e, l.siteOf(from), m):
		return
	case m.Partial:
		e.noteUnderWay(hostid.Site(from))
		// A repeat has all of them again.
		m.Gateways = slices.DeleteFunc(m.Gateways, func(g wire.Gateway) bool { return slices.Contains(e.told, g.ID) })
		for _, g := range m.Gateways {
			e.told = append(e.told, g.ID)
		}
		if len(m.Gateways) > 0 && e.message.Streamed {
			l.pass(e, m)
		}
		return
	case !m.Definite || !e.message.IsRange:
		l.pass(e, m)
	case e.page.take(m, &e.message):
		l.pass(e, &e.page.Outcome)
	default: // A part that is lost is asked for again, with all that follows it.
		e.site, e.underWay, e.dueAt = hostid.Site(from), true, l.self.Now+errandGap
		return
	}
	l.errands.open = slices.Delete(l.errands.open, i, i+1)
}

func (l *Leaf) pass(e *errand, m *wire.Outcome) {
	answer := search.FromHost(m, e.message.IsRange, e.message.Detailed)
	answer.Tag, answer.Began = e.tag, e.began
	l.deliver(answer)
}

// Cancel ends the requests with the chosen tags, with no answer.
func (l *Leaf) Cancel(chosen func(tag uint64) bool) {
	l.errands.open = slices.DeleteFunc(l.errands.open, func(e errand) bool { return chosen(e.tag) })
}

func (l *Leaf) endErrands() {
	for _, e := range l.errands.open {
		l.deliver(search.Answer{Tag: e.tag, Reason: search.ReasonStopping})
	}
	l.errands.open = nil
}

func (l *Leaf) deliver(answer search.Answer) {
	answer.CountIn(&l.self.Counters)
	l.driver.Answer(answer)
}
