package contact

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// askerLasts is how long a query from another machine shows that the fleet reaches there.
const askerLasts = time.Hour

// confined reports whether an address is loopback or link-local, in a fleet that reaches beyond this machine.
// No gateway is held at such an address, since views and answers would give it to other machines.
func (t *table) confined(address netip.AddrPort) bool {
	if !base.Local(address) || base.Local(t.port.Address()) {
		return false
	}
	held := func(n *overlay.Neighbor) bool { return n.Confirmed() && t.onAnotherMachine(n.Address) }
	listed := func(h overlay.Hint) bool { return t.onAnotherMachine(t.stable.Hints.Pointer(h).Address) }
	asked := t.askedFromAfar && (t.self.Now-t.askedAt).Abs() < askerLasts
	return asked || slices.ContainsFunc(t.stable.Neighbors, held) || slices.ContainsFunc(t.stable.Hints.Entries, listed)
}

func (t *table) onAnotherMachine(address netip.AddrPort) bool {
	return base.Routable(address) && address.Addr() != t.port.Address().Addr()
}

// NoteAsker takes a query's origin as a sign of another machine, which may lie beyond all views.
func NoteAsker(c *Contacts, origin netip.AddrPort) {
	if t := c.candidates; !base.Local(t.port.Address()) && t.onAnotherMachine(origin) {
		t.askedFromAfar, t.askedAt = true, t.self.Now
	}
}

// AnyConfined reports whether some gateway's address would mean another machine, or none, to this gateway's clients.
func AnyConfined(c *Contacts, gateways []wire.Pointer) bool {
	return slices.ContainsFunc(gateways, func(gateway wire.Pointer) bool { return c.candidates.confined(gateway.Address) })
}

// usable reports whether a gateway may be held at an address.
func (t *table) usable(address netip.AddrPort) bool {
	return base.Usable(address) && !t.confined(address)
}

// dropConfined lets go of the neighbors that were taken in while the fleet seemed to end at this machine.
// They are knocked on, and so hear where to call.
func (c *Contacts) dropConfined() {
	for {
		i := slices.IndexFunc(c.table.Neighbors, func(n *overlay.Neighbor) bool { return c.candidates.confined(n.Address) })
		if i < 0 {
			return
		}
		c.table.Remove(c.table.Neighbors[i], overlay.Moved)
	}
}

// answerConfined answers a call from a confined address. The echo states this gateway's own address, and a caller that
// tries that one sends from its machine's address too. One that does not is bound to loopback, and is told that it cannot be reached.
func (c *Contacts) answerConfined(from *session.Sender, m *wire.Sync) {
	if !from.Via.IsValid() {
		c.port.DropPath(from.Address) // it leads to an agent of 0.4.0 that has this address on another machine
	}
	// An echo would let a gateway that has fallen back to a link-local address keep neighbors that no longer hold it.
	if base.Routable(m.At) || m.Neighbor && !from.Address.Addr().IsLoopback() {
		c.pacer.Post(pacer.Chores, from.Address, &wire.Heard{})
		return
	}
	reply := c.NewSync(m.Nonce)
	c.pacer.Post(pacer.Chores, from.Address, &reply)
}
