package route

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// introduceEvery is well within the time that a new tenure needs.
const introduceEvery = time.Second

// introduceSlow speaks up for neighbors on very slow links, while others around them die. This gateway
// may be the only one that still holds them, and they cannot find their new neighbors before those gain tenure.
func (r *Router) introduceSlow() {
	if (r.Self.Now-r.introducedAt).Abs() < introduceEvery || !r.Tenure.Bereaved() {
		return
	}
	r.introducedAt = r.Self.Now
	own := max(r.Pacer.RoundTrip(), base.Time(r.Detector.Slack())*wire.SlackUnit) // one that is as slow could bring no earlier word
	for _, n := range r.Table.Neighbors {
		if n.EchoTakes() > time.Second+2*own && !n.Lagging() && !r.Self.Lagging() && !n.Doubted() && r.Pacer.Waiting(pacer.Notices) < base.MinBudget {
			r.step(&wire.Query{Purpose: wire.Introduce, Subject: n.ID, Origin: n.Address, Careful: true}, 0)
		}
	}
}

// introduce tells each hop that should hold a gateway of it, and at the best kin those who are likely to.
// Each that lacks it passes that on once, since they may not yet agree on who its kin are.
func (r *Router) introduce(q *wire.Query, failures uint8) {
	expected, missing := r.Tenure.Expects(q.Subject), r.Tenure.Lives(q.Subject, 0)
	if missing {
		r.Contacts.OnRefer(&wire.Refer{Pointers: []wire.Pointer{{ID: q.Subject, Address: q.Origin}}})
	}
	onward := q.Way == wire.Last || r.climb(q, failures)
	if onward && (expected || !missing) {
		return
	}
	// All who hold it introduce it to the same best kin, and one word will do for many.
	if q.Subject == r.passedOn && (r.Self.Now-r.passedOnAt).Abs() < introduceEvery/2 {
		return
	}
	q.Way, r.passedOn, r.passedOnAt = wire.Last, q.Subject, r.Self.Now
	for _, other := range r.known.LikelyNeighbors(r.known.Subject(q.Subject)) {
		r.Forward(q, other)
	}
}
