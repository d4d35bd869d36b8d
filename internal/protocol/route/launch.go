package route

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Launch sends a query of this gateway's own on its way. The first hop depends on the
// copy, so that copies do not share a fate, and need not be closer than the origin.
func (r *Router) Launch(q *wire.Query) { r.launch(q, 0) }

func (r *Router) launch(q *wire.Query, failures uint8) {
	if q.Way == wire.ByKin && q.Purpose != wire.List && q.Copy%2 == 0 {
		if subject, trusted := r.known.Find(q.Subject); trusted && r.goesStraight(q) {
			r.Forward(q, subject)
			return
		}
		if r.refer(q, failures) {
			return
		}
	}
	if first, found := r.firstHop(q); found {
		r.relay(q, q.Way, first, failures)
	} else if n := r.Table.Draw(); n != nil {
		r.Forward(q, n.Pointer) // a suspect, or the subject, for want of any other
	}
}

// firstHop sends the first copy to a cousin of its subject, and the second to the best kin. They lie far apart.
func (r *Router) firstHop(q *wire.Query) (wire.Pointer, bool) {
	if q.Way == wire.ByID {
		return r.nearest(q.Subject, r.Self.Random.IntN(1<<min(q.Copy, 5)), math.MaxUint64)
	}
	subject := r.known.Subject(q.Subject)
	switch {
	case q.Purpose == wire.List:
		return r.known.Kin(subject, int(q.Copy)/2%known.MaxKin)
	case r.Center():
		return r.known.Kin(subject, int(q.Copy)%known.MaxKin) // most cousins are the same few at the edge of its views, whose budgets are smaller
	case q.Copy%known.MaxKin == 0:
		return r.known.Cousin(subject)
	}
	return r.known.Kin(subject, int(q.Copy-1)%known.MaxKin)
}
