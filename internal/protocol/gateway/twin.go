package gateway

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// twinEvery is how often a gateway that has yielded checks that its twin still runs.
const twinEvery = time.Second

// twin is the state of a gateway that has given its id up to another that uses it.
// It then speaks only to that twin, and starts afresh if the twin goes silent.
type twin struct {
	yielded   bool
	address   netip.AddrPort
	challenge challenge
	dueAt     Time
}

// foundTwins tells two gateways that both just echoed for one id about each other.
func (g *Gateway) foundTwins(n *neighbor, rival *lead) {
	g.post(&g.chores, n.Address, &wire.Twin{Address: rival.Address})
	g.post(&g.chores, rival.Address, &wire.Twin{Address: n.Address})
	g.leads.remove(rival.Pointer)
	if rival.standing == held {
		g.lose(rival.Pointer)
	}
}

func (g *Gateway) onTwin(m *wire.Twin) {
	g.addLead(wire.Pointer{ID: g.id, Address: m.Address}, hearsay)
}

// onOwnID takes in a Sync that bears this gateway's id: its own come back, or a twin's.
func (g *Gateway) onOwnID(from *sender, m *wire.Sync) {
	if from.boot == g.port.header.Boot {
		if m.Nonce != 0 {
			g.withdrawChallenge(from, m.Nonce)
		}
		return
	}
	if m.Nonce != 0 {
		reply := g.newSync(m.Nonce)
		reply.Wanted = !g.twin.yielded
		g.post(&g.chores, from.Address, reply)
	}
	switch {
	case g.twin.yielded:
		if g.twin.challenge.matches(m.Echo) && m.Wanted {
			g.twin.challenge = challenge{}
			g.warn(WarnDuplicateID, from.Address)
		}
	case m.Echo != 0:
		if _, _, ok := g.withdrawChallenge(from, m.Echo); ok {
			g.meetTwin(from, m)
		}
	case !g.warned(WarnDuplicateID, twinEvery*5):
		g.addLead(from.Pointer, hearsay)
	}
}

// meetTwin decides against a proved twin: the joined one stays, and between equals the lower boot number.
func (g *Gateway) meetTwin(from *sender, m *wire.Sync) {
	g.warn(WarnDuplicateID, from.Address)
	stays := g.port.header.Boot < from.boot
	if g.joined != m.Joined {
		stays = g.joined
	}
	if stays || !m.Wanted {
		return
	}
	g.twin = twin{yielded: true, address: from.Address, dueAt: g.now}
	for _, n := range slices.Clone(g.neighbors) {
		g.removeNeighbor(n)
		g.insertLead(n.Pointer, held)
	}
	g.gaps = gaps{calmSince: never} // the boot number stays, since the twins were ranked by it
	if g.joined {
		g.joined = false
		g.driver.Notice(Event{Kind: EventUnjoined})
	}
}

// awaitTwin is all the repair that a gateway does once it has yielded. With each
// probe it passes some of its pointers on, as they may be the twin's only way to their part.
func (g *Gateway) awaitTwin(share share) {
	t := &g.twin
	g.drain(&g.chores, share)
	if !g.maySend(t.dueAt, share) {
		return
	}
	if t.challenge.tries >= hearsayTries {
		g.twin = twin{}
		g.repairSoon()
		return
	}
	m, pass := g.newSync(0), &wire.Handoff{To: g.id}
	m.Nonce, t.dueAt = g.try(&t.challenge), g.now+twinEvery
	if count := len(g.leads.entries); count > 0 {
		pass.Pointers = append(pass.Pointers, g.leads.entries[g.random.IntN(count)].Pointer)
	}
	g.begin()
	g.put(m)
	g.put(pass)
	g.send(t.address, share)
	g.repairBy(t.dueAt)
}
