package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// hooks is the gateway as the layers below call it. It passes each call on to those above that it concerns.
type hooks Gateway

func (h *hooks) Added(n *overlay.Neighbor) {
	h.contacts.StableSetChanged()
	h.claims.Disturb()
	h.crowds.Share(n)
}

func (h *hooks) Removed(n *overlay.Neighbor, why overlay.Removal) {
	h.contacts.KeepLink(n, why)
	h.claims.Removed(n, why)
	if h.witness.Removed(n, why) {
		h.router.Gone(n.ID)
	}
}

func (h *hooks) PresumedDead(n *overlay.Neighbor, lastView []wire.Pointer) {
	h.census.ExpectLoss()
	h.contacts.Inherit(lastView)
	h.witness.PresumedDead(n, lastView)
}

func (h *hooks) Reinstated(n *overlay.Neighbor) {
	h.contacts.StableSetChanged()
	h.witness.Reinstated(n)
}

func (h *hooks) Sighted(pointer wire.Pointer, bits skipplus.Bits) {
	if pointer.ID == h.self.ID {
		h.detector.LearnAddress(pointer.Address) // the very address that the view came to
	}
	h.contacts.Sighted(pointer, bits)
}

func (h *hooks) Unsighted(id skipplus.ID) { h.contacts.Unsighted(id) }

func (h *hooks) Yielded() { h.claims.Forget() }

func (h *hooks) Accompany(n *overlay.Neighbor) { h.claims.Accompany(n) }

func (h *hooks) Awaits(nonce uint64) bool {
	return h.searches.Awaits(nonce) || h.crowds.Awaits(nonce) || h.inquests.Awaits(nonce)
}

func (h *hooks) OnReport(m *wire.Report) {
	h.searches.OnReport(m)
	h.crowds.OnReport(m)
	h.inquests.OnReport(m)
}
