// Package witness lets a gateway speak for its dead neighbors.
//
// A gateway's upper neighbors lie far from it on the line, so some outlive any storm. Each
// keeps its last claims and view as an obituary. Between them they answer for a dead
// district long before its flanks could, and with the work spread over the whole fleet.
package witness

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	obituaryLife = claims.ObituaryLife
	// returnedLife keeps the claims of a gateway that is back until it has asked for them.
	returnedLife = 10 * time.Second
	// A gateway that is heard again within longestFlap of its verdict was not cut off for long enough to hide a join.
	longestFlap = 6 * time.Second
	// recently is how long the dead are listed as silent.
	recently = time.Minute

	// A link far slower than the rest can be so full in a storm that no echo gets through. Such a neighbor's place
	// is filled at the verdict, but it is denied only after graceEchoes more, in which any datagram from it counts.
	graceEchoes = 12
	maxGrace    = 15 * time.Second
	// A busy gateway answers last those that it does not hold, so their verdicts get unheldGrace.
	unheldGrace = 2 * base.MinSilence

	maxObituaries = 96
	maxViewKept   = 96
)

// Witness holds the claims of the living neighbors, and the obituaries of the dead.
type Witness struct {
	self     *base.Self
	pacer    *pacer.Pacer
	table    *overlay.Table
	contacts *contact.Contacts

	// wills and obituaries are sorted by id.
	wills      []will
	obituaries []*obituary
	survivors  []survivor
	entrusting entrusting
}

// obituary is what is left of a neighbor that is presumed dead, has had its verdict, or has said goodbye.
type obituary struct {
	will
	pointer wire.Pointer
	fate    wire.Fate
	// view is its last: the other witnesses, and the way on among the dead.
	view []wire.Pointer
	at   base.Time
	// returned: it has been heard from since, so it may not be denied.
	returned bool
	// grace is how long after the verdict it is still only a suspect.
	grace base.Time
	// unheld: it did not hold this gateway, so during the grace those that it did hold must speak for it.
	unheld bool
	// adopted: it was entrusted to this gateway. keepers are the best kin that are known to hold it.
	adopted bool
	keepers []wire.Pointer
}

// ripeIn is how long it is until the verdict may be used.
func (o *obituary) ripeIn(now base.Time) base.Time { return o.at + min(o.grace, maxGrace) - now }

// New returns a witness to nothing.
func New(self *base.Self, link *pacer.Pacer, table *overlay.Table, contacts *contact.Contacts) Witness {
	return Witness{self: self, pacer: link, table: table, contacts: contacts}
}

func (w *Witness) findObituary(id skipplus.ID) (int, bool) {
	return slices.BinarySearchFunc(w.obituaries, id, func(o *obituary, id skipplus.ID) int { return cmp.Compare(o.id, id) })
}

// PresumedDead starts an obituary, which denies nobody until the verdict.
func (w *Witness) PresumedDead(n *overlay.Neighbor, lastView []wire.Pointer) {
	w.watchOverSurvivors(n, lastView)
	o := &obituary{
		will: w.willOf(n), pointer: n.Pointer, fate: wire.Suspected,
		view: slices.Clone(lastView[:min(len(lastView), maxViewKept)]), at: w.self.Now,
	}
	o.boot = n.Boot
	if !w.self.Joined && n == w.table.Adjacent(base.SideOf(w.self.ID, n.ID)) {
		w.tellFellows(o, w.self.ID) // it may have died before it could tell them
	}
	w.insert(o)
}

// insert puts an obituary in its place, which it returns. With no room, the oldest goes.
func (w *Witness) insert(o *obituary) int {
	w.drop(o.id)
	if len(w.obituaries) >= maxObituaries {
		w.drop(slices.MinFunc(w.obituaries, func(a, b *obituary) int { return cmp.Compare(a.at, b.at) }).id)
	}
	i, _ := w.findObituary(o.id)
	w.obituaries = slices.Insert(w.obituaries, i, o)
	return i
}

