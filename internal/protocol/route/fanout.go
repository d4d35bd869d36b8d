package route

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	fewestOpeners, mostOpeners = 2, 4
	// With under leastCalled members for each opener, a crowd's Opens would fill a small feeder before it could turn them away.
	leastCalled = 8
	// Calls for others take at most one part of the budget in callingShare.
	callingShare = 16
	// MostCalledFor leaves each opener no more calls than one round of its budget takes.
	MostCalledFor = mostOpeners * base.DefaultBudget * 3 / 4
)

// Openers returns at how many members a feeder's search opens. Those that call the rest are more,
// so that none has many to call, and a storm seldom takes them all.
func Openers(members int, calling bool) int {
	if !calling {
		return fewestOpeners
	}
	return min(max(members/leastCalled, fewestOpeners), mostOpeners)
}

// callFor calls the members around this gateway on behalf of a range's origin, and reports whether it has.
// That saves the origin half a round trip, and the wait for its budget. A call between two slow links would lose as much.
func (r *Router) callFor(open *wire.Query, near []wire.Pointer) bool {
	if open.Calls == (skipplus.Range{}) || r.poorlyPlaced() {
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

func (r *Router) poorlyPlaced() bool { return r.Pacer.Cost() > 3*base.UsualCost/2 || r.Pacer.Fragile() }

// keepToStretch has an opener with no bytes to spare name only the members that no other opener is asked about, and those beside its cover.
func (r *Router) keepToStretch(open *wire.Query, m *wire.Report) {
	if open.Calls == (skipplus.Range{}) || m.Collectors == 0 && !r.poorlyPlaced() {
		return
	}
	m.Near = slices.DeleteFunc(m.Near, func(p wire.Pointer) bool { return !open.Calls.Contains(p.ID) && m.Range.Distance(p.ID) > 1 })
}
