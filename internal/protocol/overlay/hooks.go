package overlay

import (
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Removal says why a neighbor left the stable set.
type Removal uint8

// The causes of a removal.
const (
	// Displaced: SKIP+ no longer selects it.
	Displaced Removal = iota
	// Unproved: it was stored without proof, and has never answered.
	Unproved
	// Silent: a verdict.
	Silent
	// Abandoned: it is silent, but this gateway's own link may be why.
	Abandoned
	// Departed: it said goodbye.
	Departed
	// Moved: its id has been proved at another address.
	Moved
	// Misnamed: another id answers at its address.
	Misnamed
	// Yielded: this gateway has given its own id up to a twin.
	Yielded
	// Erased: a fault has emptied the table.
	Erased
)

// Hooks is told of each change, once the table is in order again.
type Hooks interface {
	Added(n *Neighbor)
	Removed(n *Neighbor, why Removal)
	// PresumedDead comes with the neighbor's last view, which the table has dropped.
	PresumedDead(n *Neighbor, lastView []wire.Pointer)
	Reinstated(n *Neighbor)
	// Sighted is called for each pointer that is about to enter a neighbor's view.
	Sighted(pointer wire.Pointer, bits skipplus.Bits)
	// Forgot is called with the copy of a view that has been dropped, for whatever reason.
	Forgot(n *Neighbor, view []wire.Pointer)
	// Unsighted is called for each id that a neighbor has taken out of its view.
	Unsighted(id skipplus.ID)
}
