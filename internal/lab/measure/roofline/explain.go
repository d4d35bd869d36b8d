package roofline

import (
	"cmp"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// deepest is how many searches that wait for one another are followed.
	deepest = 3
	// stillAsking is longer than any gap between the tries of a line that is not settled.
	stillAsking = 3 * time.Second
)

// span is a part of a wait. Its gateway is the one that held the request up, or -1.
type span struct {
	from, to time.Duration
	step     string
	gateway  int32
	about    skipplus.ID
}

// timeline is a wait that is accounted for up to some time. Its spans have no gap and no overlap.
type timeline struct {
	at    time.Duration
	spans []span
}

// until gives a step the time that is left up to a moment, if there is any.
func (t *timeline) until(to time.Duration, step string, gateway int32, about skipplus.ID) {
	if to <= t.at {
		return
	}
	if last := len(t.spans) - 1; last >= 0 && t.spans[last].step == step && t.spans[last].gateway == gateway && t.spans[last].about == about {
		t.spans[last].to = to
	} else {
		t.spans = append(t.spans, span{t.at, to, step, gateway, about})
	}
	t.at = to
}

// explainer follows a request's critical path: the line of inquiry that ended it, or else the one that was open longest.
type explainer struct {
	timeline
	fleet *fleet
	// depth counts the searches of others that the path has entered.
	depth int
	// silent is the last id on the path that did not give its word, if there is one.
	silent *skipplus.ID
}

// explain accounts for all of a request's wait, up to the client's patience. searches are its origin's.
func (t *tap) explain(r *record.Request, searches []*search) []span {
	origin, _ := t.fleet.place(r.Origin)
	e := explainer{timeline: timeline{at: r.At}, fleet: t.fleet}
	limit, answered := r.At+record.Patience, false
	for _, attempt := range r.Attempts {
		e.until(min(attempt.Sent, limit), "client: pause after a refusal", origin, r.Range.From)
		end := min(attempt.Answered, limit)
		answered = attempt.Outcome > record.Retry && attempt.Answered <= limit
		if len(searches) > 0 && searches[0].began <= attempt.Answered {
			e.until(min(searches[0].began, end), "client: agent kept from running", origin, r.Range.From)
			e.follow(searches[0], end, answered)
			searches = searches[1:]
		}
		e.until(end, "client: agent kept from running", origin, r.Range.From)
	}
	if !answered {
		e.until(limit, "client: pause after a refusal", origin, r.Range.From)
	}
	if e.silent == nil || len(e.spans) == 0 {
		return e.spans
	}
	return t.blameTrial(origin, *e.silent, e.spans, answered)
}

// step gives a search's step the time up to a moment.
func (e *explainer) step(s *search, to time.Duration, name string, about skipplus.ID) {
	if to <= e.at {
		return
	}
	if e.depth > 0 && !s.keeper {
		name = "collector: " + name
	}
	e.until(to, name, s.gateway, about)
}

// idle is step for a time in which a search did not ask. What it says that it waited for comes first.
func (e *explainer) idle(s *search, to time.Duration, name string, about skipplus.ID) {
	for e.at < to {
		e.step(s, s.states.end(e.at, to), cmp.Or(string(s.states.at(e.at).hold), name), about)
	}
}

// meanwhile is idle for a line of inquiry that is not the hand-over. While the search was handed over, that is followed.
func (e *explainer) meanwhile(s *search, to time.Duration, name string, about skipplus.ID) {
	for e.at < to {
		if end := s.states.end(e.at, to); s.states.at(e.at).handedOver {
			e.handedOver(s, end)
		} else {
			e.idle(s, end, name, about)
		}
	}
}

func (e *explainer) handedOver(s *search, to time.Duration) {
	e.tries(s, &mark{at: e.at, line: wholeLine, about: s.about}, to)
}

// follow accounts for a search up to the moment at which it answered, or at which the waiter turned from it.
func (e *explainer) follow(s *search, to time.Duration, answered bool) {
	marks := s.between(e.at, to)
	if !answered {
		e.unanswered(s, marks, to)
		return
	}
	if last := lastOf(marks, func(m *mark) bool { return m.kind == heard && m.definite() }); last != nil {
		e.answered(s, last)
	}
	e.idle(s, to, "answer waits to be sent", s.about)
}

