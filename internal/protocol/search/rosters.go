package search

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxUndated caps the words that wait for their roster's age. It is those of two tries.
const maxUndated = 6

// hearRoster enters the ids that a roster expects. One of 0.3.0 stays trusted through a merge, so its word that nobody else runs does not count.
// Only a page tells it from one of 0.4.0.
func (ss *Searches) hearRoster(s *search, c cover, m *wire.Report) {
	if !s.enterAll(slices.Values(m.Roster), &c) {
		return
	}
	switch n := ss.Table.Neighbors.Find(c.by); {
	case m.Heeds || n != nil && n.Dated:
		s.takeRoster(ss, c)
	case n != nil && len(s.undated) < maxUndated:
		s.undated = append(s.undated, c)
		ss.Roster.AskAge(n)
	}
}

// takeDated takes the words that were kept, if their rosters have since shown an age.
func (s *search) takeDated(ss *Searches) {
	s.undated = slices.DeleteFunc(s.undated, func(c cover) bool {
		n := ss.Table.Neighbors.Find(c.by)
		if n != nil && n.Dated {
			s.takeRoster(ss, c)
		}
		return n == nil || n.Dated
	})
}

// takeRoster takes a roster's word. Where two have named all their ids, nobody else runs.
func (s *search) takeRoster(ss *Searches, c cover) {
	if ss.Roster.Merging() {
		return // others may not have noticed yet
	}
	if len(ss.Table.Neighbors) <= 2 {
		s.takeCover(ss, c) // there may be no second to ask, so this gateway's own roster stands in
	}
	last := s.expected
	s.expected, s.rosterAt = c, min(s.rosterAt, ss.Self.Now)
	c.From, c.To, c.at = max(c.From, last.From), min(c.To, last.To), min(c.at, last.at)
	if last.by != c.by && last.at >= s.began && c.From <= c.To && c.To <= s.want.To {
		s.addCover(c)
	}
}
