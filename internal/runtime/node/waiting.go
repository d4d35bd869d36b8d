package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

const (
	// The core looks at all its requests to cancel any. So it is told once a round, or when one in canceledOneIn is canceled.
	canceledOneIn = 8
	// The deadlines are looked through with a rest of restPerClient for each, which is a hundred times what that takes.
	restPerClient = time.Microsecond
)

// waitingRoom holds the clients whose requests are under way.
type waitingRoom struct {
	clients map[uint64]client
	// deadline is not after any client's that is yet to come, but for that rest.
	deadline base.Time
	// canceled are those that the core still holds. It was last told of some at toldAt.
	canceled map[uint64]bool
	toldAt   base.Time
}

type client struct {
	done     func(search.Answer)
	deadline base.Time
}

func newWaitingRoom() waitingRoom {
	return waitingRoom{clients: map[uint64]client{}, deadline: agenda.Never, toldAt: base.LongAgo}
}

func (w *waitingRoom) admit(tag uint64, c client) {
	w.clients[tag], w.deadline = c, min(w.deadline, c.deadline)
}

func (w *waitingRoom) answer(answer search.Answer) {
	if c, ok := w.clients[answer.Tag]; ok {
		if answer.Outcome != search.Partial {
			w.take(answer.Tag)
		}
		c.done(answer)
	}
}

func (w *waitingRoom) take(tag uint64) (c client, ok bool) {
	c, ok = w.clients[tag]
	if delete(w.clients, tag); len(w.clients) == 0 {
		w.deadline = agenda.Never
	}
	return c, ok
}

// passDeadline moves on to the first deadline after now.
func (w *waitingRoom) passDeadline(now base.Time) {
	w.deadline = agenda.Never
	for _, c := range w.clients {
		if c.deadline > now {
			w.deadline = min(w.deadline, c.deadline)
		}
	}
	if len(w.clients) >= crowdOfClients {
		w.deadline = max(w.deadline, now+base.Time(len(w.clients))*restPerClient)
	}
}

func (w *waitingRoom) dismissAll(reason search.Reason) {
	for tag := range w.clients {
		w.answer(search.Answer{Tag: tag, Outcome: search.Retry, Reason: reason})
	}
}

// Cancel ends requests that nobody waits for any more, and soon frees what the core holds for them.
// Their callbacks are not called after it returns. A request that has ended is passed over.
func (n *Node) Cancel(tags ...uint64) { n.turn(func() { n.cancel(tags) }) }

func (n *Node) cancel(tags []uint64) {
	if arrivals := n.gathering.take(); len(arrivals) > 0 {
		n.stir()
		n.admit(arrivals)
	}
	w := &n.waiting
	for _, tag := range tags {
		if _, ok := w.take(tag); !ok {
			continue
		}
		if w.canceled == nil {
			w.canceled = map[uint64]bool{}
		}
		w.canceled[tag] = true
	}
	n.passOnCancels()
}

// passOnCancels tells the core of the canceled requests, if that is due.
func (n *Node) passOnCancels() {
	w := &n.waiting
	canceled := w.canceled
	if len(canceled) == 0 || len(canceled)*canceledOneIn < len(w.clients) && n.now < w.toldAt+n.meter.Round {
		return
	}
	w.canceled, w.toldAt = nil, n.now
	n.stir()
	n.role.Cancel(n.now, func(tag uint64) bool { return canceled[tag] })
}
