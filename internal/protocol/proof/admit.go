package proof

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Admit is the list of all that needs proof. What it does not admit is held, and read once it has been proved.
// unread is the datagram from this message on, and rest what follows the message. That never waits with it, as it may have a veto.
func (g *Guard) Admit(from *session.Sender, message wire.Message, unread, rest []byte) bool {
	if g.Lenient() {
		return true
	}
	h := held{from: *from}
	switch m := message.(type) {
	case *wire.Report:
		g.needWords(&h, m)
	case *wire.Bundle:
		g.needWords(&h, &m.Report)
	case *wire.Sync:
		// A neighbor's run proves itself once, and this gateway's own Sync changes nothing.
		known := g.Table.Neighbors.At(from.Pointer) != nil && g.answers(from.Pointer, from.Boot) || from.ID == g.Self.ID && from.Boot == g.Port.Boot()
		if m.Echo != 0 && !known && g.need(&h, answer{from.Pointer, from.Boot, nonceOf(m.Echo)}) {
			rest = g.afterStanding(rest)
		}
	case *wire.Update:
		g.needUpdate(&h, m)
	case *wire.Tell:
		if !g.needLeases(&h, m) {
			g.Self.Counters.Unproved++
			return false
		}
	case *wire.Twin:
		if m.Witnessed {
			g.need(&h, answer{Pointer: wire.Pointer{ID: g.Self.ID, Address: m.Address}})
		}
	case *wire.Goodbye:
		h.gone = run{m.ID, m.Boot}
		h.leaves = !g.left(h.gone)
	case *wire.Gone:
		h.gone = run{m.ID, m.Boot}
		h.leaves = !g.left(h.gone)
	}
	if len(h.needs) == 0 && !h.leaves {
		return true
	}
	g.hold(h, unread[:len(unread)-len(rest)])
	return false
}

// afterStanding skips the message that means nothing without the Sync before it.
func (g *Guard) afterStanding(messages []byte) []byte {
	if len(messages) > 0 {
		next, rest, _ := g.decoder.Next(messages)
		if _, is := next.(*wire.Standing); is {
			return rest
		}
	}
	return messages
}

// nonceOf is never zero, which would ask only for an address.
func nonceOf(try uint32) uint32 { return max(try&^base.TryMask, 1) }

// need reports whether a proof is lacking, and notes it if so.
func (g *Guard) need(h *held, a answer) bool {
	if g.proves(a) {
		return false
	}
	h.needs = append(h.needs, a)
	return true
}

func (g *Guard) needWords(h *held, m *wire.Report) {
	for _, gateway := range m.Living {
		g.need(h, answer{Pointer: gateway})
	}
	if len(m.Living) > 0 {
		g.needTwin(h, m.Living[len(m.Living)-1].ID, &m.Twin)
	}
	if len(h.needs) > 0 && !g.Self.LongChain {
		h.lenders = slices.Clone(m.Lenders[:min(len(m.Lenders), lentDemands)])
	}
}

// needTwin leaves out a twin that nobody could prove, which must not hold up the word of the gateway that names it.
func (g *Guard) needTwin(h *held, id skipplus.ID, address *netip.AddrPort) {
	switch twin := (answer{Pointer: wire.Pointer{ID: id, Address: *address}}); {
	case !address.IsValid() || g.proves(twin):
	case g.askedInVain(twin):
		*address = netip.AddrPort{}
	default:
		h.needs = append(h.needs, twin)
	}
}

// needUpdate leaves out a goodbye that is not proved. The rest is news enough to have its gateway asked.
func (g *Guard) needUpdate(h *held, m *wire.Update) {
	for i := range m.Sides {
		if gone := &m.Sides[i].Departed; gone.Boot != 0 && !g.left(run{gone.ID, gone.Boot}) {
			*gone = wire.Departure{}
		}
	}
	if gateway := (wire.Pointer{ID: m.From, Address: m.At}); g.Raises(m) {
		if g.needTwin(h, m.From, &m.Twin); !g.isOwn(gateway) {
			g.need(h, answer{gateway, m.Boot, nonceOf(m.Nonce)})
		}
	}
}
