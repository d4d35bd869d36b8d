package search

import (
	"container/list"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

const (
	// A query that is let in is paid for with the time that so many datagrams take: leastToll while all is well, since some
	// share a datagram, fullToll while this gateway's budget is spent, and up to strainToll as the fleet's are.
	leastToll, fullToll, strainToll = 0.5, 2, 12
	// mostCharged is the largest feeder. A longer page waits for room as it goes.
	mostCharged = 64
	// A center calls the members of feeders itself while that takes up to feedersShare of its budget.
	feedersShare = 0.25
	// Once a request has been held for standing, the queue is not a burst. The newest then go first, as they can still end in time.
	standing = 500 * time.Millisecond
)

// class is a kind of request that must not wait behind the others.
type class uint8

const (
	lookups class = iota
	ranges
	// holes are the ranges that have just run out of time.
	holes
	// watches are the searches that this gateway makes for those.
	watches
	classes
)

// lobby is the one place where new work waits. A request costs the fleet nothing until it is let in, and that is no faster
// than the fleet can finish it. Those that are the same leave as one search, so a longer queue makes each of them cheaper.
type lobby struct {
	parts
	guests guests
	// debts are each class's queries that were let in and are not yet paid for, as of paidAt.
	debts  [classes]float64
	paidAt base.Time
	// lookAt is when the guests are next looked at.
	lookAt base.Time
	// members counts those of the feeders that clients have asked for.
	members base.Rate
	// rangesLeftAt is when those last left wholesale.
	rangesLeftAt base.Time
}

// guests are the searches that have not begun.
type guests struct {
	// queues hold each as a *search, in order of began, which is when it took its place.
	queues  [classes]list.List
	byTopic map[topic]*list.Element
	waiters int
}

// pay has the classes in debt share the time that has passed. behind says that some searches are short of room.
func (l *lobby) pay(behind bool) {
	now, toll, debtors := l.Self.Now, max(l.Pacer.Strain()*strainToll, leastToll), 0.0
	if behind || l.Pacer.Room() <= l.Pacer.Waiting(pacer.Queries)+l.Pacer.Waiting(pacer.Notices) {
		toll = max(toll, fullToll)
	}
	for _, debt := range l.debts {
		if debt > 0 {
			debtors++
		}
	}
	paid := float64(now-l.paidAt) / (toll * max(debtors, 1) * float64(l.Pacer.Takes(1)))
	for i, debt := range l.debts {
		if l.debts[i] = debt - paid; !(l.debts[i] > 0 && l.debts[i] < float64(l.Self.Budget+2*mostCharged)) {
			l.debts[i] = 0 // paid, or junk
		}
	}
	l.paidAt = now
}

// open reports whether a class's next search may begin.
func (l *lobby) open(in class) bool { return l.debts[in] < float64(l.Pacer.Budget()) }

// short reports whether any guests wait for room. Those that only gather do not.
func (l *lobby) short() bool {
	for in := range classes {
		if l.guests.any(in) && !l.open(in) {
			return true
		}
	}
	return false
}

// admits reports whether a new request may begin at once. A hurried one does not wait for others to gather.
func (l *lobby) admits(in class, hurried bool) bool {
	if l.wholesale(in) {
		return l.open(in) && hurried
	}
	return l.open(in) && !l.guests.any(in)
}

// charge counts a search that has begun, with a query for each gateway that it expects.
func (l *lobby) charge(s *search) {
	queries := min(max(len(s.entries), 1), mostCharged)
	if s.class == ranges && l.Center() {
		l.members.Add(l.Self.Now, float64(queries*len(s.waiters)))
	}
	if s.wholesale && s.delegate.byCollector() {
		queries = 1
	}
	l.debts[s.class] += float64(queries)
}

// wholesale reports whether a center is asked for more feeders than it can call one by one. They then leave once a round, and equal ones as one.
// One that only a single client waits for goes to a collector, whose list takes a tenth of the datagrams.
func (l *lobby) wholesale(in class) bool {
	return in == ranges && l.Center() && l.members.Share(l.Self.Now, l.Pacer.Takes(1)) > feedersShare
}

// gathers reports whether a class's guests must wait for others of their kind.
func (l *lobby) gathers(in class) bool {
	return l.wholesale(in) && l.rangesLeftAt < l.Self.Now && l.Self.Now < l.rangesLeftAt+l.Self.Round
}

// hold adds a request. One for the same topic that has been passed over becomes the newest again.
func (g *guests) hold(s *search, w waiter) {
	if g.byTopic == nil {
		g.byTopic = map[topic]*list.Element{}
	}
	queue, place := &g.queues[s.class], g.byTopic[s.topic]
	if place == nil {
		place = queue.PushBack(s)
		g.byTopic[s.topic], s.began = place, w.since
	}
	if s = place.Value.(*search); w.since-s.began > standing {
		queue.MoveToBack(place)
		s.began = w.since
	}
	s.waiters = append(s.waiters, w)
	g.waiters++
}

func (g *guests) any(in class) bool { return g.queues[in].Len() > 0 }

// next removes the guest of a class whose turn it is. There must be one.
func (g *guests) next(in class, now base.Time) *search {
	place := g.queues[in].Front()
	if now-place.Value.(*search).began > standing {
		place = g.queues[in].Back()
	}
	return g.remove(place)
}

func (g *guests) remove(place *list.Element) *search {
	s := place.Value.(*search)
	g.queues[s.class].Remove(place)
	delete(g.byTopic, s.topic)
	g.waiters -= len(s.waiters)
	return s
}

// dismiss removes the waiters that are chosen, and the guests that are left with none.
func (g *guests) dismiss(chosen func(waiter) bool) {
	for in := range classes {
		for place := g.queues[in].Front(); place != nil; {
			s, this := place.Value.(*search), place
			place = place.Next()
			g.waiters -= len(s.waiters)
			s.waiters = slices.DeleteFunc(s.waiters, chosen)
			if g.waiters += len(s.waiters); len(s.waiters) == 0 {
				g.remove(this)
			}
		}
	}
}
