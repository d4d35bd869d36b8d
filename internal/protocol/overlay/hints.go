package overlay

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Hint is one entry of one neighbor's view. Hints take most of a gateway's
// memory, so this is 16 bytes with nothing for the collector to follow.
type Hint struct {
	ID      skipplus.ID
	address addressLine
	// Holder is the slot of the neighbor whose view this is.
	Holder uint16
	// TopBits are enough to rule out nearly every hint without hashing its id.
	TopBits uint16
	// shunnedAt is the tick at which it was last suspected, or zero.
	shunnedAt Tick
}

// sighting is a pointer on its way to becoming a hint.
type sighting struct {
	wire.Pointer
	bits skipplus.Bits
}

// Tick is a coarse time that wraps after nearly two hours. The audit clears old ones long before.
type Tick uint16

// TickLength is the unit of a tick.
const TickLength = 100 * time.Millisecond

// TickOf returns the tick of a time.
func TickOf(now base.Time) Tick { return max(Tick(now/TickLength), 1) }

// Shunned reports whether the hint is out of use.
func (h *Hint) Shunned(now Tick) bool {
	return h.shunnedAt != 0 && now-h.shunnedAt < Tick(base.ShunFor/TickLength)
}

// Hints holds the views of all neighbors as one slice sorted by id.
// An id appears once for each neighbor that holds it.
type Hints struct {
	Entries   []Hint
	addresses addressBook
	// edits counts the changes.
	edits uint64
}

// Pointer returns a hint with its address.
func (x *Hints) Pointer(h Hint) wire.Pointer {
	return wire.Pointer{ID: h.ID, Address: x.addresses.at(h.address)}
}

// Search returns the index of the first entry whose id is not below this one.
//
// It looks at eight entries a step, not one. Their cache misses overlap, so a step takes hardly longer.
func (x *Hints) Search(id skipplus.ID) int {
	const fanOutBits = 3
	found := 0
	for shift := bits.Len(uint(len(x.Entries))) / fanOutBits * fanOutBits; shift >= 0; shift -= fanOutBits {
		step, below := 1<<shift, 0
		rest := x.Entries[found:min(len(x.Entries), found+step<<fanOutBits-1)]
		for i := step - 1; i < len(rest); i += step {
			below += oneIfBelow(rest[i].ID, id)
		}
		found += below * step
	}
	return found
}

// Beside returns the index of the nearest entry on one side of an id. It may lie off either end.
func (x *Hints) Beside(id skipplus.ID, side base.Side) int {
	i := x.Search(id)
	if side == base.Left {
		return i - 1
	}
	for i < len(x.Entries) && x.Entries[i].ID == id {
		i++
	}
	return i
}

// Has reports whether an index lies inside the entries.
func (x *Hints) Has(i int) bool { return i >= 0 && i < len(x.Entries) }

// WithID returns all entries for one id.
func (x *Hints) WithID(id skipplus.ID) []Hint {
	from := x.Search(id)
	to := from
	for to < len(x.Entries) && x.Entries[to].ID == id {
		to++
	}
	return x.Entries[from:to]
}

// Holds reports whether a neighbor's view has an id.
func (x *Hints) Holds(holder uint16, id skipplus.ID) bool {
	return slices.ContainsFunc(x.WithID(id), func(h Hint) bool { return h.Holder == holder })
}

// insert merges in more of a neighbor's view, moving each old entry at most once.
func (x *Hints) insert(holder uint16, added []sighting) {
	slices.SortFunc(added, func(a, b sighting) int { return cmp.Compare(a.ID, b.ID) })
	size := len(x.Entries) + len(added)
	if size > cap(x.Entries) {
		x.resize(size)
	}
	wide := slices.ContainsFunc(added, func(s sighting) bool { return !s.Address.Addr().Is4() })
	if x.addresses.room() < len(added) || wide && !x.addresses.wide {
		x.repack(wide)
	}
	all := x.Entries[:size]
	for placed, s := range slices.Backward(added) {
		h, i := Hint{ID: s.ID, Holder: holder, TopBits: TopBits(s.bits)}, x.Search(s.ID)
		if x.Has(i) && all[i].ID == s.ID && x.Pointer(all[i]) == s.Pointer {
			h.address, h.shunnedAt = all[i].address, all[i].shunnedAt
		} else {
			h.address = x.addresses.add(s.Address)
		}
		copy(all[i+placed+1:], x.Entries[i:])
		all[i+placed], x.Entries = h, x.Entries[:i]
	}
	x.Entries, x.edits = all, x.edits+uint64(len(added))
}