// Reinstated drops the obituary of a neighbor that has answered after all.
func (w *Witness) Reinstated(n *overlay.Neighbor) { w.drop(n.ID) }

func (w *Witness) drop(id skipplus.ID) {
	if i, found := w.findObituary(id); found {
		w.obituaries = slices.Delete(w.obituaries, i, i+1)
	}
}

// Removed completes the obituary of a neighbor that has left the stable set for good, and reports whether it did.
func (w *Witness) Removed(n *overlay.Neighbor, why overlay.Removal) (gone bool) {
	last := w.willOf(n)
	if i, found := w.findWill(n.ID); found {
		w.wills = slices.Delete(w.wills, i, i+1)
	}
	i, found := w.findObituary(n.ID)
	if !found || w.obituaries[i].fate != wire.Suspected {
		return false
	}
	o := w.obituaries[i]
	switch {
	case why == overlay.Silent:
		if o.fate = wire.Dead; n.EchoTakes() > 2*(w.pacer.RoundTrip()+slowEcho) {
			o.grace = graceEchoes * n.EchoTakes()
		}
		if o.unheld = !n.Welcome(); o.unheld {
			o.grace = max(o.grace, unheldGrace)
		}
	case why == overlay.Departed && n.Confirmed: // a goodbye that waited out a stall may be older than a return
		o.fate = wire.Departed
	default:
		w.drop(n.ID)
		return false
	}
	o.bounds, o.at = last.lastClaims(o.view), w.self.Now
	w.entrustSoon()
	return true
}

// Audit drops what has expired or belongs to no neighbor, and restores the order.
func (w *Witness) Audit() {
	w.wills = slices.DeleteFunc(w.wills, func(t will) bool { return w.table.Neighbors.Find(t.id) == nil })
	slices.SortFunc(w.wills, func(a, b will) int { return cmp.Compare(a.id, b.id) })
	w.wills = slices.CompactFunc(w.wills, func(a, b will) bool { return a.id == b.id })
	w.obituaries = slices.DeleteFunc(w.obituaries, func(o *obituary) bool {
		age, n := w.self.Now-o.at, w.table.Neighbors.Find(o.id)
		if o.fate == wire.Suspected {
			return n == nil || !n.PresumedDead()
		}
		// A keeper need not be its subject's neighbor, but would see it in the view of one.
		seen := o.returned || n != nil || o.adopted && len(w.table.Hints.WithID(o.id)) > 0
		return age < 0 || age > obituaryLife || seen && age > returnedLife || o.id != o.pointer.ID || !o.fate.Gone() || !o.returned && w.superseded(o)
	})
	slices.SortFunc(w.obituaries, func(a, b *obituary) int { return cmp.Compare(a.id, b.id) })
}

// Scramble sets all state to junk.
func (w *Witness) Scramble(s base.Scrambler) {
	junk := func() will {
		return will{id: s.Pointer().ID, bounds: [2]wire.Bound{s.Bound(), s.Bound()}, boot: s.Uint64(), former: [2]wire.Bound{s.Bound(), s.Bound()}}
	}
	for i := range w.wills {
		id := w.wills[i].id
		w.wills[i] = junk()
		w.wills[i].id = id
	}
	w.wills = append(w.wills, junk())
	for range 1 + s.IntN(3) {
		o := &obituary{will: junk(), pointer: s.Pointer(), fate: wire.Fate(s.IntN(5)), view: []wire.Pointer{s.Pointer()}, at: s.Time(), returned: s.Flag(), grace: s.Time(), unheld: s.Flag(), adopted: s.Flag(), keepers: []wire.Pointer{s.Pointer()}}
		if s.Flag() {
			o.id = o.pointer.ID
		}
		w.obituaries = append(w.obituaries[:min(len(w.obituaries), maxObituaries-1)], o)
	}
	w.entrusting = entrusting{s.Time(), uint8(s.Uint32())}
	w.survivors = []survivor{{pointer: s.Pointer(), left: uint8(s.Uint32()), dueAt: s.Time()}}
}
