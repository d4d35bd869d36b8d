package sim

import (
	"net/netip"
	"time"
)

// firstNATPort is above the gateways' own, so that no mapping can pass for a leaf's address.
const firstNATPort = 20_000

// nat is a carrier's, as one leaf meets it. It is of the strictest kind: each peer sees another port and may use only that,
// and only what the leaf sends keeps a mapping.
type nat struct {
	timeout  time.Duration
	mappings map[int32]mapping
	// drawn counts the ports that have been given out.
	drawn uint16
	// routed, unless nil, is a peer that is reached with no translation.
	routed *Node
}

// mapping is that to the peer at one slot.
type mapping struct {
	port   uint16
	usedAt time.Duration
}

func (t *nat) routes(peer int32) bool {
	return t.routed != nil && t.routed.world.Slot(t.routed.address) == int(peer)
}

// out returns the port from which a peer sees a datagram come.
func (t *nat) out(now time.Duration, peer int32) uint16 {
	if t.routes(peer) {
		return 0
	}
	m, known := t.mappings[peer]
	if !known || now-m.usedAt > t.timeout {
		t.drawn++
		m.port = firstNATPort + t.drawn%firstNATPort
	}
	t.mappings[peer] = mapping{m.port, now}
	return m.port
}

// admits reports whether a peer's datagram to a port gets through.
func (t *nat) admits(now time.Duration, peer int32, port uint16) bool {
	if t.routes(peer) {
		return port == 0
	}
	m, known := t.mappings[peer]
	return known && m.port == port && now-m.usedAt <= t.timeout
}

// PutBehindNAT gives the machine a NAT that forgets a mapping after this long.
func (n *Node) PutBehindNAT(timeout time.Duration) {
	n.nat = &nat{timeout: timeout, mappings: map[int32]mapping{}}
}

// ResetNAT has the machine's NAT, if it has one, forget all its mappings.
func (n *Node) ResetNAT() {
	if n.nat != nil {
		clear(n.nat.mappings)
	}
}

// route returns the slot of an address, and its port if that is a NAT's.
func (w *World) route(to netip.AddrPort) (slot int, port uint16) {
	if !w.hasLeaves || to.Port() < firstNATPort {
		return w.Slot(to), 0
	}
	return w.Slot(netip.AddrPortFrom(to.Addr(), gatewayPort)), to.Port()
}

// admits reports whether a datagram gets past what stands before the machine.
func (n *Node) admits(arrival *happening) bool {
	if n.onAPN && n.world.nodes[n.world.lastAt(int(arrival.from))].Config.Host == nil {
		return false
	}
	if n.nat == nil {
		return arrival.toPort == 0
	}
	return n.nat.admits(n.now, arrival.from, arrival.toPort)
}

// sourceOf returns where a datagram seems to come from.
func (w *World) sourceOf(arrival *happening) netip.AddrPort {
	source := w.Address(int(arrival.from))
	if arrival.fromPort != 0 {
		return netip.AddrPortFrom(source.Addr(), arrival.fromPort)
	}
	return source
}
