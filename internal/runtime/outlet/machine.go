package outlet

import "net/netip"

// An outlet is the machine as the core's port sees it.

// Links returns the networks that the machine is on.
func (o *Outlet) Links() []netip.Prefix { return o.routes.Network().Links }

// OnTwoWires reports whether two addresses lie on those, and not on one interface's.
func (o *Outlet) OnTwoWires(a, b netip.Addr) bool { return o.routes.Network().OnTwoWires(a, b) }

// MachineHas reports whether an address is the machine's now, or may be. A socket stays bound to one that has gone.
func (o *Outlet) MachineHas(ip netip.Addr) bool { return o.routes.Network().Has(ip) }

// Steady reports whether ARP can add nothing to a fade.
func (o *Outlet) Steady() bool { return o.routes.Network().Steady(o.socket.Address().Addr()) }

// Owns reports whether an address leads to this socket.
func (o *Outlet) Owns(address netip.AddrPort) bool {
	bound := o.socket.Address()
	return address == bound || bound.Addr().IsUnspecified() && address.Port() == bound.Port() && o.routes.Network().Has(address.Addr())
}

// SourceFor returns the address that a peer would be sent to from.
func (o *Outlet) SourceFor(peer netip.AddrPort) netip.AddrPort {
	bound := o.socket.Address()
	if bound.Addr().IsUnspecified() {
		return netip.AddrPortFrom(o.routes.SourceFor(o.gateway.Now(), peer), bound.Port())
	}
	return bound
}

// Reached notes that a peer has answered.
func (o *Outlet) Reached(peer netip.AddrPort) {
	if !o.routes.Network().Has(peer.Addr()) {
		o.routes.Reached(o.gateway.Now(), peer)
		o.reachedAt = o.gateway.Now()
		o.noteUplink()
	}
}
