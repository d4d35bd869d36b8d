package sim

import (
	"iter"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// trafficState is how far a Player has got with its trace.
type trafficState struct {
	pull  func() (scenario.Request, error, bool)
	close func()
	links *scenario.LinkPlan
	// The row read ahead, if there is one.
	next scenario.Request
	err  error
	more bool
	// open counts the requests that have been sent and are not done.
	open int
}

func (p *Player) openTrace() {
	t := &p.traffic
	t.links = p.scenario.LinkPlan()
	t.pull, t.close = iter.Pull2(p.scenario.Requests())
	t.next, t.err, t.more = t.pull()
}

func (p *Player) requestsLeft() bool { return p.traffic.more || p.traffic.open > 0 }

func (p *Player) sendRequestsBefore(end time.Duration) error {
	t := &p.traffic
	for ; t.more && t.err == nil && t.next.At < end; t.next, t.err, t.more = t.pull() {
		t.open++
		c := &client{Call: *record.NewCall(t.next, t.links.Stretch(t.next)), player: p}
		c.LongestAttempt, c.Request.Streamed = p.options.Attempt, t.links.Streams(t.next)
		c.attempt(p.nodes[t.next.Origin], t.next.At, new(Call))
	}
	return t.err
}

// client makes one request of the trace. Its retries run on its gateway's worker.
type client struct {
	record.Call

	player *Player
}

// attempt makes the next try.
func (c *client) attempt(origin *Node, at time.Duration, call *Call) {
	w := origin.world
	at = max(w.epoch+at, w.now)
	ask := c.Begin(at - w.epoch)
	*call = Call{IsRange: c.Request.IsRange, Range: ask.Range, Timeout: ask.Timeout, Limit: record.PageLimit, client: c}
	call.MaxAge = c.player.scenario.Leaves.MaxAge
	if ask.Streamed {
		call.Heard = func(at time.Duration, partial search.Answer) {
			record.Hear(&c.Call, at-w.epoch, partial.Partitioned, c.player.recorded, partial.Members, partial.Waiting, partial.Silent)
		}
	}
	origin.Ask(at, call)
}

// retries takes in a call that has ended, and reports whether it made another.
func (c *client) retries(call *Call) bool {
	next, done := c.End(call.Ended-call.Origin.world.epoch, c.player.reply(call))
	if done {
		return false
	}
	again := call
	if call.lingers {
		again = new(Call)
	}
	c.attempt(call.Origin, next, again)
	return true
}

func (c *client) finish() {
	c.player.traffic.open--
	c.player.write(c.Request)
}

func (p *Player) reply(call *Call) record.Reply {
	if call.Aborted {
		return record.Reply{Outcome: record.NoAnswer}
	}
	answer := &call.Answer
	reply := record.Reply{Hops: answer.Hops, More: answer.More, Next: answer.Next, Partitioned: answer.Partitioned, Stalled: call.Stalled}
	reply.Silent = record.Addressed(answer.Silent, p.recorded)
	for _, member := range answer.Members {
		reply.Gateways = append(reply.Gateways, p.recorded(member))
	}
	switch answer.Outcome {
	case search.Retry, search.Partial:
		reply.Outcome = record.Retry
	case search.Found:
		reply.Outcome, reply.Gateways = record.Found, []scenario.Pointer{p.recorded(answer.Gateway)}
	case search.NotFound:
		reply.Outcome = record.NotFound
	case search.Complete:
		reply.Outcome = record.Complete
	}
	return reply
}
