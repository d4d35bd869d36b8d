package contact

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// OnEcho finds the challenge that a Sync answers, and reports whether it proves the sender's address.
func (c *Contacts) OnEcho(from *session.Sender, m *wire.Sync) bool {
	if n := c.table.Neighbors.At(from.Pointer); n != nil && n.Challenge.Matches(m.Echo) {
		c.detector.Confirm(n, m, from.Via.IsValid())
		if i := slices.IndexFunc(c.leads.entries, func(l *lead) bool { return l.ID == n.ID && l.proved }); i >= 0 {
			c.foundTwins(n, c.leads.entries[i])
		}
		return true
	}
	if l := c.leads.find(from.Pointer); l != nil && l.challenge.Matches(m.Echo) {
		c.prove(from, m.Joined, l.standing, c.detector.Close(&l.challenge, m, from.Via.IsValid()))
		return true
	}
	asked, standing, ok := c.withdrawChallenge(from, m.Echo)
	if !ok {
		// However long ago its lead was given up, an echo counts.
		age := c.cookieAge(from.Address, m.Echo)
		if age == 0 || c.table.Neighbors.At(from.Pointer) != nil {
			return false
		}
		c.prove(from, m.Joined, hearsay, age)
		return true
	}
	if asked != from.Address {
		c.noteAlias(from, asked)
		return false
	}
	c.prove(from, m.Joined, standing, 0)
	return true
}

// noteAlias handles an echo from another address than the one asked. That one
// has yet to be proved, and until it is, the address that did answer is kept.
func (c *Contacts) noteAlias(from *session.Sender, asked netip.AddrPort) {
	if n := c.table.Neighbors.At(from.Pointer); n != nil && n.Confirmed && n.Boot == from.Boot && !n.Challenge.Open() {
		c.Knocks.lost = slices.DeleteFunc(c.Knocks.lost, func(k *knock) bool { return k.Address == asked })
		return
	}
	if l := c.addLead(from.Pointer, held); l != nil {
		l.direct = true
	}
	c.Knocks.lose(wire.Pointer{ID: from.ID, Address: asked})
	c.Knocks.lost[len(c.Knocks.lost)-1].aliasOf = from.Address
}

// prove takes in a gateway that has just echoed at its address, after a round trip that is zero if unknown.
func (c *Contacts) prove(from *session.Sender, joined bool, standing standing, roundTrip base.Time) {
	if c.Knocks.regain(from.Pointer, joined) {
		standing = held // it is the link that the lost set was keeping
	}
	old := c.table.Neighbors.Find(from.ID)
	switch {
	case old == nil:
	case old.Address == from.Address:
		c.leads.remove(from.Pointer)
		return
	case old.Boot == from.Boot && old.Confirmed || old.Doubted():
		c.table.Remove(old, overlay.Moved)
	default:
		// A restart elsewhere, or a twin: whether the old address still answers will tell.
		l := c.insertLead(from.Pointer, standing)
		l.proved, l.alive, l.direct, l.dueAt = true, true, false, c.self.Now+base.MaxPatience
		c.detector.Probe(old)
		return
	}
	bits := c.self.BitsOf(from.ID)
	if !c.table.Rule().Wants(from.ID, bits) {
		l := c.insertLead(from.Pointer, standing)
		l.direct, l.alive, l.dueAt, c.leads.changed = false, true, c.self.Now, true
		return
	}
	var echo uint32
	if l := c.leads.find(from.Pointer); l != nil {
		echo = l.echo
	}
	c.leads.remove(from.Pointer)
	n := c.table.Add(from.Pointer, bits)
	n.Confirmed, n.Echo, n.RoundTrip = true, echo, roundTrip
}

// withdrawChallenge finds the challenge that was echoed by somebody unexpected,
// and removes the pointer that it has disproved. It returns the address that was
// asked, and what is owed to the gateway that turned up there.
func (c *Contacts) withdrawChallenge(from *session.Sender, echo uint32) (netip.AddrPort, standing, bool) {
	for _, n := range c.table.Neighbors {
		if n.Challenge.Matches(echo) && n.ID != from.ID {
			c.table.Remove(n, overlay.Misnamed)
			c.detector.RaiseAlarm()
			return n.Address, held, true
		}
	}
	for _, l := range c.leads.entries {
		if l.challenge.Matches(echo) && (l.Address == from.Address || c.cookieAge(from.Address, echo) == 0) {
			c.leads.remove(l.Pointer)
			c.Distrust(l.Pointer)
			return l.Address, max(l.standing, passing), true
		}
	}
	return c.Knocks.answerKnock(echo)
}

// SpareHub stops trying an address that is known to have heard this gateway and passed it on.
// Thousands may hold it as their only pointer, and all their tries would fill its link for ever.
func (c *Contacts) SpareHub(address netip.AddrPort) {
	c.Knocks.easeKnocks()
	if i := slices.IndexFunc(c.leads.entries, func(l *lead) bool { return l.Address == address && l.standing == held && l.overdue() }); i >= 0 {
		pointer := c.leads.entries[i].Pointer
		c.leads.remove(pointer)
		c.Knocks.lose(pointer)
	}
	for _, k := range c.Knocks.lost {
		if k.Address == address {
			k.hub, k.wait = true, base.Never
		}
	}
}

// foundTwins tells two gateways that both just echoed for one id about each other.
func (c *Contacts) foundTwins(n *overlay.Neighbor, rival *lead) {
	c.pacer.Post(pacer.Chores, n.Address, &wire.Twin{Address: rival.Address})
	c.pacer.Post(pacer.Chores, rival.Address, &wire.Twin{Address: n.Address})
	c.leads.remove(rival.Pointer)
	if rival.standing == held {
		c.Knocks.lose(rival.Pointer)
	}
}
