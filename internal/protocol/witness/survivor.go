package witness

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A neighbor whose echo takes slowEcho longer than twice the usual may not reach its flanks within their hold-down.
	slowEcho = 200 * time.Millisecond
	// Word of it is sent survivorWords times, survivorGap apart, since the way there is being repaired meanwhile.
	survivorWords = 5
	survivorGap   = time.Second
	maxSurvivors  = 16
)

// survivor is a slow neighbor that may be stranded among the dead.
type survivor struct {
	pointer wire.Pointer
	left    uint8
	dueAt   base.Time
}

// watchOverSurvivors speaks up for the slow neighbors that the dead one linked this gateway to.
// Of those who hold a survivor, the nearest living one has lost such a link.
func (w *Witness) watchOverSurvivors(dead *overlay.Neighbor, lastView []wire.Pointer) {
	for n := range w.table.Neighbors.Outward(dead.ID, base.SideOf(w.self.ID, dead.ID)) {
		if n.EchoTakes() < 2*w.pacer.RoundTrip()+slowEcho || !slices.Contains(lastView, n.Pointer) {
			continue
		}
		w.survivors = slices.DeleteFunc(w.survivors, func(s survivor) bool { return s.pointer == n.Pointer })
		if len(w.survivors) < maxSurvivors {
			w.survivors = append(w.survivors, survivor{n.Pointer, survivorWords, w.self.Now})
			w.self.RepairSoon()
		}
	}
}

// SpeakForSurvivors sends word of each that is due toward its place on the line.
func (w *Witness) SpeakForSurvivors() {
	for i := range w.survivors {
		s := &w.survivors[i]
		if s.dueAt <= w.self.Now || s.dueAt > w.self.Now+survivorGap {
			s.left, s.dueAt = min(s.left, survivorWords)-1, w.self.Now+survivorGap
			if n := w.table.Neighbors.At(s.pointer); n != nil && !n.PresumedDead() {
				w.OnSurvivor(&wire.Survivor{Pointer: s.pointer})
			}
		}
		w.self.RepairBy(s.dueAt)
	}
	w.survivors = slices.DeleteFunc(w.survivors, func(s survivor) bool { return s.left == 0 })
}

// OnSurvivor passes the word on to the living neighbor nearest to the survivor on this side. With none, this gateway is its flank.
func (w *Witness) OnSurvivor(m *wire.Survivor) {
	for n := range w.table.Neighbors.Outward(m.Pointer.ID, base.SideOf(m.Pointer.ID, w.self.ID)) {
		if !skipplus.Between(w.self.ID, n.ID, m.Pointer.ID) {
			break
		}
		if !n.Suspect(w.self.Now) {
			w.pacer.Post(pacer.Chores, n.Address, m)
			return
		}
	}
	if m.Pointer.ID != w.self.ID {
		w.contacts.Introduce([]wire.Pointer{m.Pointer})
	}
}
