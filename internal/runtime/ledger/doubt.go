package ledger

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// A stale watch vouches for no list. But if it says which ids it doubts, it still sees the others come and go.

// maxGapsAtOnce are entered for one stale time. Any more become one range.
const maxGapsAtOnce = 16

// sight is what the watches of a span have missed while they were stale, and named their doubts.
type sight struct {
	// watches counts those. With none, a span that is not vouched for is wholly out of sight.
	watches int
	// Events may be missing for the doubted. The lost, which are among them, may have changed unseen.
	doubted, lost rangeSet
}

func (s *sight) add(doubt watch.Doubt) {
	s.doubted = unionOf(slices.Concat(s.doubted, doubt.IDs))
	if doubt.Lost {
		s.lost = unionOf(slices.Concat(s.lost, doubt.IDs))
	}
}

func (s *sight) loseAll() {
	if s.watches > 0 {
		s.doubted, s.lost = rangeSet{skipplus.WholeLine}, rangeSet{skipplus.WholeLine}
	}
}

// missed returns the parts of the span's range for which events may be missing.
func (s *sight) missed(r skipplus.Range) []skipplus.Range {
	if s.watches == 0 {
		return []skipplus.Range{r}
	}
	parts := Inside(r, s.doubted)
	if len(parts) > maxGapsAtOnce {
		return []skipplus.Range{{From: parts[0].From, To: parts[len(parts)-1].To}}
	}
	return parts
}

// Doubt takes in ids that the watch cannot vouch for. The first such call comes before its Stale.
func (w *Watch) Doubt(doubt watch.Doubt) {
	l := w.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.synced && !w.doubting {
		w.setDoubting(true)
		w.doubtWhatItLacks()
	}
	w.addDoubt(doubt)
}

// doubtWhatItLacks is for a watch whose list is marked.
func (w *Watch) doubtWhatItLacks() {
	switch {
	case !w.doubting:
	case w.ledger.cutAt != 0, w.apart && w.leaves == nil:
		w.addDoubt(watch.Doubt{IDs: w.ids, Lost: true})
	case w.leaves != nil:
		w.addDoubt(watch.DoubtOf(w.leaves, w.ids))
	}
}

func (w *Watch) addDoubt(doubt watch.Doubt) {
	if !w.doubting {
		return
	}
	for _, r := range w.spanned {
		w.ledger.spans[r].sight.add(doubt)
	}
}

func (w *Watch) setDoubting(doubting bool) {
	if w.doubting == doubting {
		return
	}
	w.doubting = doubting
	for _, r := range w.spanned {
		s := &w.ledger.spans[r].sight
		if doubting {
			s.watches++
		} else if s.watches--; s.watches == 0 {
			*s = sight{}
		}
	}
}

// inSight returns the ids that a watch vouches for, or still sees though it is stale.
func (l *Ledger) inSight() rangeSet {
	seen := l.vouched()
	for r, s := range l.spans {
		if s.sight.watches > 0 && !l.sleep.justWoke() {
			seen = append(seen, Outside(r, s.sight.lost)...)
		}
	}
	return unionOf(seen)
}

// staleWatchSees is inSight for one id that no watch vouches for.
func (l *Ledger) staleWatchSees(id skipplus.ID) bool {
	for r, s := range l.spans {
		if s.sight.watches > 0 && r.Contains(id) && !s.sight.lost.has(id) {
			return true
		}
	}
	return false
}
