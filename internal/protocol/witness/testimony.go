package witness

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// freshVerdict is how long the last tries of a verdict stand for a try made now. No join is acknowledged so soon after a start.
const freshVerdict = 800 * time.Millisecond

// Verdict returns the report that denies a former neighbor, if this gateway may give one.
// With Hoping set, the caller is to try its last address as well.
func (w *Witness) Verdict(id skipplus.ID) (wire.Report, bool) {
	i, found := w.findObituary(id)
	if !found {
		return wire.Report{}, false
	}
	o := w.obituaries[i]
	if !o.fate.Gone() || o.returned || o.unheld && o.ripeIn(w.self.Now) > 0 || w.table.Neighbors.Find(id) != nil || w.seenElsewhere(o) {
		return wire.Report{}, false
	}
	// One that would no longer be its neighbor may not hear of its return.
	if !w.table.Rule().Wants(id, w.self.BitsOf(id)) {
		return wire.Report{}, false
	}
	m := o.report(o.pointer, o.fate)
	m.Hoping = (w.self.Now - o.at).Abs() > freshVerdict
	if wait := o.ripeIn(w.self.Now); wait > 0 {
		m.Fate, m.Hoping, m.Due = wire.Suspected, true, wire.InPaceUnits(min(wait, base.MinSilence))
	}
	return m, true
}

// seenElsewhere reports whether a neighbor's view speaks against an obituary: it has another address, or has the
// same long after every trial has ended. The notice of a return may be lost, and so may each try of the last address.
func (w *Witness) seenElsewhere(o *obituary) bool {
	hints, old := &w.table.Hints, w.self.Now-o.at > base.MaxPatience
	return slices.ContainsFunc(hints.WithID(o.id), func(h overlay.Hint) bool {
		return hints.Pointer(h) != o.pointer || old && !h.Shunned(overlay.TickOf(w.self.Now))
	})
}

// Mourning reports whether a neighbor is under suspicion, or has just had its verdict.
func (w *Witness) Mourning() bool {
	return slices.ContainsFunc(w.table.Neighbors, (*overlay.Neighbor).Doubted) || w.self.Now-w.lastVerdict() < base.ShunFor
}

// Bereaved reports whether a former neighbor was found dead, and is not back.
func (w *Witness) Bereaved() bool {
	return slices.ContainsFunc(w.obituaries, func(o *obituary) bool { return o.fate == wire.Dead && !o.returned })
}

// lastVerdict returns when a neighbor was last found dead.
func (w *Witness) lastVerdict() base.Time {
	last := base.LongAgo
	for _, o := range w.obituaries {
		if o.fate == wire.Dead && !o.adopted && o.at <= w.self.Now {
			last = max(last, o.at)
		}
	}
	return last
}

// HasClaims reports whether any claim of a neighbor, or of a former one, is on record.
func (w *Witness) HasClaims(id skipplus.ID) bool {
	var last will
	if n := w.table.Neighbors.Find(id); n != nil {
		last = w.willOf(n)
	}
	if i, found := w.findObituary(id); found && w.obituaries[i].fate.Gone() {
		last = w.obituaries[i].will
	}
	return last.bounds != [2]wire.Bound{} || last.former != [2]wire.Bound{}
}

// Bequest returns the obituary of a gateway, whether or not it is back, for a joiner that may inherit its claims.
// Unless it is gone for good, it is given as a suspect.
func (w *Witness) Bequest(id, joiner skipplus.ID) (wire.Report, bool) {
	i, found := w.findObituary(id)
	if !found {
		return wire.Report{}, false
	}
	o := w.obituaries[i]
	if id != joiner && o.bounds[base.SideOf(id, joiner)].Kind == wire.BoundNone {
		w.tellFellows(o, joiner) // there is no claim to amend here, but they may have heard one
	}
	if o.returned || o.ripeIn(w.self.Now) > 0 {
		return o.report(o.pointer, wire.Suspected), true
	}
	return o.report(o.pointer, o.fate), true
}

// Suspicion returns the report on a neighbor that is still being tried.
func (w *Witness) Suspicion(n *overlay.Neighbor) wire.Report {
	last := w.willOf(n)
	return last.report(n.Pointer, wire.Suspected)
}

func (t *will) report(pointer wire.Pointer, fate wire.Fate) wire.Report {
	return wire.Report{Fate: fate, Run: []wire.Pointer{pointer}, Left: t.bounds[base.Left], Right: t.bounds[base.Right]}
}

// Silent returns the former neighbors inside a range that have lately had a verdict.
func (w *Witness) Silent(r skipplus.Range) (silent []wire.Pointer) {
	for i, _ := w.findObituary(r.From); i < len(w.obituaries) && w.obituaries[i].id <= r.To; i++ {
		if o := w.obituaries[i]; o.fate == wire.Dead && !o.returned && w.self.Now-o.at < recently {
			silent = append(silent, o.pointer)
		}
	}
	return silent
}

// The ids that Near gives from inside a range, and from either side of it.
const (
	nearInside = 64
	nearBeside = 2
)

// Near returns, in order, the ids in and around a range that this gateway has heard of, living or dead.
func (w *Witness) Near(r skipplus.Range) []skipplus.ID {
	ids := w.appendBuried(make([]skipplus.ID, 0, 2*nearInside), r)
	ids = appendAround(ids, r, w.table.Neighbors, func(n **overlay.Neighbor) skipplus.ID { return (*n).ID })
	ids = appendAround(ids, r, w.table.Hints.Entries, func(h *overlay.Hint) skipplus.ID { return h.ID })
	return nearest(ids, r)
}

// Buried is Near for the obituaries alone.
func (w *Witness) Buried(r skipplus.Range) []skipplus.ID { return nearest(w.appendBuried(nil, r), r) }

func (w *Witness) appendBuried(ids []skipplus.ID, r skipplus.Range) []skipplus.ID {
	for _, o := range w.obituaries {
		ids = appendAround(append(ids, o.id), r, o.view, func(p *wire.Pointer) skipplus.ID { return p.ID })
	}
	return ids
}

func nearest(ids []skipplus.ID, r skipplus.Range) []skipplus.ID {
	slices.Sort(ids)
	return appendAround(nil, r, ids, func(id *skipplus.ID) skipplus.ID { return *id })
}

// appendAround appends the distinct ids of a sorted list that lie first in a range, and nearest to it on either side.
func appendAround[T any](ids []skipplus.ID, r skipplus.Range, sorted []T, idOf func(*T) skipplus.ID) []skipplus.ID {
	i, _ := slices.BinarySearchFunc(sorted, r.From, func(item T, id skipplus.ID) int { return cmp.Compare(idOf(&item), id) })
	fresh := func(i int) bool { return i == 0 || idOf(&sorted[i]) != idOf(&sorted[i-1]) }
	for below := 0; i > 0 && below < nearBeside; {
		if i--; fresh(i) {
			below++
		}
	}
	for inside, above := 0, 0; i < len(sorted) && inside < nearInside && above < nearBeside; i++ {
		if !fresh(i) {
			continue
		}
		id := idOf(&sorted[i])
		if ids = append(ids, id); id > r.To {
			above++
		} else if id >= r.From {
			inside++
		}
	}
	return ids
}
