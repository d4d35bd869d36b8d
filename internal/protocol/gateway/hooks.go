package gateway

import (
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/tenure"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// hooks is the gateway as the layers below call it. It passes each call on to those above that it concerns.
type hooks Gateway

func (h *hooks) Added(n *overlay.Neighbor) {
	h.contacts.StableSetChanged()
	h.tenure.Added(n)
	h.join.Added(n)
	h.merge.Added(n)
	(*Gateway)(h).seekLost(n)
}

func (h *hooks) Removed(n *overlay.Neighbor, why overlay.Removal) {
	if why == overlay.Silent {
		h.census.NoteVerdict()
	}
	(*Gateway)(h).noteRemoval(n, why)
	h.contacts.KeepLink(n, why)
	h.tenure.Removed(n, why)
	h.join.Removed(n, why)
	h.retirements.Removed(n, why)
}

func (h *hooks) PresumedDead(n *overlay.Neighbor, lastView []wire.Pointer) {
	h.census.ExpectLoss()
	h.contacts.Inherit(lastView)
	h.tenure.PresumedDead(n)
	h.join.PresumedDead()
}

func (h *hooks) Reinstated(*overlay.Neighbor) { h.contacts.StableSetChanged() }

func (h *hooks) Sighted(pointer wire.Pointer, bits skipplus.Bits) {
	if pointer.ID == h.self.ID {
		h.detector.LearnAddress(pointer.Address) // the very address that the view came to
	}
	h.port.NoteGateway(pointer.Address)
	h.contacts.Sighted(pointer, bits)
	h.tenure.Listed(pointer.ID)
}

func (h *hooks) Forgot(n *overlay.Neighbor, view []wire.Pointer) { h.tenure.Forgot(n, view) }

func (h *hooks) Unsighted(id skipplus.ID) {
	h.contacts.Unsighted(id)
	h.tenure.Unlisted(id)
}

func (h *hooks) Greet(id skipplus.ID, seed bool) { h.merge.Greet(id, seed) }

func (h *hooks) Yielded() { h.tenure.Restart() }

// Stable is for the mark. Pointers that only pass through, as they do for a while after a heal, do not count.
func (h *hooks) Stable() bool { return (*Gateway)(h).edgesInOrder() && !h.contacts.Wanting() }

// Placed is for the mark too. A gateway that meets one whom it would have denied gives up its tenure.
// Beside a block, or where a third are silent, the heal may be partial, or the cut be back.
func (h *hooks) Placed() bool {
	missed := 0
	for _, n := range h.table.Neighbors {
		if h.detector.Ways().Relayed(n) {
			return false
		}
		if n.Missing(h.self.Now) {
			missed++
		}
	}
	return 3*missed < len(h.table.Neighbors) && h.tenure.Holds(tenure.Recent) && !h.tenure.Vetoes.Tied()
}

func (h *hooks) Link() safety.Link { return h.tenure.Link() }

func (h *hooks) Accompany(n *overlay.Neighbor) {
	var m wire.Standing
	h.table.DescribePaces(n, &m)
	h.tenure.Describe(&m)
	h.join.Describe(n, &m)
	m.Vote, m.Twinned = h.census.Vote(), h.self.TwinAt().IsValid()
	h.roster.Describe(n, &m)
	h.port.Put(&m)
	h.leaves.accompany()
	h.tenure.Accompany(n)
	if h.roster.AwaitsTimeline() {
		h.retirements.CompareTimelines()
	}
	h.retirements.Accompany(n)
	h.identity.accompany(n)
	h.merge.Accompany(n)
	h.contacts.Knocks.Accompany(n)
}
