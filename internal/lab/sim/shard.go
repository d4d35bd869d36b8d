package sim

import (
	"net/netip"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/gateway"
)

// shard is a set of gateways that one worker runs at a time.
type shard struct {
	index int
	nodes []*Node
	// due[i] is when nodes[i] next has work. Scanning it costs less than keeping a heap.
	due         []time.Duration
	earliestDue time.Duration
	// outboxes hold datagrams by phase and receiving shard.
	outboxes     [2][][]*event
	earliestSent time.Duration
	observations []observation
	// events counts what the last window handled.
	events    int
	workspace gateway.Workspace
}

func newShard(index, count int) *shard {
	return &shard{
		index: index, earliestDue: never, earliestSent: never,
		outboxes: [2][][]*event{make([][]*event, count), make([][]*event, count)},
	}
}

func (s *shard) add(n *Node) {
	n.shard, n.place = s, len(s.nodes)
	s.nodes, s.due = append(s.nodes, n), append(s.due, never)
}

// post hands a datagram to its receiver's shard, which collects it in the next window.
func (s *shard) post(phase int, e *event) {
	box := &s.outboxes[phase][e.receiver.shard.index]
	*box = append(*box, e)
	s.earliestSent = min(s.earliestSent, e.at)
}

// wake makes sure that n runs at the given time, if not sooner.
func (s *shard) wake(n *Node, at time.Duration) {
	s.due[n.place] = min(s.due[n.place], at)
	s.earliestDue = min(s.earliestDue, at)
}

// run collects the last window's datagrams, then runs each gateway up to end.
func (s *shard) run(w *World, end time.Duration) {
	s.events, s.earliestSent = 0, never
	for _, sender := range w.shards {
		box := &sender.outboxes[w.phase^1][s.index]
		if len(*box) == 0 {
			continue
		}
		for _, e := range *box {
			e.receiver.enqueue(e)
		}
		*box = (*box)[:0]
	}
	if s.earliestDue >= end {
		return
	}
	earliest := never
	for i, due := range s.due {
		if due < end {
			due = s.nodes[i].runTo(end)
			s.due[i] = due
		}
		earliest = min(earliest, due)
	}
	s.earliestDue = earliest
}

type eventKind uint8

const (
	// reachesLink: a datagram has crossed its sender's link and meets its receiver's.
	reachesLink eventKind = iota
	reachesSocket
	callBegins
	callExpires
)

// event is something that will happen to one gateway.
type event struct {
	at time.Duration
	// order breaks ties: the index of the gateway that made the event, then its serial number there.
	order    uint64
	kind     eventKind
	receiver *Node
	from, to netip.AddrPort
	datagram []byte
	call     *Call
}

// events recycles events along with their datagram buffers.
var events = sync.Pool{New: func() any { return new(event) }}

// eventQueue implements heap.Interface, earliest first.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}
func (q *eventQueue) Push(e any) { *q = append(*q, e.(*event)) }
func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return e
}

func (q eventQueue) earliest() time.Duration {
	if len(q) == 0 {
		return never
	}
	return q[0].at
}
