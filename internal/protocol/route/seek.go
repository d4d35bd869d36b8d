package route

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/known"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// fewStrangers is how many lookups of ids that it does not know a gateway may have had within RateMemory, and still send one along the line.
const fewStrangers = 1.5

// Unless the origin's path is slow, no more than lineReach known gateways may lie in between. So only a few dozen do it for any one gap.
const lineReach = 48

// seek takes a query toward those who know its subject.
func (r *Router) seek(q *wire.Query, failures uint8) {
	joining := q.Arrival && q.Subject == q.Range.From
	switch {
	case q.Collect: // its subject is only a name for its home
	case q.Subject == r.Self.ID && !joining:
		r.speak(q)
		return
	case q.Arrival && r.bequeath(q):
		return
	case !joining && r.reach(q, failures):
		return
	case q.Way == wire.Referred:
		return // it came by no rule that rules out a loop
	case q.Lookup && r.Claims.Covers(q.Subject) && r.Claims.Vouches(base.SideOf(r.Self.ID, q.Subject)):
		r.end(q)
		return
	case r.keepsToLine(q, failures):
		q.Way = wire.ByID
		r.follow(q, failures)
		return
	}
	subject := r.known.Subject(q.Subject)
	if next, kinship, ok := r.known.Kin(subject, 0); ok && kinship.Above(r.known.Own(subject)) {
		r.pass(q, next, failures)
		return
	}
	if q.Collect {
		r.Crowds.Collect(q)
		return
	}
	if q.Lookup && r.Crowds.Unheard(q) {
		return
	}
	if (q.Doubt || q.Arrival) && !r.Replier.Busy() {
		aside := *q
		aside.Way, aside.Careful = wire.Referred, false
		others := r.known.OtherWitnesses(subject)
		if q.Arrival { // this gateway may have become the best kin only now, and a joiner asks but once
			kin, _ := r.known.BestKin(subject, known.MaxKin)
			others = append(slices.DeleteFunc(kin, func(p wire.Pointer) bool { return slices.Contains(others, p) }), others...)
		}
		for _, next := range others {
			if next.Address != r.lastHop && !q.MayHavePassed(next.ID) {
				r.Forward(&aside, next)
			}
		}
	}
	r.answer(q, &wire.Report{Fate: wire.Unknown, Run: []wire.Pointer{{ID: q.Subject}}})
}

// keepsToLine reports whether a lookup that has come by id goes on so. Then an absent id's flanks are asked without waiting for its kin.
// Only a first copy does that, and only far from the dead and while few come this way, since a dead district's crowd would drown its flanks.
func (r *Router) keepsToLine(q *wire.Query, failures uint8) bool {
	if !q.Lookup || q.Hops != 1 || q.Copy != 0 || q.Direct || failures > 0 || r.Witness.Bereaved() {
		return false
	}
	var room [lineReach + 1]wire.Pointer
	between := skipplus.Range{From: min(r.Self.ID, q.Subject), To: max(r.Self.ID, q.Subject)}
	if base.Time(q.Cost)*wire.PaceUnit <= base.SlowRoundTrip && len(r.known.Within(room[:0], between, len(room))) > lineReach {
		return false
	}
	r.strangers.Add(r.Self.Now, 1)
	return r.strangers.Level <= fewStrangers
}

// pass sends a query on to another gateway than its subject.
func (r *Router) pass(q *wire.Query, next wire.Pointer, failures uint8) {
	if !r.Crowds.Intercept(q, next.ID) {
		r.Self.Counters.Forwarded++
		r.relay(q, next, failures)
	}
}

// reach acts on what this gateway knows of a query's subject, and reports false if that is nothing.
func (r *Router) reach(q *wire.Query, failures uint8) bool {
	if !q.Arrival && r.testify(q) { // a joiner's own obituaries tell no other witness
		return true
	}
	n := r.Table.Neighbors.Find(q.Subject)
	if n != nil && q.Canvass && (n.Suspect(r.Self.Now) || r.pace.slow(n) && !q.Range.Contains(n.ID)) && !r.Witness.HasClaims(n.ID) {
		return false // the edge is new, and it is dead or slow to tell its claims, so another witness must speak for it
	}
	if n == nil && len(r.Table.Hints.WithID(q.Subject)) == 0 {
		return false
	}
	subject, trusted := r.known.Find(q.Subject)
	switch {
	case r.Crowds.Intercept(q, q.Subject):
	case trusted && !q.Doubt:
		r.Self.Counters.Forwarded++
		r.Forward(q, subject) // nothing is gained by going around it, and a popular one would pay for the receipts
	case n != nil:
		r.try(q, n)
	case q.Way != wire.Referred && r.refer(q, failures):
	case trusted:
		r.Forward(q, subject)
	default:
		return false
	}
	return true
}