// answered accounts for a search up to the report that ended it.
func (e *explainer) answered(s *search, report *mark) {
	marks := s.between(report.at-remembered, report.at)
	sameReport := func(m *mark) bool {
		return m.kind == told && m.stamp == report.stamp && m.finding == report.finding && m.sameLine(report)
	}
	// Any later sender is a courier, or is sending it again.
	sent := cmp.Or(firstOf(marks, sameReport), report)
	arrival := adoptionFor(s.between(report.at-remembered, sent.at), sent)
	ask := askFor(s.between(report.at-remembered, cmp.Or(arrival, sent).at), cmp.Or(arrival, sent))
	if ask != nil {
		e.tries(s, ask, ask.at)
	}
	if report.finding == wire.Result && report.line == memberLine {
		e.silent = &report.about
	} else {
		e.silent = nil
	}
	e.step(s, cmp.Or(arrival, sent).at, lineNames[cmp.Or(ask, report).line].onItsWay, report.about)
	if arrival != nil {
		e.enter(arrival.host, sent.at, true)
	}
	again := cmp.Or(lastOf(marks, func(m *mark) bool { return sameReport(m) && m.gateway == sent.gateway }), sent)
	if again.at > sent.at && arrival != nil && arrival.line == wholeLine {
		e.step(s, again.at, lineNames[wholeLine].answerLost, report.about)
	}
	e.step(s, report.at, "way back", report.about)
}

// adoptionFor returns when the query that a report answers began to wait at its sender, or nil if it was answered on arrival.
func adoptionFor(marks []mark, sent *mark) (arrival *mark) {
	for i := range marks {
		switch m := &marks[i]; {
		case m.gateway != sent.gateway || m == sent:
		case m.kind == adopted && arrival == nil && (m.line == wholeLine || m.sameLine(sent)):
			arrival = m
		case m.kind == told && m.definite() && m.sameLine(sent) && m.stamp != sent.stamp:
			arrival = nil
		}
	}
	return arrival
}

// askFor returns the sending of the query that was adopted or answered. Hand-overs all have one stamp, so there it is the last.
func askFor(marks []mark, reached *mark) *mark {
	onLine := func(m *mark) bool { return m.kind == asked && m.sameLine(reached) }
	if reached.line == wholeLine {
		return lastOf(marks, onLine)
	}
	dated := func(m *mark) bool { return m.kind == asked && m.stamp == reached.stamp }
	if ask := firstOf(marks, func(m *mark) bool { return dated(m) && onLine(m) }); ask != nil {
		return ask
	}
	return cmp.Or(firstOf(marks, dated), lastOf(marks, onLine))
}

var lineNames = [...]struct{ onItsWay, queryLost, answerLost string }{
	memberLine: {"query on its way", "query lost, retry timer", "answer lost or too old, retry timer"},
	wholeLine:  {"hand-over on its way", "hand-over lost, retry timer", "hand-over's answer lost, retry timer"},
	holeLine:   {"question about a hole on its way", "question about a hole lost, retry timer", "a hole stays open, retry timer"},
}

// tries accounts for the time before a line of inquiry was taken up, and for its tries that came to nothing.
func (e *explainer) tries(s *search, line *mark, to time.Duration) {
	marks := s.between(e.at, to)
	host := hostAt(s, line, e.at)
	if host == nil {
		first := cmp.Or(firstOf(marks, func(m *mark) bool { return m.kind == asked && m.sameLine(line) }), line)
		e.before(s, line, min(first.at, to))
	}
	lost := lineNames[line.line].queryLost
	catchUp := func(at time.Duration) {
		if host != nil {
			e.enter(host, at, false)
		}
		e.idle(s, at, lost, line.about)
	}
	for i := range marks {
		switch m := &marks[i]; {
		case !m.sameLine(line):
		case m.kind == adopted && m.host != host:
			if host == nil {
				e.arrive(s, marks[:i], m, lost)
			}
			catchUp(m.at)
			host = m.host
		case m.kind == told && m.definite():
			lost = lineNames[line.line].answerLost
			if host != nil {
				e.enter(host, m.at, m.gateway == host.gateway)
			}
			host = nil
		}
	}
	catchUp(to)
}

