package route

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/reply"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// parkedFor outlasts a usual verdict. An origin that has to wait longer asks again.
	parkedFor = 2 * base.MinSilence
	// parkedPerDatagram times the budget caps the origins that wait here.
	parkedPerDatagram = 16
)

// parked is an origin that waits for the verdict on a neighbor.
type parked struct {
	subject skipplus.ID
	asker   reply.Asker
	until   base.Time
}

// park keeps an origin for the verdict. A deputy's latest poll stands for its earlier ones.
func (r *Router) park(q *wire.Query) {
	r.parked = slices.DeleteFunc(r.parked, func(p parked) bool {
		return p.subject == q.Subject && p.asker.Origin == q.Origin && (p.asker.Nonce == q.Nonce || q.Direct)
	})
	if len(r.parked) < parkedPerDatagram*r.Self.Budget {
		asker := reply.AskerOf(q, r.lastHop)
		asker.Path = nil
		r.parked = append(r.parked, parked{q.Subject, asker, r.Self.Now + parkedFor})
	}
}

// Gone answers those who wait for the verdict on a neighbor.
func (r *Router) Gone(id skipplus.ID) {
	m, ok := r.Witness.Verdict(id)
	r.parked = slices.DeleteFunc(r.parked, func(p parked) bool {
		if p.subject == id && ok {
			r.Replier.Reply(&m, p.asker)
		}
		return p.subject == id
	})
}

func (r *Router) dropOverdueParked() {
	for len(r.parked) > 0 && (r.parked[0].until <= r.Self.Now || r.parked[0].until > r.Self.Now+parkedFor) {
		if r.parked = r.parked[1:]; len(r.parked) == 0 {
			r.parked = nil
		}
	}
}
