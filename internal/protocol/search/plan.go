package search

import (
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// planMore enters the next ids that the roster expects, and picks a few at random to open the range. It returns how many there were.
// Their lookups go by kin, so the crowd for a dead district is spread over the fleet and spares its flanks.
func (a *asker) planMore(s *search) int {
	if !s.hasUnplanned {
		return 0
	}
	s.dropRuledOut()
	ids := s.nextExpected(a.Roster, min(s.limit+spareEntries/2, s.room()))
	s.entries = slices.Grow(s.entries, len(ids))
	for _, id := range ids {
		s.enter(id)
	}
	a.drawOpeners(s, ids)
	if len(ids) > longStretch && len(s.waiters) > 0 {
		a.askAlongLine(s, ids[0]) // if they begin in a dead district, its flank rules all of that out
	}
	return len(ids)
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
func (a *asker) awaitOpeners(s *search) {
	s.rosterAt = a.Self.Now + a.waits.routeTakes(s)
	if a.Pacer.Lossy() {
		s.rosterAt += 2 * a.waits.routeTakes(s) // silence says little
	}
}

// askAlongLine asks for the word of a gateway, or if that is dead, of the nearest that runs.
func (a *asker) askAlongLine(s *search, id skipplus.ID) {
	q := a.query(s, wire.Open, wire.ByID)
	q.Subject, q.Range = id, skipplus.Only(id)
	a.Launch(q)
}

// pageAndBeyond yields a round's page. Where a roster's ids fill that, the other living beyond it follow,
// as far as it could reach, since their words rule out all the dead between them.
func (s *search) pageAndBeyond(own skipplus.ID, hopeful bool) iter.Seq2[*entry, bool] {
	return func(yield func(*entry, bool) bool) {
		count, living := 0, 0
		for e, settled := range s.page(s.want, len(s.entries), s.roundAt, hopeful) {
			count++
			if e.likely() {
				living++
			}
			wanted := count <= s.limit || e.likely() && e.ID != own
			if living > s.limit || wanted && !yield(e, settled) {
				return
			}
		}
	}
}
