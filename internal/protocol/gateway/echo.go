package gateway

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// onEcho finds the challenge that a Sync answers, and reports whether it proves the sender's address.
func (g *Gateway) onEcho(from *sender, m *wire.Sync) bool {
	if n := g.neighbors.at(from.Pointer); n != nil && n.challenge.matches(m.Echo) {
		g.confirm(n, m.Echo)
		return true
	}
	if l := g.leads.find(from.Pointer); l != nil && l.challenge.matches(m.Echo) {
		g.prove(from, l.standing, g.closeChallenge(&l.challenge, m.Echo, m.Slack > 0))
		return true
	}
	asked, standing, ok := g.withdrawChallenge(from, m.Echo)
	if !ok {
		// However long ago its lead was given up, an echo counts.
		age := g.cookieAge(from.Address, m.Echo)
		if age == 0 || g.neighbors.at(from.Pointer) != nil {
			return false
		}
		g.prove(from, hearsay, age)
		return true
	}
	if asked != from.Address {
		g.noteAlias(from, asked)
		return false
	}
	g.prove(from, standing, 0)
	return true
}

// noteAlias handles an echo from another address than the one asked. That one
// has yet to be proved, and until it is, the address that did answer is kept.
func (g *Gateway) noteAlias(from *sender, asked netip.AddrPort) {
	if n := g.neighbors.at(from.Pointer); n != nil && n.confirmed && n.boot == from.boot && !n.challenge.open() {
		g.lost = slices.DeleteFunc(g.lost, func(k *knock) bool { return k.Address == asked })
		return
	}
	if l := g.addLead(from.Pointer, held); l != nil {
		l.direct = true
	}
	g.lose(wire.Pointer{ID: from.ID, Address: asked})
	g.lost[len(g.lost)-1].aliasOf = from.Address
}

// confirm notes that a neighbor has echoed.
func (g *Gateway) confirm(n *neighbor, echo uint32) {
	if n.slack == 0 {
		g.timing.observeLoss(echo & tryMask)
	}
	if roundTrip := g.closeChallenge(&n.challenge, echo, n.slack > 0); roundTrip > 0 {
		n.roundTrip = roundTrip
	}
	if !n.confirmed {
		g.rederiveBits(n)
	}
	n.confirmed, n.doubted = true, false
	g.reinstate(n)
	n.probeAt = g.nextProbe(n)
	if i := slices.IndexFunc(g.leads.entries, func(l *lead) bool { return l.ID == n.ID && l.proved }); i >= 0 {
		g.foundTwins(n, g.leads.entries[i])
	}
}

// prove takes in a gateway that has just echoed at its address, after a round trip that is zero if unknown.
func (g *Gateway) prove(from *sender, standing standing, roundTrip Time) {
	if g.regain(from) {
		standing = held // it is the link that the lost set was keeping
	}
	old := g.neighbors.find(from.ID)
	switch {
	case old == nil:
	case old.Address == from.Address:
		return
	case old.boot == from.boot && old.confirmed || old.doubted:
		g.replaceAddress(old)
	default:
		// A restart elsewhere, or a twin: whether the old address still answers will tell.
		l := g.insertLead(from.Pointer, standing)
		l.proved, l.alive, l.direct, l.dueAt = true, true, false, g.now+maxPatience
		g.probe(old)
		return
	}
	bits := g.bitsOf(from.ID)
	if !g.wants(from.ID, bits) {
		l := g.insertLead(from.Pointer, standing)
		l.direct, l.alive, l.dueAt, g.leads.changed = false, true, g.now, true
		return
	}
	var echo uint32
	if l := g.leads.find(from.Pointer); l != nil {
		echo = l.echo
	}
	g.leads.remove(from.Pointer)
	n := g.addNeighbor(from.Pointer, bits)
	n.confirmed, n.echo, n.roundTrip = true, echo, roundTrip
}

// replaceAddress drops a neighbor whose id has been proved elsewhere. The old
// address is kept, since whoever has it now may be known to nobody else.
func (g *Gateway) replaceAddress(old *neighbor) {
	g.removeNeighbor(old)
	g.lose(old.Pointer)
}

// withdrawChallenge finds the challenge that was echoed by somebody unexpected,
// and removes the pointer that it has disproved. It returns the address that was
// asked, and what is owed to the gateway that turned up there.
func (g *Gateway) withdrawChallenge(from *sender, echo uint32) (netip.AddrPort, standing, bool) {
	for _, n := range g.neighbors {
		if n.challenge.matches(echo) && n.ID != from.ID {
			g.loseNeighbor(n)
			g.raiseAlarm()
			return n.Address, held, true
		}
	}
	for _, l := range g.leads.entries {
		if l.challenge.matches(echo) && (l.Address == from.Address || g.cookieAge(from.Address, echo) == 0) {
			g.leads.remove(l.Pointer)
			g.distrustHint(l.Pointer)
			return l.Address, max(l.standing, passing), true
		}
	}
	return g.answerKnock(echo)
}
