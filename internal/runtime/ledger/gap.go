package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// This file tells the history for which times it may lack events.

// maxSingleLapses are kept apart. Any more become one range.
const maxSingleLapses = 256

// enterGap follows the end of a break in the watching of a range.
func (l *Ledger) enterGap(r skipplus.Range, s *span, now instant) {
	if !slices.Contains(l.chronicle.ranges, r) {
		return
	}
	for _, ids := range s.sight.missed(r) {
		l.chronicle.add(l.gapOf(Unwatched, ids, s.until.lessNotice(), now), now)
	}
	l.chronicle.astray = true
}

// enterStepBack follows a correction of a clock that was ahead. Stored events keep its dates, so no length across the step is exact,
// and the gaps of this boot name the wrong times. They are entered again with the right ones.
func (l *Ledger) enterStepBack(now instant) {
	for _, r := range l.chronicle.ranges {
		s := l.spans[r]
		if s == nil {
			continue
		}
		for _, g := range append(slices.Clone(s.gaps), gap{s.until, now}) {
			if g.to.ofThisBoot() {
				e := l.gapOf(Unrecorded, r, g.from.lessNotice(), g.to)
				e.Noted = l.clock.time(now)
				l.chronicle.add(e, now)
			}
		}
	}
}

// enterFirstSetting follows the setting of a clock that had never been set. All that this boot has stored is dated years ago,
// where no reader looks for it. So a gap covers the whole boot, and the outages that last are restated with their true dates.
func (l *Ledger) enterFirstSetting(now instant) {
	for _, r := range l.chronicle.ranges {
		s := l.spans[r]
		if s == nil {
			continue
		}
		from := s.until
		for _, g := range s.gaps {
			if g.to.ofThisBoot() {
				from = min(from, g.from)
			}
		}
		l.chronicle.add(l.gapOf(Unrecorded, r, from.lessNotice(), now), now)
	}
	for _, m := range l.members {
		if m.phase == dark && m.at.ofThisBoot() && l.chronicles(m.ID) {
			e := l.entryOf(KindDown, m, now)
			e.Restated = true
			l.chronicle.add(e, now)
		}
	}
}

// enterUnseen says that outages in a range may have gone unseen, though a watch has vouched for it.
func (l *Ledger) enterUnseen(reason string, r skipplus.Range, from, now instant) {
	for _, part := range Inside(r, l.chronicle.ids) {
		l.chronicle.add(l.gapOf(reason, part, from, now), now)
	}
}

// noteEndOfSuspicion is for a suspect that answers again. On poor links a verdict can take 20 s, so it may have had an outage with no down.
func (l *Ledger) noteEndOfSuspicion(m *member, now instant) {
	if m.at.ofThisBoot() && now.since(m.at) >= watch.LongSilence {
		l.noteUnseen(m, m.at.lessNotice(), &l.chronicle.undecided)
	}
}

// NoteSilence is the same for a silence of which the gateways beside one tell only after its end.
func (l *Ledger) NoteSilence(id skipplus.ID, lasted time.Duration, t time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i, found := l.search(id); found && l.members[i].living() {
		l.noteUnseen(l.members[i], instantOf(t).add(-lasted).lessNotice(), &l.chronicle.undecided)
	}
}

// enterUndecided enters one gap for all such suspects since the last.
func (l *Ledger) enterUndecided(now instant) {
	if missed := l.chronicle.undecided; missed.any {
		l.enterUnseen(Unwatched, missed.ids, missed.from, now)
	}
	l.chronicle.undecided = hull{}
}

// passOver notes an outage, and reports true, if only the inventory keeps it from the history.
func (l *Ledger) passOver(id skipplus.ID, from instant) bool {
	c := &l.chronicle
	if !c.ids.has(id) || l.inventoried(id) {
		return false
	}
	if c.passedOver == nil {
		c.passedOver = map[skipplus.ID]instant{}
	}
	if earlier, known := c.passedOver[id]; !known || from < earlier {
		c.passedOver[id] = from
	}
	return true
}

// enterPassedOver follows a new inventory.
func (l *Ledger) enterPassedOver(now instant) {
	var missed hull
	for id, from := range l.chronicle.passedOver {
		if !l.inventoried(id) {
			continue
		}
		delete(l.chronicle.passedOver, id)
		// If its only outage lasts, that is restated.
		if i, found := l.search(id); !found || !l.isRestatedFrom(l.members[i], from) {
			missed.add(id, from)
		}
	}
	if missed.any {
		l.enterUnseen(Unrecorded, missed.ids, missed.from, now)
	}
}

func (l *Ledger) isRestatedFrom(m *member, from instant) bool {
	return m.phase == dark && l.clock.unixMilli(m.aliveAt) == l.clock.unixMilli(from) && l.vouchedSince(skipplus.Only(m.ID)) != nil
}

// hull is the least range that holds some ids, and the earliest of their times.
type hull struct {
	any  bool
	ids  skipplus.Range
	from instant
}

func (h *hull) add(id skipplus.ID, from instant) {
	if !h.any {
		*h = hull{true, skipplus.Only(id), from}
	}
	h.ids.From, h.ids.To, h.from = min(h.ids.From, id), max(h.ids.To, id), min(h.from, from)
}

// Lapse is a range whose events may be missing since a time of day, or always if that is zero.
type Lapse struct {
	IDs   skipplus.Range
	Since time.Time
}

// ChronicledRanges returns those that [Ledger.Chronicle] was given, in order.
func (l *Ledger) ChronicledRanges() []skipplus.Range {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.chronicle.ids
}

// Lapses returns the gaps that have begun, and are yet to be entered. Those of the watching need begin no sooner than a given time.
func (l *Ledger) Lapses(covered time.Time) (lapses []Lapse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var all hull
	for _, id := range slices.Sorted(maps.Keys(l.chronicle.passedOver)) {
		all.add(id, l.chronicle.passedOver[id])
		lapses = append(lapses, Lapse{skipplus.Only(id), l.clock.time(l.chronicle.passedOver[id])})
	}
	if len(lapses) > maxSingleLapses {
		lapses = []Lapse{{all.ids, l.clock.time(all.from)}}
	}
	for _, r := range l.chronicle.ranges {
		if s := cmp.Or(l.spans[r], &span{}); !l.seesAll(s) {
			lapses = append(lapses, Lapse{r, slices.MaxFunc([]time.Time{l.clock.time(s.until), covered}, time.Time.Compare)})
		}
	}
	return lapses
}

// KeepLapse takes back one of an earlier run, and reports true, if it is of a gateway that the inventory still lacks.
func (l *Ledger) KeepLapse(lapse Lapse) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return lapse.IDs.From == lapse.IDs.To && l.passOver(lapse.IDs.From, instant(max(lapse.Since.UnixMilli(), 0)))
}

func (l *Ledger) gapOf(reason string, r skipplus.Range, from, now instant) Entry {
	return Entry{Kind: KindGap, Noted: l.clock.time(now), IDs: r, Reason: reason, Date: l.clock.between(from, now), Partitioned: l.marks(r)}
}
