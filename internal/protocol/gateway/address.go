package gateway

import (
	"net/netip"
	"slices"
)

// ownAddress is where peers reach this gateway. It is learned from them, since it can change unannounced.
type ownAddress struct {
	current, previous netip.AddrPort
	changedAt         Time
	// pinned: peers are told to use current, whatever address a datagram leaves from.
	pinned bool
}

// mustBeStated reports whether a datagram to this peer would seem to come from another address.
func (own *ownAddress) mustBeStated(to netip.AddrPort) bool {
	return own.pinned || usable(own.current) && own.current.Addr().Is4() != to.Addr().Is4()
}

// learnAddress notes where a peer has just reached this gateway.
func (g *Gateway) learnAddress(address netip.AddrPort) {
	own := &g.address
	if address == own.current || own.pinned || !usable(address) {
		return
	}
	// Reached at two addresses in turn, it has both, and its peers must agree on one.
	own.pinned = address == own.previous && (g.now-own.changedAt).Abs() < sweepEvery
	own.previous, own.current, own.changedAt = own.current, address, g.now
	g.raiseAlarm()
}

// unpinAddress gives up an address pinned by learnAddress, when nobody answers to it.
func (g *Gateway) unpinAddress() {
	g.address.pinned = false
	if g.config.Advertise.IsValid() {
		g.address = ownAddress{current: g.config.Advertise, pinned: true}
	}
}

// auditAddress checks the address against the neighbors' views.
func (g *Gateway) auditAddress() {
	own := g.hints.withID(g.id)
	agrees := slices.ContainsFunc(own, func(h hint) bool { return g.hints.pointer(h).Address == g.address.current })
	if !agrees || g.config.Advertise.IsValid() {
		g.unpinAddress()
	}
	if !agrees && len(own) > 0 {
		g.learnAddress(g.hints.pointer(own[0]).Address)
	}
}

// usable reports whether an address could be one gateway's.
func usable(address netip.AddrPort) bool {
	ip := address.Addr()
	return ip.IsValid() && !ip.IsUnspecified() && !ip.IsMulticast() && address.Port() != 0
}

// unmapped gives an IPv4 address its one spelling.
func unmapped(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
