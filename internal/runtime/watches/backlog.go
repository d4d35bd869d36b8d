package watches

import (
	"unique"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// backlog is the events that wait for all readers together. Many watches are told the same, so each
// piece of news is held once, and an event that waits takes only two pointers. It is under the driver's mutex.
type backlog struct {
	count int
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
	// holders counts the queues that have it.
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

// queued is an event that waits for one reader.
type queued struct {
	*news
	*moment
}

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

// hold counts an event until it is released.
func (b *backlog) hold(said *news, at moment) queued {
	if b.newest == nil {
		b.newest = map[skipplus.ID]*news{}
	}
	if b.latest == nil || *b.latest != at {
		b.latest = new(at)
	}
	b.count++
	said.holders++
	b.newest[said.gateway.ID] = said
	return queued{said, b.latest}
}

// release also clears the events, so that the queue that they were cut from does not keep them.
func (b *backlog) release(events []queued) {
	for _, e := range events {
		if e.holders--; e.holders == 0 && b.newest[e.gateway.ID] == e.news {
			delete(b.newest, e.gateway.ID)
		}
	}
	clear(events)
	if b.count -= len(events); b.count == 0 {
		*b = backlog{} // A map never shrinks.
	}
}
