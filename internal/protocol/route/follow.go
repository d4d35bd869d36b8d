package route

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// follow takes a query along the line, toward the start of its range.
func (r *Router) follow(q *wire.Query, failures uint8) {
	target := q.Range.From
	if q.Lookup && target == r.Self.ID {
		r.speak(q)
		return
	}
	if q.Lookup && r.reach(q, failures) {
		return
	}
	if adoptable(q) && q.Origin.IsValid() && r.pace.originDearer(q) && r.Searches.Adopt(q, reply.AskerOf(q, r.lastHop)) {
		return
	}
	flank, skip := r.flankAcross(target), 0
	if flank == nil && failures > 0 {
		// Gateways that are near each other tend to fail together, so each failure leads further from the last.
		skip = 1<<(2*failures-2) - 1
	}
	next, onward := r.nextHop(target, skip)
	switch {
	case !onward, flank != nil && flank.ID == next.ID && !q.Range.Contains(next.ID):
		r.end(q) // either flank of a gap can end a query, as the other is asked in any case
	case r.Crowds.Intercept(q, next.ID):
	case r.mayCover(q):
		r.cover(q)
	default:
		r.Self.Counters.Forwarded++
		r.relay(q, r.anyMember(q, next), failures)
	}
}

// opensRange reports whether a query is on its way to a range's members for one origin.
func opensRange(q *wire.Query) bool { return q.Way == wire.ByID && !q.Lookup && !q.Direct && !q.Doubt }

// adoptable leaves out a search that is run for others already. Agents and homes could otherwise hand one to each other for ever.
func adoptable(q *wire.Query) bool { return opensRange(q) && q.Weight <= 1 }

// end handles a query for which no nearer gateway is known.
func (r *Router) end(q *wire.Query) {
	if q.Way = wire.ByID; !r.Crowds.Ending(q) {
		r.cover(q)
	}
}

// flankAcross returns the adjacent neighbor if an id lies in the gap to it.
func (r *Router) flankAcross(id skipplus.ID) *overlay.Neighbor {
	if n := r.Table.Adjacent(base.SideOf(r.Self.ID, id)); n != nil && skipplus.Between(r.Self.ID, id, n.ID) {
		return n
	}
	return nil
}

// nextHop returns a known gateway that is nearer to the target than this one: the
// target itself if it is known, or else the nearest after passing over some.
func (r *Router) nextHop(target skipplus.ID, skip int) (next wire.Pointer, ok bool) {
	own := skipplus.Distance(r.Self.ID, target)
	for pointer := range r.known.Nearest(target) {
		if skipplus.Distance(pointer.ID, target) >= own {
			break
		}
		next, ok = pointer, true
		if skip--; skip < 0 || pointer.ID == target {
			break
		}
	}
	if ok {
		return next, true
	}
	// A neighbor that is only slow must not make this gateway stand in for it.
	for n := range r.Table.Neighbors.Outward(r.Self.ID, base.SideOf(r.Self.ID, target)) {
		if !n.Doubted() {
			return n.Pointer, skipplus.Distance(n.ID, target) < own
		}
	}
	return next, false
}

// scout tells the origin of a range that the way there is dark, and whom to ask about.
func (r *Router) scout(q *wire.Query) {
	r.answer(q, &wire.Report{Fate: wire.Unknown, Run: []wire.Pointer{{ID: q.Range.From}}, Dark: true})
}
