package sim

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/base/warm"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

const (
	// timerSlack delays a timer set for the past, so a core that asks for one cannot stop time.
	timerSlack = 50 * time.Microsecond
	// socketDatagrams is about what Linux's default receive buffer holds for a paused process.
	socketDatagrams = 128
	serialBits      = 40
	// A fleet under cachedFleet mostly stays in the cache.
	cachedFleet = 200
)

// driver is a Node as its core sees it. Its methods run on the workers, so
// they change only the node and its shard.
type driver struct{ *Node }

func (d driver) Send(to netip.AddrPort, datagram []byte) {
	n, w := d.Node, d.world
	packetBytes := link.PacketBytes(to, len(datagram))
	n.meterSent(len(datagram), packetBytes)
	if n.OnSend != nil {
		n.OnSend(to, datagram)
	}
	at, passed := n.link.Out(n.now, packetBytes, n.random)
	slot, toPort := w.route(to)
	var fromPort uint16
	if n.nat != nil {
		fromPort = n.nat.out(n.now, int32(slot))
	}
	receiver := w.lastAt(slot)
	if !passed || receiver == nobody || n.blockedFrom(receiver) {
		return
	}
	at += max(n.resolvedAt-n.now, 0)
	for range w.Mischief.copies(n.random) {
		arrival := happening{kind: reachesLink, datagram: n.shard.buffers.clone(datagram), receiver: int32(receiver), from: n.slot, to: int32(slot)}
		arrival.fromPort, arrival.toPort = fromPort, toPort
		n.shard.post(w, n.newEvent(max(at+w.leastDelay, n.now+minTransit)+w.Mischief.holdUp(n.random), arrival))
	}
}

func (d driver) Answer(answer search.Answer) {
	call := d.calls[answer.Tag]
	if call == nil {
		panic("the gateway answered a request twice, or one that was never made")
	}
	if answer.Outcome == search.Partial {
		if !call.ended {
			call.Heard(d.now, answer)
		}
		return
	}
	delete(d.calls, answer.Tag)
	// A denial is kept even if it is late, since it may be false.
	if denies := answer.Outcome == search.NotFound || answer.Outcome == search.Complete; !denies && d.missedTurnFor(call) {
		d.abort(call)
	}
	if !call.ended {
		call.Answer, call.Stalled = answer, d.stallOf(call)
		d.end(call)
	}
}

func (d driver) Notice(event base.Event) {
	if event.Kind != base.EventManySuspects { // As in the agent, that saves no peers.
		d.disk.saves.NoteChange(d.now, d.random)
	}
	d.disk.keyringDue = d.disk.keyringDue || event.Kind == base.EventRegisterChanged
	if d.world.OnEvent != nil {
		d.observe(observation{event: event})
	}
}

// clock is what the gateway's own monotonic clock reads.
func (n *Node) clock() base.Time { return n.now + n.clockOffset }

func (n *Node) newEvent(at time.Duration, what happening) event {
	n.serial++
	return event{At: at, Order: uint64(n.index)<<serialBits | n.serial, What: what}
}

func (n *Node) observe(o observation) {
	o.at, o.node = n.now, n
	n.shard.observations = append(n.shard.observations, o)
}

func (n *Node) enqueue(e event) {
	n.queue.Push(e)
	n.shard.wake(n, e.At)
}

// warm readies a node for its part of a window.
func (w *World) warm(n *Node) {
	if len(w.nodes) < cachedFleet {
		return
	}
	warm.Value(n)
	if g := n.current(); g != nil {
		g.Warm()
	}
}

// runTo handles all that is due before end, and returns when more is due.
func (n *Node) runTo(end time.Duration) time.Duration {
	for {
		next := min(n.queue.Earliest(), n.wakeAt, n.process.turnAt)
		if next >= end {
			return next
		}
		n.now = next
		n.shard.events++
		switch next {
		case n.queue.Earliest():
			n.handle(n.queue.Pop())
		case n.wakeAt:
			n.fireTimer()
		default:
			n.takeTurn()
		}
	}
}

func (n *Node) fireTimer() {
	n.measured.Wakeups++
	if !n.waitsForCPU() {
		n.advance()
		return
	}
	n.process.timerAt, n.wakeAt = n.now, never
	n.wantTurn(n.now)
}

func (n *Node) handle(e event) {
	switch what := &e.What; {
	case what.kind == callBegins:
		n.begin(what.call)
	case what.kind == callExpires:
		n.abort(what.call)
	case what.kind == powerFails:
		if n.now == n.powerFailsAt {
			n.halt()
		}
	case n.core == nil || what.to != n.slot:
	case what.kind == reachesLink && !n.admits(what):
	case what.kind == reachesLink:
		n.measured.ReceivedDatagrams++
		n.measured.ReceivedPacketBytes += uint64(link.PacketBytes(n.address, len(what.datagram)))
		// All addresses of a world are of one IP version.
		if at, passed := n.link.In(n.now-n.world.leastDelay, link.PacketBytes(n.address, len(what.datagram)), n.random); passed {
			what.kind, e.At = reachesSocket, max(at, n.now)
			n.queue.Push(e)
		}
	case n.waitsForCPU():
		if len(n.process.unread) < unreadDatagrams {
			n.process.unread = append(n.process.unread, e)
			n.wantTurn(n.now)
		} else if g := n.current(); g != nil {
			g.Dropped(1)
		}
	case !n.paused:
		n.receive(*what)
		n.advance()
	case n.buffered < socketDatagrams:
		if n.buffered == 0 {
			n.bufferedAt = n.now
		}
		n.buffered++
		n.act(n.receiving(n.world.sourceOf(what), what.datagram))
	}
}

func (n *Node) receive(arrival happening) {
	n.core.Receive(n.clock(), n.world.sourceOf(&arrival), arrival.datagram)
	n.shard.buffers.recycle(arrival.datagram)
}

func (n *Node) reportLag(lag time.Duration) { n.core.Lagged(n.clock(), lag) }

func (n *Node) receiving(from netip.AddrPort, datagram []byte) func() {
	return func() { n.core.Receive(n.clock(), from, datagram) }
}

// act calls into the core, or has that wait if the process is paused or needs its turn.
func (n *Node) act(action func()) {
	switch {
	case n.core == nil:
	case n.waitsForCPU():
		n.process.actions = append(n.process.actions, action)
		n.wantTurn(n.now)
	case n.paused:
		n.backlog = append(n.backlog, action)
	default:
		action()
		n.advance()
	}
}

// advance lets the core work, and sets the timer for its next turn.
func (n *Node) advance() {
	if n.disk.keyringDue {
		n.saveKeyring()
	}
	next := n.core.Advance(n.clock()) - n.clockOffset
	n.meterTable()
	if n.leaving && n.powerFailsAt == never && n.core.Left() {
		n.Save()
		n.halt()
		return
	}
	if n.now >= n.disk.saves.DueAt {
		n.Save()
	}
	if next <= n.now {
		next = n.now + timerSlack
	}
	n.wakeAt = min(next, n.disk.saves.DueAt)
	n.shard.wake(n, n.wakeAt)
}
