package host

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// DescribeLeaf returns the condition that a leaf has last given, if it has a lease here.
// The host sees a short binding for itself, so the leaf need not pay to tell of that.
func (h *Host) DescribeLeaf(id skipplus.ID) (wire.Condition, bool) {
	e := h.leases.find(id)
	if e == nil || h.Self.Now >= e.until {
		return wire.Condition{}, false
	}
	traits, given := wire.UnpackTraits(e.traits)
	if e.moves >= hostid.ShortBinding {
		traits.Troubles = append(traits.Troubles, wire.Trouble{Code: string(base.WarnShortBinding)})
	}
	// A twin's traits may have been the last to come, or a slow leaf may not have been told yet.
	warned := slices.ContainsFunc(traits.Troubles, func(t wire.Trouble) bool { return t.Code == string(base.WarnDuplicateID) })
	if twin := e.twin(h.Self.Now); twin.IsValid() && !warned {
		traits.Troubles = append(traits.Troubles, wire.Trouble{Code: string(base.WarnDuplicateID), Peer: twin})
	}
	return wire.Condition{Joined: h.listed(e), Stable: true, Traits: traits, LeafBoot: e.boot}, given
}

func (e *entry) countMove(moved bool) {
	if e.moves = min(e.moves+1, hostid.ShortBinding); !moved {
		e.moves = 0
	}
}
