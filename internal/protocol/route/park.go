package route

import (
	"net/netip"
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

// parking is those who wait, the oldest first.
type parking []parked

// add keeps an origin for the verdict. A deputy's latest poll stands for its earlier ones.
func (ps *parking) add(self *base.Self, q *wire.Query, lastHop netip.AddrPort) {
	*ps = slices.DeleteFunc(*ps, func(p parked) bool {
		return p.subject == q.Subject && p.asker.Origin == q.Origin && (p.asker.Nonce == q.Nonce || q.Direct)
	})
	if len(*ps) < parkedPerDatagram*self.Budget {
		asker := reply.AskerOf(q, lastHop)
		asker.Path = nil
		*ps = append(*ps, parked{q.Subject, asker, self.Now + parkedFor})
	}
}

func (ps *parking) dropOverdue(now base.Time) {
	for len(*ps) > 0 && ((*ps)[0].until <= now || (*ps)[0].until > now+parkedFor) {
		if *ps = (*ps)[1:]; len(*ps) == 0 {
			*ps = nil
		}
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
