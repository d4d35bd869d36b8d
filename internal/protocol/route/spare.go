package route

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// standIn keeps a query from a swamped gateway whose own word it does not need, and reports whether it did.
// That one's neighbors give its claims, and the witnesses of the dead around it the rest. If that has failed twice, it is asked after all.
func (r *Router) standIn(q *wire.Query, to wire.Pointer) bool {
	if !r.Table.Spares(to.ID) || q.Arrival || q.Detour {
		return false
	}
	if q.Range.Contains(to.ID) && !q.Collect {
		return q.Lookup && q.Copy == 1 // one copy will do
	}
	switch n := r.Table.Neighbors.At(to); {
	case n != nil && n.InOrder():
		last := r.Witness.Suspicion(n)
		last.Due, last.Dark = wire.InPaceUnits(base.MinSilence), !q.Canvass
		r.answer(q, &last)
	case n == nil && q.Subject == to.ID && q.Way != wire.Referred:
		r.refer(q, 0)
	case !q.Canvass:
		r.scout(q)
	}
	return true
}