// hostAt returns the search at which a line of inquiry already waits at some time, or nil.
func hostAt(s *search, line *mark, at time.Duration) *search {
	last := lastOf(s.between(at-stillAsking, at-1), func(m *mark) bool {
		return m.sameLine(line) && (m.kind == adopted || m.kind == told && m.definite())
	})
	if last == nil {
		return nil
	}
	return last.host
}

// arrive accounts for the way of a query that is adopted, and for the lost ones before it.
func (e *explainer) arrive(s *search, earlier []mark, arrival *mark, lost string) {
	if ask := askFor(earlier, arrival); ask != nil {
		e.idle(s, ask.at, lost, arrival.about)
	}
	e.step(s, arrival.at, lineNames[arrival.line].onItsWay, arrival.about)
}

func (e *explainer) before(s *search, line *mark, to time.Duration) {
	if line.line == wholeLine {
		for e.at < to {
			name := "before the hand-over"
			if s.states.at(e.at).handedOver {
				name = "hand-over waits to be sent"
			}
			e.idle(s, s.states.end(e.at, to), name, s.about)
		}
		return
	}
	e.opening(s, to)
	e.meanwhile(s, to, "waiting to ask", line.about)
}

func (e *explainer) opening(s *search, to time.Duration) {
	if s.job == ranges {
		e.meanwhile(s, min(s.openedAt, to), "opening, no member heard yet", s.about)
	}
}

// enter accounts for the time that a query waited at another gateway.
func (e *explainer) enter(host *search, to time.Duration, answered bool) {
	if to <= e.at {
		return
	}
	e.depth++
	defer func() { e.depth-- }()
	switch subject, inFleet := e.fleet.place(host.about); {
	case e.depth > deepest:
		e.step(host, to, "handed over again", host.about)
	case !host.keeper:
		e.follow(host, to, answered)
	case inFleet && e.reaches(host.gateway, subject, to):
		e.step(host, to, "keeper: calls a living gateway", host.about)
	default:
		e.idle(host, to, "keeper: not run yet", host.about)
	}
}

func (e *explainer) reaches(seeker, gateway int32, to time.Duration) bool {
	_, lost := e.fleet.lost(seeker, gateway, e.at, to)
	return !lost
}

// unanswered accounts for a search that had no answer by some time.
func (e *explainer) unanswered(s *search, marks []mark, to time.Duration) {
	if s.states.at(to - time.Millisecond).handedOver {
		e.handedOver(s, to)
		return
	}
	if open := longestOpen(s.between(e.at-stillAsking, to), to); open != nil {
		e.opening(s, open.at)
		e.meanwhile(s, open.at, "asking about others", s.about)
		e.silent = &open.about
		e.tries(s, open, to)
		return
	}
	if firstOf(marks, func(m *mark) bool { return m.kind == asked && m.line == holeLine }) != nil {
		e.meanwhile(s, to, lineNames[holeLine].answerLost, s.about)
	}
	e.meanwhile(s, to, "waiting to ask", s.about)
}

// longestOpen returns the first unanswered query about the id that has gone longest without an answer, and is still being asked about.
func longestOpen(marks []mark, now time.Duration) (longest *mark) {
	type tries struct{ first, last *mark }
	open := map[skipplus.ID]tries{}
	for i := range marks {
		switch m := &marks[i]; {
		case m.line != memberLine:
		case m.kind == asked:
			open[m.about] = tries{cmp.Or(open[m.about].first, m), m}
		case m.kind == heard && m.definite():
			delete(open, m.about)
		}
	}
	for _, t := range open {
		earlier := longest == nil || cmp.Or(cmp.Compare(t.first.at, longest.at), cmp.Compare(t.first.about, longest.about)) < 0
		if earlier && t.last.at > now-stillAsking {
			longest = t.first
		}
	}
	return longest
}
