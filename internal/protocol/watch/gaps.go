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
			gap, found := w.members.gapBefore(place, r)
			if !found || w.looksAcross(place, gap, poll) || w.searches.lists(gap) {
				continue
			}
			w.list(gap)
			for _, end := range w.members.around(gap, 1) {
				w.schedule(end, end.spread)
			}
		}
	}
}

// gapBefore returns the ids of a range that lie between the member at a place and the one before, if there are any.
func (l memberList) gapBefore(place int, within skipplus.Range) (gap skipplus.Range, found bool) {
	gap = l.between(place, place)
	gap.From, gap.To = max(gap.From, within.From), min(gap.To, within.To)
	pastTheEnds := place > 0 && l[place-1].ID == skipplus.MaxID || place < len(l) && l[place].ID == 0
	return gap, gap.From <= gap.To && !pastTheEnds
}

// sees reports whether a member would tell of a joiner anywhere in a gap.
func (m *member) sees(gap skipplus.Range) bool {
	return m.sides[base.Left].end <= gap.From && gap.To <= m.sides[base.Right].end
}

// looksAcross reports whether a member at either end of the gap before a place would tell of a joiner there, or is being looked into.
// At a poll, only one counts that this gateway's own table shows to be of its overlay.
func (w *Watcher) looksAcross(place int, gap skipplus.Range, poll bool) bool {
	for _, m := range w.members[max(place-1, 0):min(place+1, len(w.members))] {
		if poll && m.ID != w.Self.ID && w.Table.Neighbors.Find(m.ID) == nil {
			continue
		}
		if m.run == 0 && !m.question.Open() || m.missed || m.run != 0 && m.sees(gap) {
			return true
		}
	}
	return false
}
