package watch

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Silence means "no change" only while each gap has a gateway at one end that would send news of a joiner.

// emptyAudits: an empty range is searched at one audit in so many, as its flanks may answer and yet have left this overlay.
// A crowd leaves that out.
const emptyAudits = 4

// checkGaps searches each gap that neither end looks across, and asks those ends again.
// That is also how an empty range finds new flanks. It waits for an audit, since in a storm they are the busiest gateways of all.
func (w *Watcher) checkGaps() {
	for _, r := range w.covered {
		from, to := w.members.bounds(r)
		poll := from == to && w.crowd == 0 && w.Self.Random.IntN(emptyAudits) == 0
		for place := from; place <= to; place++ {
			gap := w.members.between(place, place)
			gap.From, gap.To = max(gap.From, r.From), min(gap.To, r.To)
			if gap.From > gap.To || w.looksAcross(place, gap, poll) || len(w.members.within(gap)) > 0 || w.searches.lists(gap) {
				continue
			}
			w.list(gap)
			for _, end := range w.members.around(gap, 1) {
				w.schedule(end, end.spread)
			}
		}
	}
}

// looksAcross reports whether a member at either end of the gap before a place would tell of a joiner there, or is being looked into.
// At a poll, only one counts that this gateway's own table shows to be of its overlay.
func (w *Watcher) looksAcross(place int, gap skipplus.Range, poll bool) bool {
	for _, m := range w.members[max(place-1, 0):min(place+1, len(w.members))] {
		if poll && m.ID != w.Self.ID && w.Table.Neighbors.Find(m.ID) == nil {
			continue
		}
		if m.run == 0 && !m.question.Open() || m.missed || m.run != 0 && m.sides[base.Left].end <= gap.From && gap.To <= m.sides[base.Right].end {
			return true
		}
	}
	return false
}
