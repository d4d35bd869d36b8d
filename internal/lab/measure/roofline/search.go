package roofline

import (
	"sort"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// line is one of the lines of inquiry that a search follows side by side.
type line uint8

const (
	// memberLine asks about one id. There is one for each.
	memberLine line = iota
	// wholeLine hands the search over.
	wholeLine
	// holeLine asks rosters, or along the line, who could be in a hole.
	holeLine
)

func lineOfQuery(q *wire.Query) line {
	switch {
	case q.Purpose == wire.List || q.Way == wire.Help:
		return wholeLine
	case q.Purpose == wire.Expect || q.Way == wire.ByID:
		return holeLine
	default:
		return memberLine
	}
}

func lineOfReport(t base.Trace) line {
	switch {
	case t.Finding == wire.Expected:
		return holeLine
	case t.Range.From < t.Range.To:
		return wholeLine
	default:
		return memberLine
	}
}

// mark is one event of a search, at any gateway.
type mark struct {
	at    time.Duration
	about skipplus.ID
	// host is the search that has adopted a query.
	host    *search
	gateway int32
	stamp   uint32
	kind    noteKind
	line    line
	finding wire.Finding
}

// sameLine reports whether two marks belong to one line of inquiry.
func (m *mark) sameLine(other *mark) bool {
	return m.line == other.line && (m.line != memberLine || m.about == other.about)
}

// definite tells a report that settles something from a promise of one.
func (m *mark) definite() bool {
	return m.finding == wire.OwnWord || m.finding == wire.Result || m.finding == wire.Expected
}

// state is what a search or a join waits for, from some time on.
type state struct {
	since      time.Duration
	hold       base.Hold
	handedOver bool
}

// states are in time order.
type states []state

func (s *states) enter(next state) {
	if last := s.at(next.since); len(*s) == 0 || last.hold != next.hold || last.handedOver != next.handedOver {
		*s = append(*s, next)
	}
}

// until returns how many states have begun by a time.
func (s states) until(at time.Duration) int {
	return sort.Search(len(s), func(i int) bool { return s[i].since > at })
}

func (s states) at(at time.Duration) state {
	if count := s.until(at); count > 0 {
		return s[count-1]
	}
	return state{}
}

// end returns when the state at some time gives way to the next, or a limit if that is sooner.
func (s states) end(at, limit time.Duration) time.Duration {
	if next := s.until(at); next < len(s) {
		return min(s[next].since, limit)
	}
	return limit
}

// search is what is remembered of one gateway's search.
type search struct {
	gateway int32
	job     job
	about   skipplus.ID
	// keeper: it has adopted queries about one id.
	keeper bool
	// openedAt is when it first heard a gateway's own word.
	began, openedAt, forgetAt time.Duration
	// marks are in time order.
	marks  []mark
	states states
}

// between returns the marks from one time to another, both included.
func (s *search) between(from, to time.Duration) []mark {
	first := sort.Search(len(s.marks), func(i int) bool { return s.marks[i].at >= from })
	end := sort.Search(len(s.marks), func(i int) bool { return s.marks[i].at > to })
	return s.marks[first:max(first, end)]
}

// forgetBefore keeps a search that serves a crowd from growing without end.
func (s *search) forgetBefore(at time.Duration) {
	s.marks = s.between(at, never)
	s.states = s.states[max(s.states.until(at)-1, 0):]
}

func firstOf(marks []mark, is func(*mark) bool) *mark {
	for i := range marks {
		if is(&marks[i]) {
			return &marks[i]
		}
	}
	return nil
}

func lastOf(marks []mark, is func(*mark) bool) *mark {
	for i := len(marks) - 1; i >= 0; i-- {
		if is(&marks[i]) {
			return &marks[i]
		}
	}
	return nil
}
