package transport

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
)

// maxLinks bounds the work for each datagram on a machine with many containers.
const maxLinks = 16

// Network is the machine's interfaces at one moment. It never changes. The zero value says that they cannot be listed.
type Network struct {
	// Interfaces leaves out loopback, and those that are switched off or have no address.
	Interfaces []Interface
	// Links are the subnets that hold other machines, the smallest first.
	Links []netip.Prefix

	addresses map[netip.Addr]bool
	// withoutARP: some interfaces are switched on, and none of them has link-layer addresses to ask for, as with a cellular modem.
	withoutARP bool
}

// Interface is one way out of the machine.
type Interface struct {
	Index     int
	Name      string
	Carrier   bool
	Addresses []netip.Prefix
}

// ReadNetwork asks the operating system.
func ReadNetwork() *Network {
	all, err := net.Interfaces()
	if err != nil {
		return new(Network)
	}
	n := &Network{addresses: map[netip.Addr]bool{}, withoutARP: noneUsesARP(all, usesARP)}
	for _, found := range all {
		i := Interface{Index: found.Index, Name: found.Name, Carrier: found.Flags&net.FlagRunning != 0}
		addresses, err := found.Addrs()
		if err != nil {
			return new(Network)
		}
		for _, address := range addresses {
			// Every container's interface has a link-local address of IPv6, and no gateway is ever at one.
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && (prefix.Addr().Is4() || !prefix.Addr().IsLinkLocalUnicast()) {
				i.Addresses, n.addresses[prefix.Addr()] = append(i.Addresses, prefix), true
			}
		}
		if found.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp && len(i.Addresses) > 0 {
			n.Interfaces = append(n.Interfaces, i)
		}
	}
	n.Links = linksOf(n.Interfaces)
	return n
}

func linksOf(interfaces []Interface) (links []netip.Prefix) {
	for _, i := range interfaces {
		for _, address := range i.Addresses {
			if address.Addr().IsGlobalUnicast() && !address.IsSingleIP() {
				links = append(links, address.Masked())
			}
		}
	}
	slices.SortFunc(links, func(a, b netip.Prefix) int { return cmp.Or(b.Bits()-a.Bits(), a.Addr().Compare(b.Addr())) })
	links = slices.Compact(links)
	return links[:min(len(links), maxLinks)]
}

// Has reports whether an address is the machine's, or may be.
func (n *Network) Has(ip netip.Addr) bool {
	return n.addresses == nil || n.addresses[ip] || ip.IsLoopback()
}

// OnTwoWires reports whether two addresses lie on the machine's links, and not on one interface's.
func (n *Network) OnTwoWires(a, b netip.Addr) bool {
	var hasA, hasB bool
	for _, i := range n.Interfaces {
		if i.covers(a) && i.covers(b) {
			return false
		}
		hasA, hasB = hasA || i.covers(a), hasB || i.covers(b)
	}
	return hasA && hasB
}

func (i Interface) covers(ip netip.Addr) bool {
	return slices.ContainsFunc(i.Addresses, func(address netip.Prefix) bool { return address.Contains(ip) })
}

// IsRouted reports whether a router is known to lie on the way to an address.
func (n *Network) IsRouted(ip netip.Addr) bool {
	return !n.Has(ip) && !slices.ContainsFunc(n.Links, func(link netip.Prefix) bool { return link.Contains(ip) })
}

// Interface returns the one with an index, or the zero value.
func (n *Network) Interface(index int) Interface {
	if i := slices.IndexFunc(n.Interfaces, func(i Interface) bool { return i.Index == index }); i >= 0 {
		return n.Interfaces[i]
	}
	return Interface{}
}

// Same reports whether the two have the same interfaces, in the same state.
func (n *Network) Same(other *Network) bool {
	return n.withoutARP == other.withoutARP && len(n.addresses) == len(other.addresses) && slices.EqualFunc(n.Interfaces, other.Interfaces, Interface.same)
}

func (i Interface) same(other Interface) bool {
	return i.Index == other.Index && i.Carrier == other.Carrier && slices.Equal(i.Addresses, other.Addresses)
}

// addressFor returns one of a peer's IP version, if there is any.
func (i Interface) addressFor(peer netip.Addr) netip.Addr {
	for _, address := range i.Addresses {
		if ip := address.Addr(); ip.Is4() == peer.Is4() && ip.IsGlobalUnicast() {
			return ip
		}
	}
	return netip.Addr{}
}

// Way is an interface, and perhaps an address of it to send from. The zero value leaves both to the routing table.
type Way struct {
	Index  int
	Source netip.Addr
}

// sourceFor returns the address that the routing table would send from. It is not valid if there is no route. Nothing is sent.
func sourceFor(peer netip.AddrPort) netip.Addr {
	probe, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(peer))
	if err != nil {
		return netip.Addr{}
	}
	defer probe.Close()
	return probe.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}
