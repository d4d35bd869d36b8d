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
	// Once a request has been held for standing, the queue is not a burst. The newest then go first, as they can still end in time.
	standing = 500 * time.Millisecond
)

// lobby is the one place where new work waits. A request costs the fleet nothing until it is let in, and that is no faster
// than the fleet can finish it. Those that are the same leave as one search, so a longer queue makes each of them cheaper.
type lobby struct {
	parts
	guests guests
	// debt is the queries that were let in and are not yet paid for, as of paidAt.
	debt   float64
	paidAt base.Time
	// lookAt is when the guests are next looked at.
	lookAt base.Time
}

// guests are the searches that have not begun.
type guests struct {
	// queue holds each as a *search, in order of began, which is when it took its place.
	queue   list.List
	byTopic map[topic]*list.Element
	waiters int
}

// hold adds a request to the guests. One for the same topic that has been passed over becomes the newest again.
func (l *lobby) hold(s *search, w waiter) {
	g := &l.guests
	if g.byTopic == nil {
		g.byTopic = map[topic]*list.Element{}
	}
	place := g.byTopic[s.topic]
	if place == nil {
		place = g.queue.PushBack(s)
		g.byTopic[s.topic], s.began = place, w.since
	}
	if s = place.Value.(*search); w.since-s.began > standing {
		g.queue.MoveToBack(place)
		s.began = w.since
	}
	s.waiters = append(s.waiters, w)
	g.waiters++
}

// open reports whether a search may begin. behind says that some which have are short of room.
func (l *lobby) open(behind bool) bool {
	now, toll := l.Self.Now, max(l.Pacer.Strain()*strainToll, leastToll)
	if behind || l.Pacer.Room() <= l.Pacer.Waiting(pacer.Queries)+l.Pacer.Waiting(pacer.Notices) {
		toll = max(toll, fullToll)
	}
	l.debt -= float64(now-l.paidAt) / (toll * float64(l.Pacer.Takes(1)))
	if l.paidAt = now; !(l.debt > 0 && l.debt < float64(l.Self.Budget+2*mostCharged)) {
		l.debt = 0 // paid, or junk
	}
	return l.debt < float64(l.Pacer.Budget())
}

// charge counts a search that has begun, with a query for each gateway that it expects.
func (l *lobby) charge(s *search) { l.debt += float64(min(max(len(s.entries), 1), mostCharged)) }

// next removes the guest whose turn it is. There must be one.
func (l *lobby) next() *search {
	place := l.guests.queue.Front()
	if l.Self.Now-place.Value.(*search).began > standing {
		place = l.guests.queue.Back()
	}
	return l.guests.remove(place)
}

func (g *guests) remove(place *list.Element) *search {
	s := g.queue.Remove(place).(*search)
	delete(g.byTopic, s.topic)
	g.waiters -= len(s.waiters)
	return s
}

// dismiss removes the waiters that are chosen, and the guests that are left with none.
func (g *guests) dismiss(chosen func(waiter) bool) {
	for place := g.queue.Front(); place != nil; {
		s, this := place.Value.(*search), place
		place = place.Next()
		g.waiters -= len(s.waiters)
		s.waiters = slices.DeleteFunc(s.waiters, chosen)
		if g.waiters += len(s.waiters); len(s.waiters) == 0 {
			g.remove(this)
		}
	}
}
