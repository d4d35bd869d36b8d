package search

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// hearRoster enters the ids that a roster expects. Where two have named all their ids, nobody else runs.
func (h hearer) hearRoster(s *search, c cover, m *wire.Report) {
	if !s.enterAll(slices.Values(m.Roster), &c) {
		return
	}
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
