package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

const (
	// All within wallNear hops of a bridge are told. From there up to wallReach, only those who have lost a neighbor pass the word on.
	wallNear, wallReach = 3, 8
)

// Wall is how release 0.5.0 says that a district is blocked but for a few bridges. It names nobody, and so holds up all denials nearby.
// A bridge of this release gives it only beside that one. It goes when 0.5.0 is no longer spoken to, and so does all that asks BesideOlder.
type Wall struct {
	parts
	// The word last came at heardAt, from so many hops off a bridge. It has stood since began, and was last passed on at toldAt.
	heardAt       [wallReach + 1]base.Time
	began, toldAt base.Time
	// lostAt is when a neighbor was last presumed dead.
	lostAt base.Time
}

func newWall(shared parts) Wall {
	w := Wall{parts: shared, began: base.LongAgo, toldAt: base.LongAgo, lostAt: base.LongAgo}
	for hops := range w.heardAt {
		w.heardAt[hops] = base.LongAgo
	}
	return w
}

// Raise gives the word, as a bridge.
func (w *Wall) Raise() { w.hear(0) }

// hear takes in the word, and passes it on if that is due.
func (w *Wall) hear(hops uint8) {
	now, told := w.self.Now, w.word()
	if hops > wallReach || w.nearer(hops, safety.WallEchoes) {
		return // its own word, come back, must not make it last longer
	}
	if !w.nearer(wallReach+1, safety.WallLasts+safety.WallBefore) {
		w.began = now
	}
	w.heardAt[hops] = now
	if word := w.word(); word > 0 && (told == 0 || word < told || (now-w.toldAt).Abs() >= safety.WallEvery) {
		w.toldAt = now
		w.tell(now, func(n *overlay.Neighbor) bool { return !n.Doubted() })
	}
}

func (w *Wall) within(hops int, period base.Time) bool {
	return w.heardAt[hops] <= w.self.Now && w.self.Now < w.heardAt[hops]+period
}

// word returns how many hops a neighbor lies from a bridge, or zero if it is not told.
func (w *Wall) word() uint8 {
	w.audit() // junk must not come due, and be passed on
	for hops := range wallReach {
		if w.within(hops, safety.WallEvery/2) && (hops < wallNear || w.Explains(w.lostAt)) {
			return uint8(hops) + 1
		}
	}
	return 0
}

// nearer reports whether the word has come within a period by fewer than so many hops.
func (w *Wall) nearer(than uint8, period base.Time) bool {
	for hops := range int(than) {
		if w.within(hops, period) {
			return true
		}
	}
	return false
}

// Stands reports whether there is a wall within reach of the word.
func (w *Wall) Stands() bool { return w.nearer(wallReach+1, safety.WallLasts) }

// Explains reports whether a gateway that was lost at a time may only be behind the wall.
func (w *Wall) Explains(lostAt base.Time) bool {
	return w.Stands() && lostAt > w.began-safety.WallBefore
}

func (w *Wall) audit() {
	if w.lostAt > w.self.Now {
		w.lostAt = base.LongAgo
	}
	for hops, at := range w.heardAt {
		if at > w.self.Now {
			w.heardAt[hops] = base.LongAgo // junk, which would hold up every denial nearby
		}
	}
}
