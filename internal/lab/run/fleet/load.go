package fleet

import (
	"context"
	"errors"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// siftTrace reads a player's own requests beforehand, if it is one of many machines. A small machine
// cannot spare the time for everyone else's during the run, least of all to catch up after a restart.
func (p *Player) siftTrace() error {
	if len(p.settings.Site.Hosts) < 2 {
		return nil
	}
	var own []scenario.Request
	for request, err := range p.trace {
		if err != nil {
			return err
		}
		if p.members[request.Origin] != nil {
			own = append(own, request)
		}
	}
	p.trace = func(yield func(scenario.Request, error) bool) {
		for _, request := range own {
			if !yield(request, nil) {
				return
			}
		}
	}
	return nil
}

// playTrace is an open loop: each request leaves on time, whatever is outstanding.
func (p *Player) playTrace(ctx context.Context) error {
	clients := &clients{Player: p, ctx: ctx}
	defer clients.underWay.Wait()
	links := p.scenario.LinkPlan()
	for request, err := range p.trace {
		if err != nil {
			return err
		}
		origin := p.members[request.Origin]
		if origin == nil || p.rejoined != nil && request.At < p.rejoined.End {
			continue
		}
		if err := p.recorder.sleepUntil(ctx, request.At); err != nil {
			return err
		}
		p.costs.noteLag(p.recorder.now() - request.At)
		clients.underWay.Add(1)
		call := record.NewCall(request, links.Stretch(request))
		call.LongestAttempt, call.Request.Streamed = p.settings.Attempt, links.Streams(request)
		(&client{clients: clients, origin: origin, call: call}).attempt()
	}
	return nil
}

// clients is what the requests of a trace share.
type clients struct {
	*Player

	ctx      context.Context
	underWay sync.WaitGroup
	// retries is several, so that threads seldom meet at a mutex.
	retries [4]retries
}

// client is one request. It has no goroutine, since a flood keeps a million of them waiting to retry.
type client struct {
	*clients

	origin *member
	call   *record.Call
}

func (c *client) attempt() {
	if c.ctx.Err() != nil {
		c.underWay.Done()
		return
	}
	ask := c.call.Begin(c.recorder.now())
	if l := c.origin.life.Load(); l != nil {
		l.Ask(instance.Attempt{
			Ask: ask, IsRange: c.call.Request.IsRange, MaxAge: c.scenario.Leaves.MaxAge,
			Due: time.Now().Add(ask.Timeout), Heard: c.heard, Done: c.answered,
		})
	} else {
		c.answered(search.Answer{}, errDown)
	}
}

var errDown = errors.New("the gateway is down")

func (c *client) heard(partial search.Answer) {
	record.Hear(c.call, c.recorder.now(), partial.Partitioned, c.slotted, partial.Members, partial.Waiting, partial.Silent)
}

func (p *Player) slotted(pointer wire.Pointer) scenario.Pointer {
	if !pointer.Address.IsValid() {
		return scenario.Pointer{ID: pointer.ID, Slot: record.NoAddress}
	}
	return scenario.Pointer{ID: pointer.ID, Slot: p.layout.Slot(pointer.Address)}
}

func (c *client) answered(answer search.Answer, err error) {
	reply := record.Reply{Outcome: record.NoAnswer}
	if err == nil {
		reply = c.reply(answer)
	}
	now := c.recorder.now()
	if next, done := c.call.End(now, reply); done {
		c.recorder.finish(&c.call.Request)
		c.underWay.Done()
	} else if next <= now {
		c.attempt()
	} else {
		c.retries[c.call.Request.Row%len(c.retries)].add(c, now, next)
	}
}

// retries holds clients until their next attempt. One goroutine lets them go, so when the lab
// is short of CPU its backlog forms here, and not where an attempt's time is running.
type retries struct {
	mu sync.Mutex
	// due is by the millisecond, up to but not including which all have been let go.
	due  map[time.Duration][]*client
	upTo time.Duration
	// running: a goroutine is at work, as it is while any client waits.
	running bool
}

const retryTick = time.Millisecond

func (r *retries) add(c *client, now, at time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.running {
		r.due, r.upTo, r.running = map[time.Duration][]*client{}, now.Truncate(retryTick), true
		go r.run(c.recorder)
	}
	at = max((at + retryTick - 1).Truncate(retryTick), r.upTo)
	r.due[at] = append(r.due[at], c)
}

func (r *retries) run(clock *recorder) {
	for more := true; more; {
		r.mu.Lock()
		at := r.upTo
		due := r.due[at]
		delete(r.due, at)
		more = len(r.due) > 0
		r.upTo, r.running = at+retryTick, more
		r.mu.Unlock()
		time.Sleep(at - clock.now())
		for _, c := range due {
			c.attempt()
		}
	}
}

func (p *Player) reply(answer search.Answer) record.Reply {
	listed := answer.Members
	if answer.Outcome == search.Found {
		listed = []wire.Pointer{answer.Gateway}
	}
	reply := record.Reply{Outcome: outcomes[answer.Outcome], Hops: answer.Hops, More: answer.More, Next: answer.Next, Partitioned: answer.Partitioned}
	reply.Silent = record.Addressed(answer.Silent, p.slotted)
	for _, pointer := range listed {
		reply.Gateways = append(reply.Gateways, p.slotted(pointer))
	}
	return reply
}

var outcomes = map[search.Outcome]record.Outcome{
	search.Retry: record.Retry, search.Found: record.Found, search.NotFound: record.NotFound, search.Complete: record.Complete,
}
