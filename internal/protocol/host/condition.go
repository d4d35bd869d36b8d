package host

import (
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// DescribeLeaf returns the condition that a leaf has last given, if it has a lease here.
func (h *Host) DescribeLeaf(id skipplus.ID) (wire.Condition, bool) {
	e := h.leases.find(id)
	if e == nil || h.Self.Now >= e.until {
		return wire.Condition{}, false
	}
	traits, given := wire.UnpackTraits(e.traits)
	return wire.Condition{Joined: h.listed(e), Stable: true, Traits: traits, LeafBoot: e.boot}, given
}
