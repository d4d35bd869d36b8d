package route

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Launch sends a query of this gateway's own on its way. The first hop depends on the
// copy, so that copies do not share a fate, and need not be nearer than the origin.
func (r *Router) Launch(q *wire.Query) { r.launch(q, 0) }

func (r *Router) launch(q *wire.Query, failures uint8) {
	own := wire.Pointer{ID: r.Self.ID, Address: r.Port.Address()}
	if q.Subject == own.ID && !q.Arrival && !q.Collect && (q.Copy%2 == 0 || len(r.Table.Neighbors) == 0) && base.Usable(own.Address) {
		r.Forward(q, own) // even a gateway's own address is proved over the network: it may have changed unannounced
		return
	}
	if q.Way == wire.ByBits && q.Copy%2 == 0 && q.Subject != own.ID && !q.Collect && r.reach(q, failures) {
		return
	}
	if q.Lookup && q.Way == wire.ByID && q.Copy%2 == 0 && r.flankAcross(q.Subject) != nil && base.Usable(own.Address) {
		q.To = own // unproved, which a range could list, but a denial does not
		r.cover(q) // it is a flank itself, where any way would end
		return
	}
	if adoptable(q) && q.Copy == 0 {
		if agent := r.pace.agent(r.Table.Neighbors); agent != nil && failures < 2 {
			r.relay(q, agent.Pointer, failures)
			return
		}
	}
	first, ok := r.firstHop(q)
	if !ok {
		if len(r.Table.Neighbors) == 0 {
			return
		}
		first = r.Table.Neighbors[r.Self.Random.IntN(len(r.Table.Neighbors))].Pointer // a suspect, for want of any other
		unwatched := *q
		q, unwatched.Careful = &unwatched, false // it would be left to go around, and cannot
	}
	// Odd copies keep their own way, since the others may all go to one deputy.
	if q.Copy%2 == 1 || !r.Crowds.Intercept(q, first.ID) {
		r.relay(q, r.anyMember(q, first), failures)
	}
}

// firstHop sends a lookup's first copy to a cousin of its subject, and the second to the best kin. They lie far apart.
func (r *Router) firstHop(q *wire.Query) (first wire.Pointer, ok bool) {
	choice := int(q.Copy)
	if q.Way == wire.ByBits && q.Lookup && choice == 0 {
		return r.known.Cousin(r.known.Subject(q.Subject))
	}
	if q.Way == wire.ByBits {
		if !q.Lookup {
			choice++
		}
		first, _, ok = r.known.Kin(r.known.Subject(q.Subject), (choice-1)%known.MaxKin)
		return first, ok
	}
	skip := 0
	if choice%4 != 0 {
		skip = 1 + r.Self.Random.IntN(1<<min(choice, 5))
	}
	for first = range r.known.Nearest(q.Range.From) {
		if ok, skip = true, skip-1; skip < 0 {
			break
		}
	}
	return first, ok
}
