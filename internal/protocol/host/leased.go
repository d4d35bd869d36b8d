package host

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// leasedIDs returns, in order, the leaves that have a lease here and have not said goodbye.
func (h *Host) leasedIDs() (ids []skipplus.ID) {
	for _, e := range h.leases.byID {
		if e != nil && h.Self.Now < e.until && !e.left {
			ids = append(ids, e.id)
		}
	}
	slices.Sort(ids)
	return ids
}
