package gateway

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// handoffReserve is the size of a Handoff without its pointers.
const handoffReserve = 33 + wire.MaxFrameBytes

// heir returns the neighbor to hand a pointer to, or nil if there is none yet.
//
// It lies strictly between this gateway and the pointer. An edge is so replaced
// by two shorter ones, which is why hand-offs at the same moment cannot cut the
// overlay, and why each pointer comes to rest.
func (g *Gateway) heir(l *lead) *neighbor {
	var nearest *neighbor
	holders := g.hints.withID(l.ID)
	for n := range g.neighbors.outward(l.ID, sideOf(l.ID, g.id)) {
		if !skipplus.Between(g.id, n.ID, l.ID) {
			break
		}
		if !n.confirmed || n.doubted {
			continue
		}
		if nearest == nil {
			nearest = n
		}
		if len(holders) == 0 {
			break
		}
		// With a neighbor that has the pointer already, its journey ends at once.
		for i := range holders {
			if holders[i].holder == n.slot {
				return n
			}
		}
	}
	return nearest
}

// passOnCallers sends strangers on in batches when there are too many to answer,
// and with them those that others passed on. Nothing is kept: a stranger calls again.
func (g *Gateway) passOnCallers(share share) {
	callers := 0
	for _, l := range g.leads.entries {
		if l.standing == caller && l.owedReply && !l.challenged() {
			callers++
		}
	}
	crowded := callers > maxAnsweredCallers
	if crowded {
		// Waiting a little fills the batches, and leaves the hub budget for its own repair.
		if g.leads.passedAt = min(g.leads.passedAt, g.now); !g.maySend(g.leads.passedAt+g.config.Round/2, share) {
			return
		}
		g.leads.passedAt = g.now
	}
	g.handOff(share, false, func(l *lead) bool { return l.standing == passing || crowded && l.standing == caller && l.owedReply })
	g.leads.removeIf(func(l *lead) bool { return l.standing == passing && l.handoff != 0 })
}

// handOffLeads offers the held leads that are not wanted here to their heirs.
func (g *Gateway) handOffLeads(share share) {
	g.handOff(share, true, func(l *lead) bool { return l.standing == held && !l.wanted && !l.owedReply })
}

// handOff sends the chosen leads to their heirs, one datagram for each run of leads with the same heir.
func (g *Gateway) handOff(share share, keep bool, chosen func(*lead) bool) {
	var batches map[*neighbor][]*lead
	for _, l := range g.leads.entries {
		if !chosen(l) || l.challenged() || l.proved {
			continue
		}
		if keep && !g.maySend(l.dueAt, share) {
			continue
		}
		if heir := g.heir(l); heir != nil {
			if batches == nil {
				batches = map[*neighbor][]*lead{}
			}
			batches[heir] = append(batches[heir], l)
		}
	}
	for len(batches) > 0 && g.maySend(g.now, share) {
		var heir *neighbor
		for _, n := range g.neighbors {
			if len(batches[n]) > len(batches[heir]) {
				heir = n
			}
		}
		if batches[heir] = g.sendHandoff(heir, batches[heir], keep, share); len(batches[heir]) == 0 {
			delete(batches, heir)
		}
	}
}

// sendHandoff sends as many leads as fit in a datagram, and returns the rest.
func (g *Gateway) sendHandoff(heir *neighbor, leads []*lead, keep bool, share share) []*lead {
	m, nonce := &wire.Handoff{To: heir.ID, Alive: true}, g.nonce()
	if keep {
		m.Nonce = nonce
	}
	g.begin()
	retryAt := g.now + 2*g.timing.timeout(heir.echoTakes())
	for room := g.room() - handoffReserve; len(leads) > 0 && room >= wire.MaxPointerBytes; leads = leads[1:] {
		l := leads[0]
		room -= l.BytesAfter(m.Pointers)
		m.Pointers = append(m.Pointers, l.Pointer)
		m.Alive = m.Alive && l.alive
		if l.standing == caller {
			l.hub = g.address.current
		}
		if len(m.Pointers) == 1 {
			m.Hub = l.hub
		} else if m.Hub != l.hub {
			m.Hub = netip.AddrPort{}
		}
		if l.handoff != 0 {
			g.probe(heir) // the last offer went unanswered
		}
		l.handoff, l.dueAt, l.challenge, l.standing = nonce, retryAt, challenge{}, max(l.standing, passing)
	}
	g.put(m)
	g.send(heir.Address, share)
	g.repairBy(retryAt)
	return leads
}

func (g *Gateway) onHandoff(from *sender, m *wire.Handoff) {
	if m.To != g.id {
		return
	}
	standing := held
	if m.Nonce == 0 {
		standing = passing
	}
	all := true
	for _, pointer := range m.Pointers {
		if l := g.addLead(pointer, standing); l != nil {
			l.alive, l.relayed = l.alive || m.Alive, l.relayed || m.Nonce == 0
			if m.Nonce == 0 && m.Hub.IsValid() {
				l.hub = m.Hub
			}
		} else if g.neighbors.at(pointer) == nil && usable(pointer.Address) {
			all = false
		}
	}
	if all && m.Nonce != 0 {
		g.post(&g.chores, from.Address, &wire.Taken{Nonce: m.Nonce})
	}
}

// onTaken lets go of a grant, or of the leads of one hand-off. The nonce was issued for exactly those.
func (g *Gateway) onTaken(m *wire.Taken) {
	g.endGrant(m.Nonce)
	g.leads.removeIf(func(l *lead) bool { return m.Nonce != 0 && l.handoff == m.Nonce && !l.wanted && !l.owedReply })
}
