package search

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// drawOpeners cuts the expected ids into stretches, and draws one of each to be asked at once.
// For a lightly loaded client, a feeder's openers also call their stretches.
func (a *asker) drawOpeners(s *search, ids []skipplus.ID) {
	now := a.Self.Now
	calling := s.role == origin && s.lavish && s.began == now && len(ids) > fewMembers && len(ids) <= min(s.limit, 2*openEvery) && !a.Center()
	for stretch := range slices.Chunk(ids, min(max((min(len(ids), s.limit)+1)/2, 1), openEvery)) {
		e := s.enter(stretch[a.Self.Random.IntN(len(stretch))])
		if e.opens = true; calling {
			e.calls = skipplus.Range{From: stretch[0], To: stretch[len(stretch)-1]}
			s.leaveToOpener(e, now+a.waits.routeTakes(s))
		}
	}
}

// leaveToOpener puts off this gateway's own calls to the stretch of an opener.
func (s *search) leaveToOpener(opener *entry, until base.Time) {
	for i, stretch := 0, s.within(opener.calls); i < len(stretch); i++ {
		stretch[i].calledUntil = until
	}
	opener.calledUntil = base.LongAgo
}

// hearOpener takes in whether an opener has called its stretch.
func (h hearer) hearOpener(s *search, e *entry, m *wire.Report) {
	if e.calls.From >= e.calls.To {
		return
	}
	until := h.Self.Now
	if m.Called {
		until += h.waits.callTakes(s) / 2
	}
	s.leaveToOpener(e, until)
	e.calls = skipplus.Range{}
}
