package exchange

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// While both ends of an edge keep changing, each echo carries a change of view that asks for another. Echoes go first,
// so in a large fleet that is being built they would take two fifths of the budget from the challenges.
// One probe confirms all the changes before it, since its digest covers the whole view.

const (
	// With over manyCandidates, a table is sure to change again.
	manyCandidates = 8
	// With over manyNeighbors and manyHints, other views mostly say what a lost change would have.
	manyNeighbors, manyHints = 12, 256
	// confirmWithin is how long such a change may go unconfirmed.
	confirmWithin = time.Second
)

// confirmsNow reports whether a change of view asks for an echo. If it needs one and does not, the neighbor is probed soon.
func (e *Exchange) confirmsNow(n *overlay.Neighbor) bool {
	if !e.mustConfirm(n) {
		return false
	}
	if !e.churning() {
		return true
	}
	n.ProbeBy(e.self.Now + confirmWithin)
	return false
}

// churning reports whether a large table is sure to change again. Not so among suspects, where denials rest on the speed of repair.
func (e *Exchange) churning() bool {
	large := len(e.table.Neighbors) > manyNeighbors && len(e.table.Hints.Entries) > manyHints
	return large && e.contacts.Len() > manyCandidates && !e.detector.Doubting()
}
