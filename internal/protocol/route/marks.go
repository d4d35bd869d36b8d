package route

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// MarksAt returns what this gateway's own word says of the address at which it was reached.
func (r *Router) MarksAt(reached netip.AddrPort) wire.AddressMarks {
	relayed := r.Port.HasPaths() && slices.ContainsFunc(r.Table.Neighbors, r.needsRelay)
	return wire.AddressMarks{Relayed: relayed, Translated: !r.Port.Holds(reached)}
}

// needsRelay leaves out a way that has only lost a datagram, or whose neighbor has died.
func (r *Router) needsRelay(n *overlay.Neighbor) bool {
	neverDirect := n.DirectAt == base.LongAgo && r.Port.Relays(n.Address)
	return neverDirect || r.Detector.Ways().Relayed(n)
}
