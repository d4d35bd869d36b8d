package contact

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Introduce adds pointers to be proved before use, and kept until then.
func (c *Contacts) Introduce(pointers []wire.Pointer) {
	for _, pointer := range pointers {
		c.candidates.add(pointer, held)
	}
}

// Recall adds the peers of an earlier run. Each is tried from here, so that the dead among them are not handed around.
func (c *Contacts) Recall(pointers []wire.Pointer) {
	for _, pointer := range pointers[:min(len(pointers), MaxRecalled)] {
		if k := c.candidates.add(pointer, held); k != nil {
			k.on(unvouched)
		}
	}
	for _, pointer := range pointers[min(len(pointers), MaxRecalled):] {
		c.candidates.owe(pointer, recallKnocks)
	}
}

// OnRefer takes in referrals.
func (c *Contacts) OnRefer(m *wire.Refer) { c.hearOf(m.Pointers, hearsay) }

// Inherit takes in the last view of a neighbor that is presumed dead. It may name the only gateways known beyond it.
func (c *Contacts) Inherit(lastView []wire.Pointer) {
	c.hearOf(lastView, rumor)
	c.reconsider()
}

// hearOf takes in pointers that nobody relies on this gateway to keep.
func (c *Contacts) hearOf(pointers []wire.Pointer, owed duty) {
	for _, pointer := range pointers {
		if c.isNews(pointer, c.self.BitsOf(pointer.ID)) && !c.table.IsShunned(pointer) {
			c.candidates.add(pointer, owed)
		}
	}
}

// isNews reports whether a pointer, if true, would change the stable set or reveal a twin.
func (c *Contacts) isNews(pointer wire.Pointer, bits skipplus.Bits) bool {
	if pointer.ID == c.self.ID {
		return pointer.Address != c.port.Address()
	}
	return c.table.Rule().Wants(pointer.ID, bits) && c.table.Neighbors.At(pointer) == nil
}

// StableSetChanged asks for a new selection among the candidates.
func (c *Contacts) StableSetChanged() { c.candidates.changed = true }

// KeepLink sees to it that the link to a removed neighbor is not lost.
func (c *Contacts) KeepLink(n *overlay.Neighbor, why overlay.Removal) {
	c.candidates.changed = true
	switch why {
	case overlay.Displaced:
		// It is told, along with who took its place.
		k := c.candidates.insert(n.Pointer, held)
		k.echo, k.owed, k.alive = n.Echo, n.Mutual() || n.Echo != 0, n.Confirmed() && !n.Doubted()
	case overlay.Unproved:
		c.candidates.insert(n.Pointer, held).challenge = n.Challenge()
		c.reconsider()
	case overlay.Yielded:
		c.candidates.insert(n.Pointer, held)
	case overlay.Silent, overlay.Abandoned, overlay.Departed, overlay.Moved:
		// Whoever has the address now may be known to nobody else.
		lost := c.candidates.lose(n.Pointer)
		lost.shortLived = c.diedJoining(n)
		lost.noteSilence(n, why)
	case overlay.Misnamed, overlay.Erased:
	}
}

// Sighted has the hints scanned if a pointer that enters a view is news.
func (c *Contacts) Sighted(pointer wire.Pointer, bits skipplus.Bits) {
	if c.rescanAt != c.self.Now && c.isNews(pointer, bits) {
		c.rescanAt = c.self.Now
	}
}

// Unsighted follows an id that has left a view.
func (c *Contacts) Unsighted(id skipplus.ID) {
	if len(c.table.Hints.WithID(id)) == 0 {
		c.Discredit(id)
	}
	if c.blocked {
		c.rescanBy(c.self.Now + overlay.TickLength)
	}
}

// Distrust shuns a pointer that has failed to answer, and looks for another in its place.
func (c *Contacts) Distrust(pointer wire.Pointer) {
	c.detector.Disprove(pointer)
	c.rescanAt = c.self.Now
}

// Discredit makes a rumor of the hearsay about a suspect, so that it holds nothing up. Its challenge goes on.
func (c *Contacts) Discredit(id skipplus.ID) {
	for k := range c.candidates.outward(id, base.Right) {
		if k.ID != id {
			break
		}
		if k.duty == hearsay && (k.overdue() || c.detector.Alarm.InStorm()) {
			k.duty = rumor
			c.reconsider()
		}
	}
}
