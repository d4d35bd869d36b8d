package watches

import (
	"unique"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// backlog is the events that wait for all readers together. Many watches are told the same in the same order, so the events
// form one chain, and each reader has only its stretches of that. It is under the driver's mutex.
type backlog struct {
	// count is the links that wait for some reader, and stretches those of all readers.
	count, stretches int
	last             *link
	// newest is the latest news of each gateway, for as long as it waits for any reader.
	newest map[skipplus.ID]*news
	latest *moment
}

// news is what an event says, in half the room, as a whole fleet's may wait. That never changes.
type news struct {
	gateway wire.Pointer
	profile alike.Text
	// gist is the rest, which most events have in common.
	gist unique.Handle[watch.Event]
	run  uint32
	// holders counts the links that have it.
	holders int32
}

func (n *news) event() watch.Event {
	e := n.gist.Value()
	e.Gateway, e.Run, e.Profile = n.gateway, n.run, n.profile
	return e
}

// moment is when an event came. Its fields are as in Event.
type moment struct {
	time     int64
	queuedAt base.Time
	// dating gives After and Outage, once the ledger has had the event.
	dating *entry
}

// queued is an event that waits.
type queued struct {
	*news
	*moment
}

// link is one in the chain.
type link struct {
	queued
	// next is nil once nobody holds this one, so that a slow reader does not keep all that has come since.
	next    *link
	readers int
}

// stretch is links in a row that wait for one reader.
type stretch struct {
	first *link
	count int
}

// queue is all that waits for one reader.
type queue struct {
	stretches []stretch
	last      *link
	count     int
}

// oldest is for one that is not empty.
func (q *queue) oldest() queued { return q.stretches[0].first.queued }

func (b *backlog) full() bool { return max(b.count, b.stretches) >= maxBacklog }

// newsOf returns the copy that waits already, if there is one.
func (b *backlog) newsOf(event watch.Event) *news {
	if known := b.newest[event.Gateway.ID]; known != nil && sameEvent(new(known.event()), &event) {
		return known
	}
	gist := event
	gist.Gateway, gist.Run, gist.Profile = wire.Pointer{}, 0, alike.Text{}
	gist.HeardAgo = 0 // It is only for the ledger, and would make each leaf's gist another.
	return &news{gateway: event.Gateway, profile: event.Profile, run: event.Run, gist: unique.Make(gist)}
}

func sameEvent(a, b *watch.Event) bool {
	return a.Kind == b.Kind && a.Gateway == b.Gateway && a.Run == b.Run && a.Returns == b.Returns && a.Twin == b.Twin && a.Unheard == b.Unheard &&
		a.Marks == b.Marks && a.Missed == b.Missed && a.Reason == b.Reason && a.Partitioned == b.Partitioned && a.Profile.Equal(b.Profile)
}

// offer lets readers who are told later share some news that waits.
func (b *backlog) offer(said *news) {
	if b.newest == nil {
		b.newest = map[skipplus.ID]*news{}
	}
	b.newest[said.gateway.ID] = said
}

// push adds an event to a reader's.
func (b *backlog) push(q *queue, said *news, at moment) {
	added := b.linkOf(said, at)
	added.readers++
	if q.count > 0 && q.last.next == added {
		q.stretches[len(q.stretches)-1].count++
	} else {
		q.stretches = append(q.stretches, stretch{added, 1})
		b.stretches++
	}
	q.last = added
	q.count++
}

// linkOf returns the last one if other readers have just been told the same, and else adds one.
func (b *backlog) linkOf(said *news, at moment) *link {
	if last := b.last; last != nil && last.news == said && last.queuedAt == at.queuedAt {
		if last.dating == nil && at.dating != nil {
			last.moment = &moment{last.time, last.queuedAt, at.dating}
		}
		return last
	}
	if b.latest == nil || *b.latest != at {
		b.latest = new(at)
	}
	added := &link{queued: queued{said, b.latest}}
	if b.last != nil {
		b.last.next = added
	}
	b.last = added
	b.count++
	said.holders++
	return added
}

// pop removes a reader's oldest event. There must be one.
func (b *backlog) pop(q *queue) queued {
	from := &q.stretches[0]
	taken := from.first
	from.first = taken.next
	if from.count--; from.count == 0 {
		from.first, q.stretches = nil, q.stretches[1:]
		b.stretches--
	}
	if q.count--; q.count == 0 {
		*q = queue{}
	}
	event := taken.queued
	if taken.readers--; taken.readers == 0 {
		b.unlink(taken)
	}
	return event
}

func (b *backlog) unlink(l *link) {
	if l.holders--; l.holders == 0 && b.newest[l.gateway.ID] == l.news {
		delete(b.newest, l.gateway.ID)
	}
	if *l = (link{}); b.last == l {
		b.last = nil
	}
	if b.count--; b.count == 0 {
		*b = backlog{} // A map never shrinks.
	}
}
