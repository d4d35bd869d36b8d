package coretest

import (
	"net/netip"
	"slices"
)

// Machine is a session.Machine whose gateway listens on all addresses, at the usual port.
type Machine struct {
	addresses, links []netip.Prefix
	// OneWire says that all its links are on one interface.
	OneWire bool
	// Reachable are the peers that it has been told are reached.
	Reachable []netip.AddrPort
}

const usualPort = 7470

// NewMachine takes addresses with the lengths of their subnets. The first is on the default route.
func NewMachine(addresses ...string) *Machine {
	m := new(Machine)
	for _, text := range addresses {
		address := netip.MustParsePrefix(text)
		m.addresses, m.links = append(m.addresses, address), append(m.links, address.Masked())
	}
	return m
}

// Links returns the subnets in their given order.
func (m *Machine) Links() []netip.Prefix { return m.links }

// OnTwoWires takes each link for a wire of its own, unless OneWire is set.
func (m *Machine) OnTwoWires(a, b netip.Addr) bool {
	aLink, bLink := m.linkOf(a), m.linkOf(b)
	return !m.OneWire && min(aLink, bLink) >= 0 && aLink != bLink
}

func (m *Machine) linkOf(ip netip.Addr) int {
	return slices.IndexFunc(m.links, func(link netip.Prefix) bool { return link.Contains(ip) })
}

// Owns counts loopback too.
func (m *Machine) Owns(address netip.AddrPort) bool {
	has := func(own netip.Prefix) bool { return own.Addr() == address.Addr() }
	return address.Port() == usualPort && (address.Addr().IsLoopback() || slices.ContainsFunc(m.addresses, has))
}

// SourceFor returns the address on a peer's link, or else the first.
func (m *Machine) SourceFor(peer netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(m.addresses[max(m.linkOf(peer.Addr()), 0)].Addr(), usualPort)
}

// Reached adds to Reachable.
func (m *Machine) Reached(peer netip.AddrPort) { m.Reachable = append(m.Reachable, peer) }
