// Package overlay holds a gateway's neighbors and their views, and applies the
// SKIP+ rule to them. It sends nothing.
package overlay

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Table is the stable set and the copies of its members' views. Other packages only read its exported fields.
type Table struct {
	self  *base.Self
	hooks Hooks
	lists *Workspace

	Neighbors Neighbors
	Hints     Hints
	// view is the stable set as last published, or nil if that has changed.
	view *view
}

// New returns an empty table.
func New(self *base.Self, hooks Hooks) Table { return Table{self: self, hooks: hooks, view: &view{}} }

// Use gives the table its scratch memory, without which it cannot be used.
func (t *Table) Use(work *Workspace) { t.lists = work }

// Adjacent returns the nearest neighbor on one side, or nil.
func (t *Table) Adjacent(side base.Side) *Neighbor {
	for n := range t.Neighbors.Outward(t.self.ID, side) {
		return n
	}
	return nil
}

// Add puts a wanted pointer into the stable set. Those that it displaces are removed.
func (t *Table) Add(pointer wire.Pointer, bits skipplus.Bits) *Neighbor {
	n := &Neighbor{Pointer: pointer, Bits: bits, Slot: t.freeSlot(), TellAt: t.self.Now}
	n.Watch = Watch{AddedAt: t.self.Now, ProbeAt: t.self.Now, FloodedAt: base.LongAgo}
	i, _ := t.Neighbors.Search(pointer.ID)
	t.Neighbors = slices.Insert(t.Neighbors, i, n)
	t.neighborsChanged(base.EventNeighborAdded, n)
	t.hooks.Added(n)
	t.displace(base.SideOf(t.self.ID, pointer.ID))
	return n
}

// displace removes the neighbors that SKIP+ no longer selects.
func (t *Table) displace(side base.Side) {
	walk := skipplus.NewWalk(t.self.Bits)
	var displaced []*Neighbor
	for n := range t.Neighbors.Outward(t.self.ID, side) {
		if !n.selectedBy(&walk) {
			displaced = append(displaced, n)
		}
	}
	for _, n := range displaced {
		t.Remove(n, Displaced)
	}
}

// Remove takes a neighbor out of the stable set. If it is gone, others are looked for to fill in.
func (t *Table) Remove(n *Neighbor, why Removal) {
	if why == Silent || why == Departed || why == Misnamed {
		t.PresumeDead(n)
	}
	t.Neighbors = slices.DeleteFunc(t.Neighbors, func(other *Neighbor) bool { return other == n })
	t.ForgetView(n)
	t.neighborsChanged(base.EventNeighborRemoved, n)
	t.hooks.Removed(n, why)
}

func (t *Table) neighborsChanged(kind base.EventKind, n *Neighbor) {
	t.self.Counters.NeighborChanges++
	if !n.PresumedDead {
		t.view = nil
	}
	t.self.RepairSoon()
	t.self.Notice(base.Event{Kind: kind, Peer: n.Pointer})
}

// freeSlot returns the lowest slot not in use, so that slots can index a short slice.
func (t *Table) freeSlot() uint16 {
	used := make([]bool, len(t.Neighbors)+1)
	for _, n := range t.Neighbors {
		if int(n.Slot) < len(used) {
			used[n.Slot] = true
		}
	}
	return uint16(slices.Index(used, false))
}

// Reselect applies the SKIP+ rule to the stable set again.
func (t *Table) Reselect() {
	for _, side := range base.BothSides {
		t.displace(side)
	}
}

// Erase drops every neighbor and hint.
func (t *Table) Erase() {
	for _, n := range slices.Clone(t.Neighbors) {
		t.Remove(n, Erased)
	}
	t.Hints.Entries = nil
}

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
	// Unsighted is called for each id that a neighbor has taken out of its view.
	Unsighted(id skipplus.ID)
}

// Workspace is the scratch memory that a table needs only during a call.
type Workspace struct {
	// change lends its lists to the Sync being sent, and sightings are those of the Sync being applied.
	change    wire.Sync
	sightings []sighting
	referrals [maxReferrals]wire.Pointer
}

// PresumeDead starts to fill a suspect's place, so that its verdict is the last step of the repair and not the first.
// It stays a neighbor meanwhile, and keeps its claims. Being wrong costs a few changes of neighbor and one view.
func (t *Table) PresumeDead(n *Neighbor) {
	if n.PresumedDead {
		return
	}
	legacy := t.Hints.viewOf(n.Slot)
	n.PresumedDead, t.view = true, nil
	t.ForgetView(n)
	t.Shun(n.ID)
	t.hooks.PresumedDead(n, legacy)
}

// Reinstate gives a neighbor that has answered after all its place back.
func (t *Table) Reinstate(n *Neighbor) {
	if n.PresumedDead {
		n.PresumedDead, t.view = false, nil
		t.hooks.Reinstated(n)
		t.displace(base.SideOf(t.self.ID, n.ID))
	}
}
