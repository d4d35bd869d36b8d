package session

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// WayOut is how a gateway that reaches only a few hubs gets queries and reports to strangers, to whom it has no paths.
// The zero WayOut has them go directly.
type WayOut struct {
	Relay netip.AddrPort
	// Direct are the neighbors that need no relay.
	Direct []netip.AddrPort
}

// takesWayOut reports whether the datagram under way does, given that its receiver has no path.
func (p *Port) takesWayOut(to netip.AddrPort) bool {
	if !base.Usable(p.WayOut.Relay) || to == p.Address() || slices.Contains(p.WayOut.Direct, to) {
		return false
	}
	switch wire.First(p.payload).(type) {
	case *wire.Query, *wire.Report, *wire.Bundle:
		return !slices.ContainsFunc(p.paths, func(w path) bool { return w.via == to })
	}
	return false
}