// resize makes room for so many entries and a few more. Doubling would waste more than the rest of the gateway uses.
func (x *Hints) resize(size int) {
	x.Entries = append(make([]Hint, 0, size*17/16+64), x.Entries...)
}

// repack drops the addresses that no entry uses, and leaves room for as many as there is for entries.
func (x *Hints) repack(wide bool) {
	old, used := x.addresses, 0
	for i, h := range x.Entries {
		if i == 0 || h.address != x.Entries[i-1].address {
			used++
			wide = wide || old.wide && !old.at(h.address).Addr().Is4()
		}
	}
	x.addresses = newAddressBook(used+cap(x.Entries)-len(x.Entries)+used/8, wide)
	var from, to addressLine
	for i := range x.Entries {
		h := &x.Entries[i]
		if i == 0 || h.address != from {
			from, to = h.address, x.addresses.add(old.at(h.address))
		}
		h.address = to
	}
}

func compareHints(a, b Hint) int { return cmp.Compare(a.ID, b.ID) }

// remove takes an id out of a neighbor's view, and returns the pointer that it held.
func (x *Hints) remove(holder uint16, id skipplus.ID) (wire.Pointer, bool) {
	for i := x.Search(id); x.Has(i) && x.Entries[i].ID == id; i++ {
		if x.Entries[i].Holder == holder {
			pointer := x.Pointer(x.Entries[i])
			x.Entries, x.edits = slices.Delete(x.Entries, i, i+1), x.edits+1
			return pointer, true
		}
	}
	return wire.Pointer{}, false
}

func (x *Hints) viewOf(holder uint16) []wire.Pointer {
	pointers := make([]wire.Pointer, 0, 64)
	for i := range x.Entries {
		if x.Entries[i].Holder == holder {
			pointers = append(pointers, x.Pointer(x.Entries[i]))
		}
	}
	return pointers
}

func (x *Hints) removeView(holder uint16) {
	x.Entries = slices.DeleteFunc(x.Entries, func(h Hint) bool { return h.Holder == holder })
	x.edits++
}

// Edition changes whenever a neighbor or a hint comes or goes, and at each audit.
func (t *Table) Edition() uint64 { return t.self.Counters.NeighborChanges + t.Hints.edits }

// TopBits returns the part of a gateway's bits that its hints keep.
func TopBits(bits skipplus.Bits) uint16 { return uint16(bits >> 48) }

// Shun keeps a suspected id out of use for a while.
func (t *Table) Shun(id skipplus.ID) {
	entries := t.Hints.WithID(id)
	for i := range entries {
		entries[i].shunnedAt = TickOf(t.self.Now)
	}
}

// FleetSize estimates the number of gateways from the mean degree nearby,
// which grows by about 3.2 with each doubling. It is often off by a factor of two or three.
func (t *Table) FleetSize() float64 {
	degree := float64(len(t.Hints.Entries)) / float64(max(len(t.Neighbors), 1))
	return math.Exp(math.Ln2 * min((degree+5)/3.2, 20)) // Exp2 takes four times as long
}

// ShunPointer keeps one address of an id out of use for a while. A damaged copy of a view
// loses it altogether, since on a bad link that copy may go on naming the dead for long.
func (t *Table) ShunPointer(pointer wire.Pointer) {
	for _, n := range t.Neighbors {
		if n.edge == damaged {
			t.dropHint(n, pointer.ID)
		}
	}
	entries := t.Hints.WithID(pointer.ID)
	for i := range entries {
		if t.Hints.Pointer(entries[i]) == pointer {
			entries[i].shunnedAt = TickOf(t.self.Now)
		}
	}
}

// IsShunned reports whether a pointer is out of use as a hint.
func (t *Table) IsShunned(pointer wire.Pointer) bool {
	now := TickOf(t.self.Now)
	return slices.ContainsFunc(t.Hints.WithID(pointer.ID), func(h Hint) bool { return h.Shunned(now) && t.Hints.Pointer(h) == pointer })
}
