package node

import (
	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// waitingRoom holds the clients whose requests are under way.
type waitingRoom struct {
	clients map[uint64]client
	// deadline is not after any client's that is yet to come.
	deadline base.Time
}

type client struct {
	done     func(search.Answer)
	deadline base.Time
}

func newWaitingRoom() waitingRoom {
	return waitingRoom{clients: map[uint64]client{}, deadline: agenda.Never}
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
}

func (w *waitingRoom) dismissAll(reason search.Reason) {
	for tag := range w.clients {
		w.answer(search.Answer{Tag: tag, Outcome: search.Retry, Reason: reason})
	}
}

// Cancel ends requests that nobody waits for any more, and frees what the core holds for them.
// Their callbacks are not called after it returns. A request that has ended is passed over.
func (n *Node) Cancel(tags ...uint64) { n.turn(func() { n.cancel(tags) }) }

func (n *Node) cancel(tags []uint64) {
	n.stir()
	n.admit(n.gathering.take())
	canceled := map[uint64]bool{}
	for _, tag := range tags {
		if _, ok := n.waiting.take(tag); ok {
			canceled[tag] = true
		}
	}
	if len(canceled) > 0 {
		n.role.Cancel(n.now, func(tag uint64) bool { return canceled[tag] })
	}
}
