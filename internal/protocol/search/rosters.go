package search

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// maxUndated caps the words that wait for their roster's age. It is those of two tries.
const maxUndated = 6

// hearRoster enters the ids that a roster expects. One of 0.3.0 stays trusted through a merge, so its word that nobody else runs does not count.
// Only a page tells it from one of 0.4.0.
func (h hearer) hearRoster(s *search, c cover, m *wire.Report) {
	if !s.enterAll(slices.Values(m.Roster), &c) {
		return
	}
	switch n := h.Table.Neighbors.Find(c.by); {
	case m.Heeds || n != nil && n.Dated:
		h.takeRoster(s, c)
	case n != nil && len(s.undated) < maxUndated:
		s.undated = append(s.undated, c)
		h.Roster.AskAge(n)
	}
}

// takeDated takes the words that were kept, if their rosters have since shown an age.
func (h hearer) takeDated(s *search) {
	s.undated = slices.DeleteFunc(s.undated, func(c cover) bool {
		n := h.Table.Neighbors.Find(c.by)
		if n != nil && n.Dated {
			h.takeRoster(s, c)
		}
		return n == nil || n.Dated
	})
}

// takeRoster takes a roster's word. Where two have named all their ids, nobody else runs.
func (h hearer) takeRoster(s *search, c cover) {
	if h.Roster.Merging() {
		return // others may not have noticed yet
	}
	if len(h.Table.Neighbors) <= 2 {
		h.takeCover(s, c) // there may be no second to ask, so this gateway's own roster stands in
	}
	last := s.expected
	s.expected, s.rosterAt = c, min(s.rosterAt, h.Self.Now)
	c.From, c.To, c.at = max(c.From, last.From), min(c.To, last.To), min(c.at, last.at)
	if last.by != c.by && last.at >= s.began && c.From <= c.To && c.To <= s.want.To {
		s.addCover(c)
	}
}
