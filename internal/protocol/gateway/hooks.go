package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// hooks is the gateway as the layers below call it. It passes each call on to those above that it concerns.
type hooks Gateway

func (h *hooks) Added(n *overlay.Neighbor) {
	h.contacts.StableSetChanged()
	h.gaps.calmSince = base.Never
	(*Gateway)(h).shareShields(n)
}

func (h *hooks) Removed(n *overlay.Neighbor, why overlay.Removal) {
	h.contacts.KeepLink(n, why)
	h.gaps.calmSince = base.Never
}

func (h *hooks) PresumedDead(_ *overlay.Neighbor, lastView []wire.Pointer) {
	h.census.ExpectLoss()
	h.contacts.Inherit(lastView)
}

func (h *hooks) Reinstated(*overlay.Neighbor) { h.contacts.StableSetChanged() }

func (h *hooks) Sighted(pointer wire.Pointer, bits skipplus.Bits) {
	if pointer.ID == h.self.ID {
		h.detector.LearnAddress(pointer.Address) // the very address that the view came to
	}
	h.contacts.Sighted(pointer, bits)
}

func (h *hooks) Unsighted(id skipplus.ID) { h.contacts.Unsighted(id) }

func (h *hooks) Settled() bool { return (*Gateway)(h).settled() }

func (h *hooks) Yielded() { h.gaps = gaps{calmSince: base.Never} }

func (h *hooks) Accompany(n *overlay.Neighbor) { (*Gateway)(h).putGap(n) }

func (h *hooks) PeerSettled(n *overlay.Neighbor) { (*Gateway)(h).claimByHoldDown(n) }
