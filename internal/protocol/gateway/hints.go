package gateway

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// hint is one entry of one neighbor's view. Hints take most of a gateway's
// memory, so this is 16 bytes with nothing for the collector to follow.
type hint struct {
	id      skipplus.ID
	address addressLine
	// holder is the slot of the neighbor whose view this is.
	holder uint16
	// topBits are enough to rule out nearly every hint without hashing its id.
	topBits uint16
	// shunnedAt is the tick at which it was last suspected, or zero.
	shunnedAt tick
}

// sighting is a pointer on its way to becoming a hint.
type sighting struct {
	wire.Pointer
	bits skipplus.Bits
}

// tick is a coarse time that wraps after nearly two hours. The audit clears old ones long before.
type tick uint16

const tickLength = 100 * time.Millisecond

func tickOf(now Time) tick { return max(tick(now/tickLength), 1) }

func (h *hint) shunned(now tick) bool {
	return h.shunnedAt != 0 && now-h.shunnedAt < tick(shunFor/tickLength)
}

// hintIndex holds the views of all neighbors as one slice sorted by id.
// An id appears once for each neighbor that holds it.
type hintIndex struct {
	entries   []hint
	addresses addressBook
}

func (x *hintIndex) pointer(h hint) wire.Pointer {
	return wire.Pointer{ID: h.id, Address: x.addresses.at(h.address)}
}

// search returns the index of the first entry whose id is not below this one.
//
// It looks at eight entries a step, not one. Their cache misses overlap, so a step takes hardly longer.
func (x *hintIndex) search(id skipplus.ID) int {
	const fanOutBits = 3
	found := 0
	for shift := bits.Len(uint(len(x.entries))) / fanOutBits * fanOutBits; shift >= 0; shift -= fanOutBits {
		step, below := 1<<shift, 0
		rest := x.entries[found:min(len(x.entries), found+step<<fanOutBits-1)]
		for i := step - 1; i < len(rest); i += step {
			below += oneIfBelow(rest[i].id, id)
		}
		found += below * step
	}
	return found
}

// beside returns the index of the nearest entry on one side of an id. It may lie off either end.
func (x *hintIndex) beside(id skipplus.ID, side side) int {
	i := x.search(id)
	if side == left {
		return i - 1
	}
	for i < len(x.entries) && x.entries[i].id == id {
		i++
	}
	return i
}

func (x *hintIndex) has(i int) bool { return i >= 0 && i < len(x.entries) }

// withID returns all entries for one id.
func (x *hintIndex) withID(id skipplus.ID) []hint {
	from := x.search(id)
	to := from
	for to < len(x.entries) && x.entries[to].id == id {
		to++
	}
	return x.entries[from:to]
}

// holds reports whether a neighbor's view has an id.
func (x *hintIndex) holds(holder uint16, id skipplus.ID) bool {
	return slices.ContainsFunc(x.withID(id), func(h hint) bool { return h.holder == holder })
}

// insert merges in more of a neighbor's view, moving each old entry at most once.
func (x *hintIndex) insert(holder uint16, added []sighting) {
	slices.SortFunc(added, func(a, b sighting) int { return cmp.Compare(a.ID, b.ID) })
	size := len(x.entries) + len(added)
	if size > cap(x.entries) {
		x.resize(size)
	}
	wide := slices.ContainsFunc(added, func(s sighting) bool { return !s.Address.Addr().Is4() })
	if x.addresses.room() < len(added) || wide && !x.addresses.wide {
		x.repack(wide)
	}
	all := x.entries[:size]
	for placed, s := range slices.Backward(added) {
		h, i := hint{id: s.ID, holder: holder, topBits: topBits(s.bits)}, x.search(s.ID)
		if x.has(i) && all[i].id == s.ID && x.pointer(all[i]) == s.Pointer {
			h.address, h.shunnedAt = all[i].address, all[i].shunnedAt
		} else {
			h.address = x.addresses.add(s.Address)
		}
		copy(all[i+placed+1:], x.entries[i:])
		all[i+placed], x.entries = h, x.entries[:i]
	}
	x.entries = all
}

// resize makes room for so many entries and a few more. Doubling would waste more than the rest of the gateway uses.
func (x *hintIndex) resize(size int) {
	x.entries = append(make([]hint, 0, size*17/16+64), x.entries...)
}

// repack drops the addresses that no entry uses, and leaves room for as many as there is for entries.
func (x *hintIndex) repack(wide bool) {
	old, used := x.addresses, 0
	for i, h := range x.entries {
		if i == 0 || h.address != x.entries[i-1].address {
			used++
			wide = wide || old.wide && !old.at(h.address).Addr().Is4()
		}
	}
	x.addresses = newAddressBook(used+cap(x.entries)-len(x.entries)+used/8, wide)
	var from, to addressLine
	for i := range x.entries {
		h := &x.entries[i]
		if i == 0 || h.address != from {
			from, to = h.address, x.addresses.add(old.at(h.address))
		}
		h.address = to
	}
}

func compareHints(a, b hint) int { return cmp.Compare(a.id, b.id) }

// remove takes an id out of a neighbor's view, and returns the pointer that it held.
func (x *hintIndex) remove(holder uint16, id skipplus.ID) (wire.Pointer, bool) {
	for i := x.search(id); x.has(i) && x.entries[i].id == id; i++ {
		if x.entries[i].holder == holder {
			pointer := x.pointer(x.entries[i])
			x.entries = slices.Delete(x.entries, i, i+1)
			return pointer, true
		}
	}
	return wire.Pointer{}, false
}

func (x *hintIndex) viewOf(holder uint16) []wire.Pointer {
	pointers := make([]wire.Pointer, 0, 64)
	for i := range x.entries {
		if x.entries[i].holder == holder {
			pointers = append(pointers, x.pointer(x.entries[i]))
		}
	}
	return pointers
}

func (x *hintIndex) removeView(holder uint16) {
	x.entries = slices.DeleteFunc(x.entries, func(h hint) bool { return h.holder == holder })
}

func topBits(bits skipplus.Bits) uint16 { return uint16(bits >> 48) }

// hintBits returns bits that share as many levels with this gateway's as the hint's true bits do.
func (g *Gateway) hintBits(h *hint) skipplus.Bits {
	if h.topBits == topBits(g.bits) {
		return g.bitsOf(h.id)
	}
	return skipplus.Bits(h.topBits) << 48
}

// shun keeps a suspected id out of use for a while.
func (g *Gateway) shun(id skipplus.ID) {
	entries := g.hints.withID(id)
	for i := range entries {
		entries[i].shunnedAt = tickOf(g.now)
	}
}

// fleetSize estimates the number of gateways from the mean degree nearby,
// which grows by about 3.2 with each doubling. It is often off by a factor of two or three.
func (g *Gateway) fleetSize() float64 {
	degree := float64(len(g.hints.entries)) / float64(max(len(g.neighbors), 1))
	return math.Exp2(min((degree+5)/3.2, 20))
}
