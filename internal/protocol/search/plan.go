package search

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// planMore enters the next ids that the roster expects, and picks a few at random to open the range. It returns how many there were.
// Their lookups go by kin, so the crowd for a dead district is spread over the fleet and spares its flanks.
func (s *search) planMore(ss *Searches) int {
	if !s.hasUnplanned {
		return 0
	}
	s.dropRuledOut()
	ids := s.nextExpected(ss.Roster, min(s.limit+spareEntries/2, s.room()))
	for _, id := range ids {
		s.enter(id)
	}
	count, most := min(len(ids), s.limit), openEvery
	shared := len(ids) == count && count <= maxShared
	if shared {
		most = longestShare
	}
	stretches := max((count+most-1)/most, leastOpeners)
	for stretch := range slices.Chunk(ids, max((count+stretches-1)/stretches, 1)) {
		e := s.enter(opener(ss, stretch))
		e.opens = true
		if shared {
			e.share = skipplus.Range{From: stretch[0], To: stretch[len(stretch)-1]}
		}
	}
	if len(ids) > longStretch && len(s.waiters) > 0 {
		s.askAlongLine(ss, ids[0]) // if they begin in a dead district, its flank rules all of that out
	}
	return len(ids)
}

// opener draws one of a stretch: if it can, one that a view lists, which saves a hop and is likely to run.
func opener(ss *Searches, stretch []skipplus.ID) skipplus.ID {
	drawn := ss.Self.Random.IntN(len(stretch))
	for i := range stretch {
		if id := stretch[(drawn+i)%len(stretch)]; id != ss.Self.ID && len(ss.Table.Hints.WithID(id)) > 0 {
			return id
		}
	}
	return stretch[drawn]
}

// nextExpected takes up to so many ids from the part of the range that is not planned yet, but none that a tenure has ruled out.
func (s *search) nextExpected(known *roster.Roster, most int) (ids []skipplus.ID) {
	ruledOut := s.ruledOut()
	for id := range known.Within(skipplus.Range{From: s.unplanned, To: s.want.To}) {
		if len(ids) >= most {
			s.unplanned = id
			return ids
		}
		if !ruledOut(id) {
			ids = append(ids, id)
		}
	}
	s.hasUnplanned = false
	return ids
}

// awaitOpeners puts off the lookups of those whom only the roster names, since the openers' words may name them.
func (s *search) awaitOpeners(ss *Searches) {
	s.rosterAt = ss.Self.Now + ss.waits.routeTakes(s)
	if ss.Pacer.Lossy() {
		s.rosterAt += 2 * ss.waits.routeTakes(s) // silence says little
	}
}

// askAlongLine asks for the word of a gateway, or if that is dead, of the nearest that runs.
func (s *search) askAlongLine(ss *Searches, id skipplus.ID) {
	q := ss.query(s, wire.Open, wire.ByID)
	q.Subject, q.Range = id, skipplus.Only(id)
	ss.Launch(q)
}
