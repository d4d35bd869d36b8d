package search

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// mostSharing is the most searches among which words are shared, since that takes a pass over them all.
const mostSharing = 64

// shareLateWords gives the words that one search has long waited for to this gateway's other ranges of just that id.
// Those ask seldom by then, and could run out of time although the member has answered here since they began.
func (ss *Searches) shareLateWords(s *search, m *wire.Report, at base.Time) {
	if ss.Self.Now-s.began < longestPromise || ss.table.Len() > mostSharing || m.Finding != wire.OwnWord && m.Finding != wire.Result {
		return
	}
	var told []*search
	for _, other := range ss.table.byTime {
		if other == s || other.role != origin || other.purpose != wire.List || other.detailed != s.detailed || other.began > at {
			continue
		}
		for i, gateway := range m.Living {
			if place, known := other.search(gateway.ID); known && other.entries[place].aliveAt < other.began && other.want.From == other.want.To {
				other.lives(m.Word(i), at)
				told = append(told, other)
			}
		}
	}
	for _, other := range told {
		ss.wake(other, ss.Self.Now)
	}
}
