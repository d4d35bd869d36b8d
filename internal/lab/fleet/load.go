package fleet

import (
	"context"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/lab/record"
	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// deadlineSlack is how long past an attempt's timeout its client still waits.
// It covers HTTP, and the scheduling of a thousand processes on a few cores.
const deadlineSlack = 500 * time.Millisecond

// playTrace is an open loop: each request leaves on time, whatever is outstanding.
func (p *Player) playTrace(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	links := p.scenario.LinkPlan()
	for request, err := range p.scenario.Requests() {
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
		calls.Go(func() { p.call(ctx, origin, request, links.Stretch(request)) })
	}
	return nil
}

func (p *Player) call(ctx context.Context, origin *member, request scenario.Request, stretch scenario.Stretch) {
	call := record.NewCall(request, stretch)
	p.costs.noteLag(p.recorder.now() - request.At)
	for {
		reply := p.attempt(ctx, origin, request.IsRange, call.Begin(p.recorder.now()))
		next, done := call.End(p.recorder.now(), reply)
		if done {
			p.recorder.Write(call.Request)
			return
		}
		if p.recorder.sleepUntil(ctx, next) != nil {
			return
		}
	}
}

func (p *Player) attempt(ctx context.Context, origin *member, isRange bool, ask record.Ask) record.Reply {
	l := origin.life.Load()
	if l == nil {
		return record.Reply{Outcome: record.NoAnswer}
	}
	ctx, cancel := context.WithTimeout(ctx, ask.Timeout+deadlineSlack)
	defer cancel()
	answer, err := l.Ask(ctx, isRange, ask)
	if err != nil {
		return record.Reply{Outcome: record.NoAnswer}
	}
	listed := answer.Members
	if answer.Outcome == gateway.Found {
		listed = []wire.Pointer{answer.Gateway}
	}
	reply := record.Reply{Outcome: outcomes[answer.Outcome], Hops: answer.Hops, More: answer.More, Next: answer.Next}
	for _, pointer := range listed {
		reply.Gateways = append(reply.Gateways, scenario.Pointer{ID: pointer.ID, Slot: p.layout.Slot(pointer.Address)})
	}
	return reply
}

var outcomes = map[gateway.Outcome]record.Outcome{
	gateway.Retry: record.Retry, gateway.Found: record.Found, gateway.NotFound: record.NotFound, gateway.Complete: record.Complete,
}
