package sim

import (
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// shard is a set of gateways that one worker runs at a time.
type shard struct {
	index int
	nodes []*Node
	// due[i] is when nodes[i] next has work. Scanning it costs less than keeping a heap.
	due         []time.Duration
	earliestDue time.Duration
	// outboxes hold datagrams by phase and receiving shard.
	outboxes     [2][][]event
	earliestSent time.Duration
	// observations are being gathered, while those reported are being handed out.
	observations, reported []observation
	// events counts what the last window handled.
	events    int
	buffers   buffers
	workspace gateway.Workspace
}

func newShard(index, count int) *shard {
	return &shard{
		index: index, earliestDue: never, earliestSent: never,
		outboxes: [2][][]event{make([][]event, count), make([][]event, count)},
	}
}

func (s *shard) add(n *Node) {
	n.shard, n.place = s, len(s.nodes)
	s.nodes, s.due = append(s.nodes, n), append(s.due, never)
}

// post hands a datagram to its receiver's shard, which collects it in the next window.
func (s *shard) post(w *World, e event) {
	box := &s.outboxes[w.phase][w.homes[e.What.receiver]]
	*box = append(*box, e)
	s.earliestSent = min(s.earliestSent, e.At)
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
			w.nodes[e.What.receiver].enqueue(e)
		}
		clear(*box)
		*box = (*box)[:0]
	}
	if s.earliestDue >= end {
		return
	}
	earliest := never
	for i, due := range s.due {
		if due < end {
			if n := s.nodes[i]; n.team != nil {
				earliest = min(earliest, n.team.runTo(end))
			} else {
				w.warm(n)
				s.due[i] = n.runTo(end)
			}
		}
		earliest = min(earliest, s.due[i])
	}
	s.earliestDue = earliest
}

type eventKind uint8

const (
	// reachesLink: a datagram has crossed its sender's link and met its receiver's. That is handled
	// the least link delay later, which is still in time, and lets windows be twice as long.
	reachesLink eventKind = iota
	reachesSocket
	callBegins
	callExpires
	powerFails
)

// event is something that will happen to one gateway. Its Order is the index
// of the gateway that made it, then its serial number there.
type event = agenda.Entry[happening]

// happening names gateways by index and addresses by slot, so that an event fills one cache line.
type happening struct {
	datagram []byte
	call     *Call
	receiver int32
	from, to int32
	// fromPort and toPort are zero, unless they are a NAT's.
	fromPort, toPort uint16
	kind             eventKind
}
