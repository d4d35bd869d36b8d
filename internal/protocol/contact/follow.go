package contact

import (
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// StableSetChanged asks for a new selection among the leads.
func (c *Contacts) StableSetChanged() { c.leads.changed = true }

// KeepLink sees to it that the link to a removed neighbor is not lost.
func (c *Contacts) KeepLink(n *overlay.Neighbor, why overlay.Removal) {
	c.leads.changed = true
	switch why {
	case overlay.Displaced:
		// It is told, along with who took its place.
		l := c.insertLead(n.Pointer, held)
		l.echo, l.owedReply, l.alive = n.Echo, n.Mutual() || n.Echo != 0, n.Confirmed && !n.Doubted()
	case overlay.Unproved:
		c.insertLead(n.Pointer, held).challenge = n.Challenge
		c.leads.rescanAt = c.self.Now
	case overlay.Yielded:
		c.insertLead(n.Pointer, held)
	case overlay.Silent, overlay.Abandoned, overlay.Departed, overlay.Moved:
		// Whoever has the address now may be known to nobody else.
		c.Knocks.lose(n.Pointer)
	case overlay.Misnamed, overlay.Erased:
	}
}

// Inherit takes in the last view of a neighbor that is presumed dead. It may name the only gateways known beyond it.
func (c *Contacts) Inherit(lastView []wire.Pointer) {
	c.hearOf(lastView, rumor)
	c.leads.changed, c.leads.rescanAt = true, c.self.Now
}

// Sighted has the hints scanned if a pointer that enters a view is news.
func (c *Contacts) Sighted(pointer wire.Pointer, bits skipplus.Bits) {
	if c.leads.rescanAt != c.self.Now && c.isNews(pointer, bits) {
		c.leads.rescanAt = c.self.Now
	}
}

// Unsighted follows an id that has left a view.
func (c *Contacts) Unsighted(id skipplus.ID) {
	if len(c.table.Hints.WithID(id)) == 0 {
		c.Discredit(id)
	}
	if c.leads.blocked {
		c.leads.rescanAt = min(c.leads.rescanAt, c.self.Now+overlay.TickLength)
	}
}

// OnRefer takes in referrals.
func (c *Contacts) OnRefer(m *wire.Refer) { c.hearOf(m.Pointers, hearsay) }
