package session

import (
	"cmp"
	"net/netip"
)

// FirstHop returns where the datagram under way would go first.
func (p *Port) FirstHop(to netip.AddrPort) netip.AddrPort {
	if p.via == to {
		return to
	}
	return p.NextHop(cmp.Or(p.via, to))
}
