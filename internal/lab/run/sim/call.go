package sim

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// answerGrace is how long after its deadline a call is given up as lost.
const answerGrace = 2 * time.Second

// Call is one request of a client to its gateway.
type Call struct {
	// IsRange asks for a page of Range. Otherwise the call looks up Range.From.
	IsRange bool
	Range   skipplus.Range
	// Timeout and Limit take the gateway's defaults if zero.
	Timeout time.Duration
	Limit   int
	// MaxAge lets a leaf that has run so lately be found with no call.
	MaxAge time.Duration
	// Trace asks for a lookup's path, and Detailed for a range's profiles.
	Trace, Detailed bool
	// Heard, if set, makes a range a stream. It is given each partial answer, on its gateway's worker.
	Heard func(at time.Duration, partial search.Answer)
	// Inquiry, if set, makes the call that in place of a lookup.
	Inquiry *gateway.InquiryRequest
	// Done, if set, is called between windows once the call has ended.
	Done func(*Call)

	// The world fills in the rest.
	Origin       *Node
	Began, Ended time.Duration
	Answer       search.Answer
	// Aborted says that the origin was off, lost power, or missed the deadline.
	Aborted bool
	// Stalled is how long past its deadline the origin was waiting for the turn in which it answered.
	Stalled time.Duration
	// Finished is set along with the call of Done.
	Finished bool

	ended bool
	// dueAt is the deadline that the core was given.
	dueAt time.Duration
	// lingers says that an event or the core may still refer to the call after its end, so it cannot be used again.
	lingers bool
	// client is set for a request of a scenario.
	client *client
}

// LookupCall returns a call that looks up an id.
func LookupCall(id skipplus.ID) *Call { return &Call{Range: skipplus.Range{From: id, To: id}} }

// RangeCall returns a call that asks for the first page of a range.
func RangeCall(r skipplus.Range) *Call { return &Call{IsRange: true, Range: r} }

// Ask hands the gateway a call at the given time, or now if that has passed.
func (n *Node) Ask(at time.Duration, call *Call) {
	call.Origin, call.Began = n, max(at, n.world.now)
	if call.Timeout == 0 {
		call.Timeout = gateway.DefaultTimeout
	}
	if call.Limit == 0 {
		call.Limit = gateway.DefaultLimit
	}
	n.enqueue(n.newEvent(call.Began, happening{kind: callBegins, call: call}))
}

// Lookup runs the world until the gateway has answered one lookup.
func (n *Node) Lookup(id skipplus.ID) search.Answer { return n.await(LookupCall(id)) }

// Range runs the world until the gateway has answered one range request.
func (n *Node) Range(r skipplus.Range) search.Answer { return n.await(RangeCall(r)) }

func (n *Node) await(call *Call) search.Answer {
	n.Ask(0, call)
	n.world.Await(call)
	return call.Answer
}

// Await runs the world until the calls have ended. It gives up on each two seconds after its deadline.
func (w *World) Await(calls ...*Call) bool {
	for _, call := range calls {
		if !w.RunUntil(call.Began+call.Timeout+answerGrace-w.now, func() bool { return call.Finished }) {
			return false
		}
	}
	return true
}

func (n *Node) begin(call *Call) {
	if n.core == nil {
		n.abort(call)
		return
	}
	if n.paused {
		n.expire(call)
	}
	if n.calls == nil {
		n.calls = map[uint64]*Call{}
	}
	n.serial++
	tag := n.serial
	n.calls[tag] = call
	n.act(func() {
		timeout := call.Timeout
		if n.waitsForCPU() {
			// Otherwise the wait for a turn would make the answer late twice over.
			timeout = max(call.Began+timeout-n.now, time.Millisecond)
		}
		switch call.dueAt = n.now + timeout; {
		case call.Inquiry != nil:
			call.Inquiry.Tag = tag
			n.core.Inquire(n.clock(), *call.Inquiry)
		case call.IsRange:
			n.core.Range(n.clock(), search.RangeRequest{Tag: tag, Range: call.Range, Limit: call.Limit, Timeout: timeout, Detailed: call.Detailed, Streamed: call.Heard != nil, MaxAge: call.MaxAge})
		default:
			n.core.Lookup(n.clock(), search.LookupRequest{Tag: tag, ID: call.Range.From, Timeout: timeout, Trace: call.Trace, MaxAge: call.MaxAge})
		}
	})
}

// expire has the client give up at its deadline, since a paused gateway cannot keep it.
func (n *Node) expire(call *Call) {
	call.lingers = true
	n.enqueue(n.newEvent(max(call.Began+call.Timeout, n.world.now), happening{kind: callExpires, call: call}))
}

// abortOverdueCalls ends the calls that a core has lost, so that they are a finding and not a hang.
func (w *World) abortOverdueCalls() {
	for _, n := range w.nodes {
		for _, call := range n.openCalls() {
			if w.now > call.Began+call.Timeout+answerGrace && !n.awaitsTurnFor(call) {
				n.now = w.now
				n.abort(call)
			}
		}
	}
}

func (n *Node) abort(call *Call) {
	if !call.ended {
		call.Aborted, call.lingers = true, true
		n.end(call)
	}
}

func (n *Node) end(call *Call) {
	call.Ended, call.ended = n.now, true
	if call.client == nil || !call.client.retries(call) {
		n.observe(observation{call: call})
	}
}

// openCalls returns the calls that the core has yet to answer, oldest first.
func (n *Node) openCalls() (calls []*Call) {
	for _, tag := range slices.Sorted(maps.Keys(n.calls)) {
		calls = append(calls, n.calls[tag])
	}
	return calls
}

func (c *Call) report() {
	c.Finished = true
	if c.client != nil {
		c.client.finish()
	}
	if c.Done != nil {
		c.Done(c)
	}
}
