package watch

import (
	"slices"
	"sort"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// One undecided member makes a whole watch stale. This file says which ids the doubt is about, so that no other's date suffers.

// LostAfter is how long ids may be in doubt, and still count as in sight. It covers a verdict on poor links,
// and leaves time, of the 30 s that are promised, for a neighbor to notice a death.
const LostAfter = 20 * time.Second

// Doubt names ids for which a stale watch may miss events.
type Doubt struct {
	IDs []skipplus.Range
	// Lost: they are out of sight, so a change among them may be told late, or never.
	Lost bool
}

// DoubtOf is the loss from sight of those ids of a set that lie in some ranges.
func DoubtOf(set IDSet, ranges []skipplus.Range) Doubt {
	doubt := Doubt{Lost: true}
	for _, r := range ranges {
		for id := range set.Within(r) {
			doubt.IDs = append(doubt.IDs, skipplus.Only(id))
		}
	}
	return doubt
}

// doubt is a range that has not been vouched for since a time.
type doubt struct {
	ids   skipplus.Range
	since base.Time
	// missedAt is earlier if a gateway beside it had missed it by then, whose word was slow.
	missedAt base.Time
}

// doubts are in id order.
type doubts []doubt

// follow returns the doubts about some ids, each as old as the oldest earlier one that it touches.
func (ds doubts) follow(ids idSet, now base.Time) (next doubts) {
	for _, r := range ids {
		next = append(next, ds.about(r, now))
	}
	return next
}

// from returns the place of the first doubt that is about an id, or beyond it.
func (ds doubts) from(id skipplus.ID) int {
	return sort.Search(len(ds), func(i int) bool { return ds[i].ids.To >= id })
}

// about returns the doubt about some ids. It begins now if there was none about any of them.
func (ds doubts) about(ids skipplus.Range, now base.Time) doubt {
	oldest := doubt{ids, now, now}
	for _, d := range ds[ds.from(ids.From):] {
		if d.ids.From > ids.To {
			break
		}
		oldest.since, oldest.missedAt = min(oldest.since, d.since), min(oldest.missedAt, d.missedAt)
	}
	return oldest
}

// missedAt is when the stretch with an id was first missed, here or beside it.
func (ds doubts) missedAt(id skipplus.ID, now base.Time) base.Time {
	return ds.about(skipplus.Only(id), now).missedAt
}

// withWord adds that an id has been missed since a time. Those in doubt with it may have died with it, and have no neighbor left to say so.
func (ds doubts) withWord(id skipplus.ID, missedAt, now base.Time) doubts {
	i := ds.from(id)
	if i == len(ds) || !ds[i].ids.Contains(id) {
		ds = slices.Insert(ds, i, doubt{skipplus.Only(id), now, now})
	}
	ds[i].missedAt = min(ds[i].missedAt, missedAt)
	return ds
}

// begunBy returns the ids that were in doubt by a time.
func (ds doubts) begunBy(t base.Time) (ids idSet) {
	for _, d := range ds {
		if d.since <= t {
			ids.add(d.ids)
		}
	}
	return ids
}

// spaceOf returns the ids of some members, which are in order, and those between each and the next on either side. Nobody may be looking for joiners there.
func (l memberList) spaceOf(some memberList) (ids idSet) {
	for place := 0; place < len(l) && len(some) > 0; place++ {
		if l[place] == some[0] {
			ids.add(l.between(place, place+1))
			some = some[1:]
		}
	}
	return ids
}

// reviewDoubts follows a pass over the members, and tells the stale watches of the doubts that have lasted.
func (w *Watcher) reviewDoubts(lapsed idSet) {
	now := w.Self.Now
	overdue, lost := w.doubts.begunBy(now-overdueAfter), w.doubts.begunBy(now-LostAfter)
	for _, r := range lapsed {
		lost.add(w.members.between(w.members.bounds(r)))
	}
	for _, c := range w.clients {
		if c.stale {
			c.name(overdue, false)
			c.name(lost, true)
		}
	}
}

// loseSight is goStale for a fault that may hide any change in the range.
func (w *Watcher) loseSight(r skipplus.Range, reason string) {
	for _, c := range w.clients {
		c.name(idSet{r}, true)
	}
	w.goStale(r, reason)
}

// name tells a watch of the ids that are newly in doubt since it was synced. The caller sees to it that the watch is stale.
func (c *client) name(ids idSet, lost bool) {
	named := &c.doubted
	if lost {
		named = &c.lost
	}
	// Each pass comes here for each stale watch. Its garbage would lie among what new watches keep, and pin a page for each.
	if named.holdsShared(ids, c.ranges) {
		return
	}
	added := ids.shared(c.ranges).without(*named)
	*named = named.with(added)
	c.tell(Doubt{IDs: added, Lost: lost})
}

func (c *client) tell(doubt Doubt) {
	if c.doubt != nil {
		c.doubt(doubt)
	}
}

// unlisted returns the ids that are yet to be listed.
func (s *searches) unlisted() idSet {
	ids := slices.Clone(s.wanted)
	for _, open := range s.open {
		if !open.lookup {
			ids.add(open.ids)
		}
	}
	return ids
}
