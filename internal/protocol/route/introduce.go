package route

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// introduceEvery is well within the time that a new tenure needs.
const introduceEvery = time.Second

// introduceSlow speaks up for neighbors on very slow links, while others around them die. This gateway
// may be the only one that still holds them, and they cannot find their new neighbors before those gain tenure.
func (r *Router) introduceSlow() {
	if (r.Self.Now-r.introducedAt).Abs() < introduceEvery || !r.Tenure.Bereaved() && !r.squeezed() {
		return
	}
	r.introducedAt = r.Self.Now
	if r.introduceSelf(); !r.Tenure.Bereaved() {
		return
	}
	own := max(r.Pacer.RoundTrip(), base.Time(r.Detector.Slack())*wire.SlackUnit) // one that is as slow could bring no earlier word
	for _, n := range r.Table.Neighbors {
		if AnswerTakes(n) > time.Second+2*own && !n.Lagging() && !r.Self.Lagging() && !n.Doubted() && r.Pacer.Waiting(pacer.Notices) < base.MinBudget {
			r.step(&wire.Query{Purpose: wire.Introduce, Subject: n.ID, Origin: n.Address, Careful: true}, 0)
		}
	}
}

// AnswerTakes is how long a neighbor may need for a query. One on a shared channel is slow only in its repair.
func AnswerTakes(n *overlay.Neighbor) base.Time {
	if fragile, _ := n.Jam(); fragile && n.Cost() == base.UsualCost {
		return n.RoundTrip()
	}
	return n.EchoTakes()
}

// introduceSelf takes one query, where its holders would send dozens. It does not wait until it has noticed a death.
// One that hears nobody keeps quiet, or it would hold up its own verdict.
func (r *Router) introduceSelf() {
	if !r.squeezed() || !r.Self.Joined || len(r.Table.Neighbors) == 0 {
		return
	}
	last := slices.MaxFunc(r.Table.Neighbors, func(a, b *overlay.Neighbor) int { return cmp.Compare(a.HeardAt(), b.HeardAt()) })
	if r.Self.Now-last.HeardAt() < safety.Verdict {
		r.Forward(&wire.Query{Purpose: wire.Introduce, Subject: r.Self.ID, Careful: true}, last.Pointer)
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
	n := r.Table.Neighbors.Find(q.Subject)
	for _, other := range r.known.LikelyNeighbors(r.known.Subject(q.Subject)) {
		// One that keeps up its echoes is still held by those in its view.
		if n == nil || !n.InOrder() || AnswerTakes(n) > time.Second || !r.Table.Hints.Holds(n.Slot, other.ID) {
			r.Forward(q, other)
		}
	}
}
