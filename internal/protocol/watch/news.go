package watch

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Of the members that a gateway passes over without vouching for the gap, the nearest fewSkipped are hailed.
	// A joiner's first neighbors may lie anywhere.
	fewSkipped = 4
	// A member heard within justHeard is not doubted on another's word, which may be older.
	justHeard = 200 * time.Millisecond
	// From wideRoster members on, a storm's news can fill the link.
	wideRoster = 256
)

// OnNews takes in a member's news.
func (w *Watcher) OnNews(news *wire.News) {
	sender := w.roster.find(news.From)
	if w.lapsed || sender == nil {
		return
	}
	if len(w.roster) >= wideRoster && w.Pacer.Flooded() {
		w.disown(wholeLine, ReasonFlooded)
		w.surveyLater(wholeLine)
	}
	w.consider(sender, &news.Outlook, false)
}

// consider looks into whatever an outlook and the roster disagree on. No event rests on
// an outlook, so one that is late, repeated or wrong costs a few hails. With first, its sender is new to the roster.
func (w *Watcher) consider(sender *member, outlook *wire.Outlook, first bool) {
	from, spread := sender.ID, spreadFor(outlook.Watchers)
	sender.sees, sender.toldAt = [2]skipplus.ID{base.Left: 0, base.Right: skipplus.MaxID}, w.Self.Now
	if outlook.Twinned != sender.twin.IsValid() {
		w.summon(sender, spread)
	}
	for _, side := range base.BothSides {
		next := &outlook.Sides[side]
		present := next.Address.IsValid()
		if present && (next.ID == from || base.SideOf(from, next.ID) != side) {
			continue
		}
		if present {
			sender.sees[side] = next.ID - skipplus.ID(side.Step())
		}
		w.considerSkipped(w.roster.skipped(from, side, next), next, spread)
		switch m := w.roster.find(next.ID); {
		case !present:
		case m == nil:
			// Two strangers in a row may be the first of thousands, which only a search finds quickly.
			gap, atEdge := w.roster.gap(next.ID), w.covered.contains(from) && !w.covered.contains(next.ID)
			if !next.Doubted && w.enroll(next.Pointer, outlook.Watchers) && first && !atEdge {
				w.survey(gap)
			}
		case next.Doubted:
			m.doubted = true
			w.summon(m, spread)
		case next.Address != m.lead || next.Mark != uint16(m.boot) && m.run != 0:
			m.watchers = max(m.watchers, outlook.Watchers)
			w.resummon(m, next.Pointer, spread)
		}
	}
}

// skipped returns the members between a gateway and the one next to it.
func (r roster) skipped(from skipplus.ID, side base.Side, next *wire.Adjacent) roster {
	begin, end := r.bounds(only(from))
	between := [...]roster{r[:begin], r[end:]}[side]
	if next.Address.IsValid() {
		begin, end = between.bounds(only(next.ID))
		between = [...]roster{between[end:], between[:begin]}[side]
	}
	if !next.Vouched && len(between) > fewSkipped {
		between = [...]roster{between[len(between)-fewSkipped:], between[:fewSkipped]}[side]
	}
	return between
}

func (w *Watcher) considerSkipped(skipped roster, next *wire.Adjacent, spread base.Time) {
	for _, m := range skipped {
		if w.Self.Now-m.heardAt < justHeard {
			continue
		}
		if next.Departed.Goodbye && next.Departed.ID == m.ID {
			m.departed, m.lostPower = true, next.Departed.Power
		}
		w.summon(m, spread)
		if (next.Vouched || m.doubted || m.departed) && w.covered.contains(m.ID) {
			m.doubted = true
			w.accuse(m)
		}
	}
}
