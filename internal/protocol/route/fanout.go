package route

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Calls for others take at most one part of the budget in callingShare.
const callingShare = 16

// callFor calls the members around this gateway on behalf of a range's origin, and reports whether it has.
// That saves the origin half a round trip, and the wait for its budget. A call between two slow links would lose as much.
func (r *Router) callFor(open *wire.Query, near []wire.Pointer) bool {
	if open.Calls == (skipplus.Range{}) || r.Pacer.Cost() > 3*base.UsualCost/2 || r.Pacer.Fragile() {
		return false
	}
	members := slices.DeleteFunc(slices.Clone(near), func(p wire.Pointer) bool { return !open.Calls.Contains(p.ID) })
	if (r.Self.Now-r.demand.calledForAt).Abs() < r.Pacer.Takes(callingShare*len(members)) || !r.Pacer.Afford(len(members)+1) {
		return false
	}
	r.demand.calledForAt = r.Self.Now
	q := *open
	q.Purpose, q.Way, q.Calls = wire.Call, wire.ByKin, skipplus.Range{}
	for _, member := range members {
		q.Subject = member.ID
		r.Forward(&q, member)
	}
	return true
}
