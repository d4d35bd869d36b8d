package route

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// Bundles could answer queries for one id at twice hotLoad times the budget, but a crowd fills the link before word of it has spread.
	hotLoad = 1.1
	// The neighbors are told at spareEvery while that lasts, with at most one datagram in spareShare.
	spareEvery, spareShare = 3 * time.Second, 8
	// Ranges go to a collector once they take crowdLoad of a member's budget, or busyLoad while its link is full.
	// They are counted over rangeMemories times a rate's memory.
	crowdLoad, busyLoad, rangeMemories = 0.3, 0.15, 8
	// They go at once after rushRanges in one memory, which is more than a single Open stands for.
	// In the half second that a sudden crowd takes to show otherwise, its calls would overrun a feeder's core.
	rushRanges = maxNear * 5 / 8
	// With long chains they go only from provedLoad. Each stranger that gets a list asks every member for its chain,
	// which no lender could carry, while answers to calls leave in bundles.
	provedLoad = 2 * hotLoad
	// A member that is short of CPU bears only lagLoad, since its whole feeder may share its core.
	lagLoad = 0.01
	// All collectors together call a member every callEvery, or every lagCallEvery if it is short of CPU.
	callEvery, lagCallEvery = 40 * time.Millisecond, 100 * time.Millisecond
	// One collector can send a list every collectEvery, besides its calls.
	collectEvery, maxCollectors = 40 * time.Millisecond, 16
)

// demand measures the queries that end at this gateway.
type demand struct {
	// subject draws more of them than all others together, if any does. queries is its lead.
	subject  skipplus.ID
	queries  base.Rate
	sparedAt base.Time
	// ranges has a long memory, and rush the usual one.
	ranges, rush base.Rate
	// calledForAt is when this gateway last called members for an origin.
	calledForAt base.Time
}

// count notes a query that ends here. If its subject draws too many, the neighbors are told to share them out.
func (r *Router) count(q *wire.Query) {
	d, now := &r.demand, r.Self.Now
	switch {
	case q.Way == wire.ByID:
		return
	case q.Subject == d.subject && q.Purpose == wire.Call:
		d.queries.Add(now, 1) // its weight is that of a range's crowd, which collectors gather already
	case q.Subject == d.subject:
		d.queries.Add(now, float64(max(q.Weight, 1)))
	case d.queries.LevelAt(now) < 1:
		d.subject, d.queries = q.Subject, base.Rate{Level: 1, At: now}
	default:
		d.queries.Add(now, -1)
	}
	most := hotLoad
	if r.Table.Spares(d.subject) || r.Detector.Doubting() {
		most /= 2 // so that it stays spared, or since repair is about to take half
	}
	if d.queries.Share(now, r.Pacer.Takes(1)) < most || (now-d.sparedAt).Abs() < max(spareEvery, r.Pacer.Takes(spareShare*len(r.Table.Neighbors))) {
		return
	}
	if !q.Doubt && r.Table.Neighbors.Find(d.subject) != nil && !r.narrow(d.subject) {
		return // a keeper is meant to get many, and its subject says when it is too popular
	}
	if r.Table.KnownAsNarrow() || r.Pacer.Takes(len(r.Table.Neighbors)) > spareEvery*2/3 {
		return // the telling would hold up its answers for seconds, and its neighbors know that it is slow
	}
	d.sparedAt = now
	r.Table.Spare(d.subject, 0)
	r.tellNeighbors(&wire.Spare{Subject: d.subject, Rest: wire.SpanOf(r.Pacer.Takes(len(r.Table.Neighbors)) * 3 / 4), Onward: true})
}

// OnSpare takes in word of a popular id, and passes it to all who know of that id through this gateway.
func (r *Router) OnSpare(m *wire.Spare) {
	news := r.Table.Spare(m.Subject, m.Rest.Duration())
	if (news || r.Pacer.Lossy()) && m.Onward && !r.narrow(r.Self.ID) {
		r.tellNeighbors(&wire.Spare{Subject: m.Subject, Rest: m.Rest})
	}
}

func (r *Router) narrow(id skipplus.ID) bool { return r.Table.PaceOf(id) == overlay.Narrow }

func (r *Router) tellNeighbors(m *wire.Spare) {
	if r.Pacer.Narrow() {
		return // on a shared channel every id seems popular, and the notices would fill it
	}
	for _, n := range r.Table.Neighbors {
		if n.ID != m.Subject && !n.Doubted() && (m.Onward || !r.narrow(n.ID)) {
			r.Pacer.Post(pacer.Chores, n.Address, m)
		}
	}
	r.Self.RepairSoon()
}

// collectors counts a range's query, and returns how many collectors the ranges need, which is none while they are few.
// A range opens at two of its ids, dead or alive, and then calls all the living. So an Open stands for half as many ranges as there are ids.
func (r *Router) collectors(q *wire.Query, named int) uint8 {
	weight, now := max(int(q.Weight), 1), r.Self.Now/rangeMemories
	if q.Purpose == wire.Open {
		weight = min(max(named, r.listed(q.Range)), maxNear) / 2
	}
	r.demand.rush.Add(r.Self.Now, float64(weight))
	r.demand.ranges.Add(now, float64(weight))
	return r.crowd()
}

// crowd returns how many collectors the ranges need. While one's call stands, each further range costs this gateway nothing there.
func (r *Router) crowd() uint8 {
	now := r.Self.Now / rangeMemories
	if r.squeezed() {
		return 1 // the calls to a whole feeder cross one channel
	}
	// A single Open would pass for a crowd on a slow link.
	rate := base.Rate{Level: r.demand.ranges.LevelAt(now) - maxNear/2, At: now}
	most := crowdLoad
	switch {
	case r.Self.LongChain && !r.Pacer.Slowed():
		most = provedLoad
	case r.shortOfCPU():
		most = lagLoad
	case r.Pacer.State() >= pacer.Full:
		most = busyLoad
	}
	needed := collectorsFor(&r.demand.ranges, now)
	switch {
	case rate.Share(now, r.Pacer.Takes(1))/rangeMemories >= most || r.standing.collected():
		return needed
	case r.demand.rush.LevelAt(r.Self.Now) > rushRanges && !r.Self.LongChain && !r.Pacer.Slowed():
		return max(needed, knownCollectors)
	}
	return 0
}

// collectorsFor returns how many it takes to serve some ranges, whose clock runs rangeMemories times slower.
func collectorsFor(ranges *base.Rate, now base.Time) uint8 {
	return uint8(min(1+ranges.Share(now, collectEvery)/rangeMemories, maxCollectors))
}

// collectorsRest is how long each of so many collectors is to leave this gateway alone, so that its load does not grow with their number.
func (r *Router) collectorsRest(collectors uint8) base.Time {
	switch {
	case r.Pacer.Slowed():
		return r.Pacer.Takes(maxCollectors) // so that its link carries the calls of as many as there can be
	case r.shortOfCPU():
		return base.Time(collectors) * lagCallEvery
	}
	return base.Time(collectors) * callEvery
}

// shortOfCPU outlasts a lag that recurs by some seconds, or the crowd would return as soon as collectors had ended that.
func (r *Router) shortOfCPU() bool { return !r.Self.Calm() && r.Self.Warns(base.WarnShortOfCPU) }

// listed counts the roster's ids in a range, up to maxNear.
func (r *Router) listed(ids skipplus.Range) (count int) {
	for range r.Roster.Within(ids) {
		if count++; count == maxNear {
			break
		}
	}
	return count
}
