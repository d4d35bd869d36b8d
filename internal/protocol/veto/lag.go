package veto

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Lag gets anybody missed, and leaves any view unfinished. If that passed for a block, the vetoes would make more lag.

// lateBy is a lag that alone may have a try repeated.
const lateBy = 100 * time.Millisecond

// lag is how long word may wait for the processors of this gateway and some neighbors, of which any may be nil.
func (v *Vetoes) lag(neighbors ...*overlay.Neighbor) base.Time {
	lag := v.Self.Lag
	for _, n := range neighbors {
		if n != nil {
			lag += n.Shortage().Lag
		}
	}
	return lag
}

// late reports whether lag explains a missed try among them.
func (v *Vetoes) late(neighbors ...*overlay.Neighbor) bool { return v.lag(neighbors...) >= lateBy }

// promptAccusers counts the gateways that miss an id, and have told of no lag.
func (v *Vetoes) promptAccusers(id skipplus.ID) (count int) {
	for _, c := range v.complaints {
		if by := v.Table.Neighbors.Find(c.by.ID); c.id == id && by != nil && by.Shortage().Lag == 0 {
			count++
		}
	}
	return count
}
