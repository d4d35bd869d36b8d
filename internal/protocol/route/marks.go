package route

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The direct way has failed a second test after twoTestsTake. Loss alone fails one in twenty.
const twoTestsTake = 3 * time.Second / 2

// MarksAt returns what this gateway's own word says of the address at which it was reached.
func (r *Router) MarksAt(reached netip.AddrPort) wire.AddressMarks {
	relayed := r.Port.HasPaths() && slices.ContainsFunc(r.Table.Neighbors, r.needsRelay)
	return wire.AddressMarks{Relayed: relayed, Translated: !r.Port.Holds(reached)}
}

// needsRelay leaves out a way that has only lost a datagram, whose neighbor has died, or that was learned while one end was restarting.
func (r *Router) needsRelay(n *overlay.Neighbor) bool {
	return r.Detector.Ways().Relayed(n) && r.Self.Now-r.Port.RelayedSince(n.Address) > twoTestsTake
}
