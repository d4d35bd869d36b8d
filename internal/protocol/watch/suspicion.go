package watch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The quick tries are paced by a round trip that may be minutes old, and a burst on a narrow link can take them all.
// So they only start a search. The clients hear of a suspect once others miss it too, or its silence has lasted.
const (
	lonePatience = safety.LongestRoundTrip + time.Second/2
	// narrowPatience ends before the list is overdue. Nobody's word shortens it, as the same burst takes their tries.
	narrowPatience = overdueAfter - sampleEvery
)

func narrowLink(p *pacer.Pacer) bool { return p.Slowed() || p.Flooded() }

// suspicion is that part of a watcher.
type suspicion struct{ watcher *Watcher }

// review tells the clients of a member that has been missed for long enough, or returns when that will be.
func (s suspicion) review(m *member) base.Time {
	if !m.missed || m.suspect || !m.question.Open() {
		return base.Never
	}
	tellAt := m.question.FirstAt
	switch {
	case s.narrowWay(m):
		tellAt += narrowPatience
	case !s.rumored(m):
		tellAt += lonePatience
	}
	if s.watcher.Self.Now < tellAt {
		return tellAt
	}
	s.tell(m)
	return base.Never
}

// notFound takes a search that has ended without a member for others' word.
func (s suspicion) notFound(m *member) {
	if m.missed && !m.suspect && !s.narrowWay(m) {
		s.tell(m)
	}
}

func (s suspicion) tell(m *member) {
	m.suspect = true
	event := m.event(Suspect)
	event.Missed = wire.SpanOf(s.watcher.Self.Now - s.missedSince(m))
	s.watcher.tell(m, event)
}

// missedSince is when a member's silence was first noticed. On poor links those beside it do so many seconds before this gateway.
func (s suspicion) missedSince(m *member) base.Time {
	since := s.watcher.doubts.missedAt(m.ID, s.watcher.Self.Now) // Inside a stretch that has died, it is asked late.
	if m.question.Open() {
		since = min(since, m.question.FirstAt)
	}
	for _, beside := range s.watcher.members.around(skipplus.Only(m.ID), 1) {
		side := base.SideOf(beside.ID, m.ID)
		if seen := beside.sides[side]; beside != m && seen.doubted && seen.end+skipplus.ID(side.Step()) == m.ID {
			since = min(since, beside.heardAt-seen.missed.Duration())
		}
	}
	return max(since, m.heardAt)
}

// narrowWay goes by those beside a member too. They mostly have its kind of link, and their word is newer.
func (s suspicion) narrowWay(m *member) bool {
	near := s.watcher.members.around(skipplus.Only(m.ID), 1)
	return narrowLink(s.watcher.Pacer) || slices.ContainsFunc(near, func(n *member) bool { return n.narrow })
}

// rumored reports whether a gateway beside a member last said that it doubts it, or passed it over.
func (s suspicion) rumored(m *member) bool {
	for _, beside := range s.watcher.members.around(skipplus.Only(m.ID), 1) {
		if beside == m || beside.run == 0 {
			continue
		}
		side := base.SideOf(beside.ID, m.ID)
		if seen := beside.sides[side]; seen.doubted || seen.end == m.ID || base.SideOf(m.ID, seen.end) == side {
			return true
		}
	}
	return false
}
