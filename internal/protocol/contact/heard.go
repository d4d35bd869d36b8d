package contact

import (
	"maps"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Any pointer may be a last link, so even garbage is kept and tried for ever. Clients are given only those that have echoed.

// heardSet has the fingerprints of pointers that have echoed, in this run or an earlier one. Junk is no pointer's.
type heardSet map[uint32]bool

func (h heardSet) has(pointer wire.Pointer) bool { return h[base.Fingerprint(pointer)] }

// NoteHeard takes in gateways that have echoed at their addresses.
func (c *Contacts) NoteHeard(pointers ...wire.Pointer) {
	if c.heard == nil {
		c.heard = heardSet{}
	}
	for _, pointer := range pointers {
		c.heard[base.Fingerprint(pointer)] = true
	}
	c.trimHeard()
}

// trimHeard forgets the pointers that are no longer kept, once they are more than those that are.
func (c *Contacts) trimHeard() {
	if len(c.heard) <= 2*(len(c.table.Neighbors)+len(c.candidates.active)+len(c.candidates.lost)) {
		return
	}
	kept := map[uint32]bool{}
	for _, n := range c.table.Neighbors {
		kept[base.Fingerprint(n.Pointer)] = true
	}
	for _, k := range slices.Concat(c.candidates.active, c.candidates.lost) {
		kept[base.Fingerprint(k.Pointer)] = true
	}
	maps.DeleteFunc(c.heard, func(fingerprint uint32, _ bool) bool { return !kept[fingerprint] })
}

// Heard returns those of the remembered peers that have echoed at their addresses.
func (c *Contacts) Heard() []wire.Pointer {
	return slices.DeleteFunc(c.Remembered(), func(peer wire.Pointer) bool { return !c.heard.has(peer) })
}

// LastHeard returns where a neighbor or lost peer last echoed. That is not valid if it never has, or has since run elsewhere.
func (c *Contacts) LastHeard(id skipplus.ID) netip.AddrPort {
	if n := c.table.Neighbors.Find(id); n != nil && c.heard.has(n.Pointer) {
		return n.Address
	}
	for _, k := range slices.Backward(c.candidates.lost) {
		if k.ID == id && !k.elsewhere && c.heard.has(k.Pointer) {
			return k.Address
		}
	}
	return netip.AddrPort{}
}
