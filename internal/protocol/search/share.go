package search

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// mostSharing is the most searches among which words are shared, since that takes a pass over them all.
const mostSharing = 64

// shareLateWords gives a report's words to each other range here that has tried those members in vain.
// It asks seldom by then, and could run out of time although the member has answered here since it began.
func (ss *Searches) shareLateWords(s *search, m *wire.Report, at base.Time) {
	if ss.table.Len() > mostSharing || m.Finding != wire.OwnWord && m.Finding != wire.Result {
		return
	}
	var told []*search
	for _, other := range ss.table.byTime {
		if other == s || other.purpose != wire.List || other.detailed != s.detailed || other.began > at {
			continue
		}
		for i, gateway := range m.Living {
			if place, known := other.search(gateway.ID); known && other.entries[place].tries >= base.BriefTries {
				other.lives(m.Word(i), at)
				told = append(told, other)
			}
		}
	}
	for _, other := range told {
		ss.wake(other, ss.Self.Now)
	}
}