// refer sends a query to a neighbor that holds its subject, and so can judge it. The farthest from it is likeliest to have outlived it.
func (r *Router) refer(q *wire.Query, failures uint8) bool {
	var best *overlay.Neighbor
	for n := range r.known.Holders(q.Subject) {
		if !q.MayHavePassed(n.ID) && (best == nil || skipplus.Distance(n.ID, q.Subject) > skipplus.Distance(best.ID, q.Subject)) {
			best = n
		}
	}
	if best != nil {
		referred := *q
		referred.Way = wire.Referred
		if !r.Crowds.Intercept(&referred, best.ID) {
			r.relayAs(q, &referred, best.Pointer, failures)
		}
	}
	return best != nil
}

// try sends a query to a neighbor that may be dead, and keeps it for the verdict.
func (r *Router) try(q *wire.Query, n *overlay.Neighbor) {
	if pace := n.EchoTakes(); q.Lookup && q.Doubt && !q.Detour && r.pace.slow(n) && q.Origin.IsValid() && base.Time(q.Cost)*wire.PaceUnit < pace {
		// The origin doubted too soon, and more queries would only fill a slow link.
		r.answer(q, &wire.Report{Fate: wire.Unknown, Run: []wire.Pointer{n.Pointer}, Due: wire.InPaceUnits(pace)})
		return
	}
	if q.Canvass && r.pace.slow(n) && n.InOrder() && !q.Range.Contains(n.ID) && !r.pace.silent(n) {
		last := r.Witness.Suspicion(n) // only its claims are wanted
		last.Due = wire.InPaceUnits(base.MinSilence)
		r.answer(q, &last)
		return
	}
	silent := r.pace.silent(n)
	if silent {
		r.Detector.Probe(n)
	}
	if n.Doubted() && !q.Canvass {
		r.Crowds.Count(q)
	}
	if !n.Doubted() || !r.Replier.Busy() {
		r.Forward(q, n.Pointer)
	}
	if !q.Arrival { // a joiner must come again, to have the obituary amended
		r.parked.add(r.Self, q, r.lastHop)
	}
	if n.Doubted() || q.Canvass && (silent || r.pace.slow(n)) {
		m := r.Witness.Suspicion(n)
		m.Due = wire.InPaceUnits(r.pace.verdictIn(n))
		r.answer(q, &m)
	}
}

// testify answers a query from its subject's obituary, and reports whether there is one to go by.
func (r *Router) testify(q *wire.Query) bool {
	m, ok := r.Witness.Verdict(q.Subject)
	if !ok || q.Canvass && !r.Witness.HasClaims(q.Subject) {
		return false
	}
	if !q.Origin.IsValid() && r.Pacer.RoundTrip() > base.SlowRoundTrip {
		return false // word of a return may still be on its way here. Another's query would come behind it, but its own does not
	}
	if !q.Canvass {
		r.Crowds.Count(q)
	}
	if m.Hoping = m.Hoping && !r.Replier.Busy(); m.Hoping {
		hope := *q
		hope.Way, hope.Receipt = wire.Referred, 1<<15 // any datagram from it ends the denials
		r.Forward(&hope, m.Run[0])
	}
	r.answer(q, &m)
	return true
}

// bequeath gives a joiner the obituary that it asks for, and then amends all that cover the joiner.
func (r *Router) bequeath(q *wire.Query) bool {
	m, ok := r.Witness.Bequest(q.Subject, q.Range.From)
	if ok {
		r.answer(q, &m)
	}
	r.Witness.Arrived(q.Range.From, true)
	return ok
}

// speak gives this gateway's own word to a query that asks for it by id.
func (r *Router) speak(q *wire.Query) {
	m := wire.Report{Run: []wire.Pointer{q.To}, Twin: r.Self.TwinAt()}
	if q.Range == (skipplus.Range{From: r.Self.ID, To: r.Self.ID}) {
		m.Profile = r.Profile
	}
	if q.Lookup {
		r.Crowds.Count(q)
	} else {
		m.Left, m.Right = r.Claims.Bound(base.Left), r.Claims.Bound(base.Right)
	}
	if q.Arrival {
		r.Witness.Arrived(q.Range.From, true)
	}
	r.answer(q, &m)
}
