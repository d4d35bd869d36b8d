package outlet

import (
	"net/netip"
)

// A leaf's NAT lets in only what comes from the address that the leaf has called, and a host's machine may have several.

// mostServed is more than a host has leases.
const mostServed = 1 << 18

// served has the machine's address that each leaf has called. The older half makes room.
type served struct{ newer, older map[netip.AddrPort]netip.Addr }

func (s *served) note(leaf netip.AddrPort, called netip.Addr) {
	if s.newer[leaf] == called {
		return
	}
	if s.newer == nil || len(s.newer) >= mostServed/2 {
		s.newer, s.older = map[netip.AddrPort]netip.Addr{}, s.newer
	}
	s.newer[leaf] = called
}

func (s *served) calledBy(leaf netip.AddrPort) netip.Addr {
	if called, known := s.newer[leaf]; known {
		return called
	}
	return s.older[leaf]
}

// ServeLeaves returns a host's [host.Config.Serves]. A leaf that has yet to call is taken to know the published address, if any.
func (o *Outlet) ServeLeaves(published netip.Addr) func(leaf netip.AddrPort) {
	o.noteArrivals()
	return func(leaf netip.AddrPort) {
		switch {
		case leaf == o.arrival.from && o.arrival.at.IsValid():
			o.served.note(leaf, o.arrival.at)
		case !o.served.calledBy(leaf).IsValid() && published.Is4() == leaf.Addr().Is4() && published.IsValid():
			o.served.note(leaf, published)
		}
	}
}

// sourceForLeaf is not valid for any other peer, or if the routing table is to choose.
func (o *Outlet) sourceForLeaf(to netip.AddrPort) netip.Addr {
	called := o.served.calledBy(to)
	if !called.IsValid() || !o.socket.Address().Addr().IsUnspecified() || !o.routes.Network().Has(called) {
		return netip.Addr{}
	}
	return called
}
