package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// These tell a search where it may find words. No denial rests on them.

// A lead that another has told of holds for leadLasts, and is passed on every leadEvery at most.
const leadLasts, leadEvery = safety.VetoLasts, safety.VetoEvery

// hearsay is the last lead that has come from another gateway, or been offered to the others.
type hearsay struct {
	way wire.Pointer
	// It was seen to work at seenAt, and the neighbors were last told of one at toldAt.
	seenAt, toldAt base.Time
}

// Leads returns a gateway that seems to reach across a block, if there is one, seconds before a tie can name it.
func (v *Detours) Leads() []wire.Pointer {
	if way, found := v.ownLead(); found {
		return []wire.Pointer{way}
	}
	if h := &v.hearsay; base.Usable(h.way.Address) && (v.Self.Now-h.seenAt).Abs() < leadLasts {
		return []wire.Pointer{h.way}
	}
	return nil
}

func (v *Detours) ownLead() (way wire.Pointer, found bool) {
	for i := range v.detours {
		if d := &v.detours[i]; v.isLead(d) {
			return d.way, true
		}
	}
	return way, false
}

// isLead reports whether a detour's relay is one. Loss and full links bring in relays too, so a weak link has none.
func (v *Detours) isLead(d *detour) bool {
	n := v.Table.Neighbors.At(d.Pointer)
	if v.Pacer.Slowed() || v.Pacer.Lossy() || n == nil || n.Slowed {
		return false
	}
	return d.heard > 0 && !d.open && v.Port.Relays(d.Address) && !v.Port.Relays(d.way.Address)
}

// offerLead follows a round of a detour that has brought word. Few keepers of a district are neighbors of the end of its pair,
// so the rest are told, once the detour seems to hide others.
func (v *Signs) offerLead(d *detour) {
	end, _ := v.accusedEnd() // nobody else on this side reaches that
	if v.isLead(d) && d.way != end && d.rounds >= heardRounds && len(d.hidden) >= wallCrossings && !v.wellRelayed() {
		v.takeLead(d.way, v.Self.Now, v.Self.ID)
	}
}

// takeLead keeps a lead until a tie names a way. Those who have just lost a neighbor pass it on.
func (v *Signs) takeLead(way wire.Pointer, seenAt base.Time, from skipplus.ID) {
	now, h := v.Self.Now, &v.hearsay
	if len(v.across) > 0 || now-seenAt >= leadLasts || v.Port.Relays(way.Address) || h.seenAt >= seenAt && h.seenAt <= now {
		return
	}
	h.way, h.seenAt = way, seenAt
	losses, _ := v.lossesSince(now - safety.LongestVeto)
	if rest := (now - h.toldAt).Abs(); rest >= leadEvery && losses > 0 {
		word := wire.Tie{Lead: true, Way: way, AgeTenths: tenths(now-seenAt) + 1}
		if rest < leadLasts {
			word.Hops = nearHops + 1 // a few will do for a renewal
		}
		h.toldAt = now
		v.tellTie(word, from, false)
	}
}

// FarEnd returns the other end, if this gateway seems to be one end of a pair and no way is named.
func (v *Signs) FarEnd() (end wire.Pointer, found bool) {
	if len(v.across) > 0 {
		return end, false
	}
	if end, found = v.accusedEnd(); found {
		return end, true
	}
	return v.ownLead()
}

// accusedEnd returns a neighbor that answers here, and that far more on this side miss than any other.
func (v *Bridge) accusedEnd() (end wire.Pointer, found bool) {
	if len(v.complaints) < splitPairs {
		return end, false
	}
	accusers, most, next := map[skipplus.ID]int{}, 0, 0
	for _, c := range v.complaints {
		if !v.Port.Relays(c.by.Address) {
			accusers[c.id]++
		}
	}
	for _, n := range v.Table.Neighbors {
		switch count := accusers[n.ID]; {
		case !v.answersDirectly(n):
		case count > most:
			end, most, next = n.Pointer, count, most
		default:
			next = max(next, count)
		}
	}
	if most < splitPairs || most <= 2*next {
		return wire.Pointer{}, false
	}
	return end, true
}

// Walled reports whether a tie stands, and this gateway needs relays for many of its neighbors. Strangers then seldom reach it.
func (v *Ties) Walled() bool { return v.Tied() && v.wellRelayed() }
