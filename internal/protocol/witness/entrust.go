package witness

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A storm that moves on kills witnesses too. So an obituary is entrusted to its subject's best living kin, who would
// now be its neighbors and at whom the queries for it end. They are each other's neighbors, so each replaces those that die.

const (
	// wantedKeepers is how many of the best kin should hold an obituary. It is lost only if they all die within a verdict's time.
	wantedKeepers = 3
	// entrustAfter lets the repair that follows a verdict bring the new kin into sight. It is tried entrustTries times, so far apart.
	entrustAfter = time.Second
	entrustTries = 3
	maxKeepers   = 8
)

// entrusting says when the obituaries are next looked through, and how often yet.
type entrusting struct {
	dueAt base.Time
	left  uint8
}

// entrustSoon follows a verdict, an adoption or a join.
func (w *Witness) entrustSoon() {
	if e := &w.entrusting; e.left == 0 {
		e.dueAt = w.self.Now + entrustAfter
	}
	w.entrusting.left = entrustTries
	w.self.RepairBy(w.entrusting.dueAt)
}

// Entrust sends each obituary to those of its subject's best kin who lack it, if that is due.
func (w *Witness) Entrust() {
	e := &w.entrusting
	if e.left > 0 && (e.dueAt <= w.self.Now || e.dueAt > w.self.Now+entrustAfter) {
		e.dueAt, e.left = w.self.Now+entrustAfter, min(e.left, entrustTries)-1
		for _, o := range w.obituaries {
			if o.fate.Gone() && !o.returned && o.ripeIn(w.self.Now) <= 0 && o.bounds != [2]wire.Bound{} {
				w.entrust(o)
			}
		}
	}
	if e.left > 0 {
		w.self.RepairBy(e.dueAt)
	}
}

func (w *Witness) entrust(o *obituary) {
	kin, among := w.bestKin(o)
	if !among && slices.ContainsFunc(kin, func(p wire.Pointer) bool { return o.keptBy(p) || o.keepers == nil && slices.Contains(o.view, p) }) {
		return // that one sees to the rest
	}
	kin = slices.DeleteFunc(kin, o.keptBy)
	if len(kin) == 0 || w.pacer.Waiting(pacer.Notices) > w.pacer.Room() {
		return
	}
	o.addKeepers(kin...)
	m := wire.Obituary{
		Pointer: o.pointer, Boot: o.boot, Fate: o.fate, Bounds: o.bounds, Age: uint16(max(w.self.Now-o.at, 0)/time.Second + 1),
		Keepers: o.keepers, View: wire.Fitting(o.view, session.MaxMessageBytes*2/3),
	}
	for _, keeper := range kin {
		w.pacer.Post(pacer.Notices, keeper.Address, &m)
	}
}

func (w *Witness) bestKin(o *obituary) (kin []wire.Pointer, among bool) {
	k := known.In(w.self, w.table)
	return k.BestKin(k.Subject(o.id), wantedKeepers)
}

func (o *obituary) keptBy(p wire.Pointer) bool { return slices.Contains(o.keepers, p) }

// started notes a neighbor's new run. It may be better kin than the keepers, and has lost what it kept.
func (w *Witness) started(n *overlay.Neighbor) {
	for _, o := range w.obituaries {
		o.keepers = slices.DeleteFunc(o.keepers, func(p wire.Pointer) bool { return p.ID == n.ID })
	}
	if len(w.obituaries) > 0 {
		w.entrustSoon()
		w.entrusting.dueAt = w.self.Now // queries will end at it as soon as it is in a view
	}
}

// superseded reports whether others have taken this gateway's place, so that no joiner would find the obituary here.
// Were they to die, it would come to light with claims that nobody has amended.
func (w *Witness) superseded(o *obituary) bool {
	if w.entrusting.left > 0 || w.table.Rule().Wants(o.id, w.self.BitsOf(o.id)) {
		return false
	}
	_, among := w.bestKin(o)
	return !among
}

// addKeepers makes room by forgetting the earliest, which are likeliest to have died.
func (o *obituary) addKeepers(pointers ...wire.Pointer) {
	for _, p := range pointers {
		if !o.keptBy(p) {
			o.keepers = append(slices.Delete(o.keepers, 0, max(len(o.keepers)-maxKeepers+1, 0)), p)
		}
	}
}

// OnObituary adopts one that is entrusted to this gateway, unless there is a sign that its subject lives.
func (w *Witness) OnObituary(from *session.Sender, m *wire.Obituary) {
	id := m.Pointer.ID
	if id == w.self.ID || w.table.Neighbors.Find(id) != nil {
		return
	}
	i, found := w.findObituary(id)
	if !found {
		if !m.Fate.Gone() {
			return
		}
		i = w.insert(&obituary{
			will: will{id: id, bounds: m.Bounds, boot: m.Boot}, pointer: m.Pointer, fate: m.Fate, adopted: true,
			view: slices.Clone(m.View[:min(len(m.View), maxViewKept)]), at: w.self.Now - base.Time(m.Age)*time.Second,
		})
		w.entrustSoon()
	}
	o := w.obituaries[i]
	o.addKeepers(m.Keepers...)
	o.addKeepers(from.Pointer)
	for side, bound := range m.Bounds {
		if o.bounds[side].Kind == wire.BoundNone && o.boot == m.Boot {
			o.bounds[side] = bound // this gateway missed that claim
		}
	}
}
