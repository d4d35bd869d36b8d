package host

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A leaf whose plan cannot pay for the tries of a lost site rests, for as long as its holder is not cut off.
// Any other slows down in the end.

// backTells is how often either is called once that site is back, unless it gets there.
const backTells = 3

func (h *Host) hearsOtherSite(leaf skipplus.ID) bool {
	_, heard := h.heardInOtherSite(leaf)
	return heard
}

// heardInOtherSite returns the best of a leaf's hosts there that this one hears, if any.
func (h *Host) heardInOtherSite(leaf skipplus.ID) (skipplus.ID, bool) {
	ranking := h.List.Hosts().Rank(leaf)
	others := ranking.In((hostid.Site(h.Self.ID) + 1) % hostid.Sites)
	if i := slices.IndexFunc(others, h.hears); i >= 0 {
		return others[i], true
	}
	return 0, false
}

// cover completes the answer to a leaf that is alone.
func (h *Host) cover(e *entry, held *wire.Held) {
	held.Covers, held.OtherSiteOff = h.Spreading(), !h.hearsOtherSite(e.id)
	if held.OtherSiteOff {
		e.tellsOwed = backTells
	}
}

// rouseResting takes the leaves that are alone, in order. It spends a quarter of a round's budget at most.
func (h *Host) rouseResting(alone []skipplus.ID) {
	room := h.Self.Budget / 4
	for _, id := range alone {
		if e := h.leases.byID[id]; room > 0 && e != nil && e.tellsOwed > 0 && h.hearsOtherSite(id) {
			room, e.tellsOwed = room-1, min(e.tellsOwed, backTells)-1
			h.owe(&h.outcomes, owed{to: e.source, message: &wire.Ring{Stamp: h.stamp(), OtherSiteBack: true}})
		}
	}
}
