package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
)

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = time.Second
	// reviewEvery is how often a request that waits for an agent looks whether it still should.
	reviewEvery = 25 * time.Millisecond
)

// panel puts one request to all agents at once, and knows which of them are still worth waiting for.
//
// Lookups, ranges, batches and watches all go by its one rule: that a gateway is there stands on any
// agent's word, and that it is not stands once each agent has said so too or is no longer awaited.
type panel[News any] struct {
	agents  []*agent
	reports chan report[News]
	seats   []seat
}

// errand is what a panel has each agent do.
type errand[News any] struct {
	// try makes one attempt, and tells what it learns. After an error it is called again.
	try func(a *agent, tell func(News) bool) error
	// deadline returns when attempts stop, or zero if they go on.
	deadline func() time.Time
	// queue is how much news may wait for the caller.
	queue int
}

// report is news from an agent, or else a change of its seat.
type report[News any] struct {
	from int
	news News
	seat *seat
}

// seat is how far one agent has come with the request.
type seat struct {
	stage stage
	// err is what ended its latest attempt.
	err   error
	since time.Time
}

type stage int

const (
	trying stage = iota
	resting
	finished
)

// convene starts an errand. No attempt begins after the context has ended.
func convene[News any](ctx context.Context, agents []*agent, e errand[News]) *panel[News] {
	p := &panel[News]{agents: agents, reports: make(chan report[News], e.queue), seats: make([]seat, len(agents))}
	for i := range agents {
		go p.keepAsking(ctx, i, e)
	}
	return p
}

// keepAsking runs for each agent by itself, so that none waits for another.
func (p *panel[News]) keepAsking(ctx context.Context, i int, e errand[News]) {
	send := func(r report[News]) bool {
		select {
		case p.reports <- r:
			return ctx.Err() == nil
		case <-ctx.Done():
			return false
		}
	}
	reach := func(next stage, err error) bool {
		return send(report[News]{from: i, seat: &seat{next, err, time.Now()}})
	}
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		began := time.Now()
		err := e.try(p.agents[i], func(news News) bool { return send(report[News]{from: i, news: news}) })
		if time.Since(began) > maxBackoff {
			backoff = firstBackoff
		}
		wait := backoff
		if retry, ok := errors.AsType[*fernmoor.RetryError](err); ok {
			wait = max(wait, retry.After)
		}
		// Jitter keeps clients that were refused together from returning together.
		wait += rand.N(wait / 4)
		if deadline := e.deadline(); err == nil || !deadline.IsZero() && time.Until(deadline) < wait+firstBackoff {
			reach(finished, err)
			return
		}
		if !reach(resting, err) || !sleep(ctx, wait) || !reach(trying, err) {
			return
		}
	}
}

func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
		return true
	case <-ctx.Done():
		return false
	}
}

// take notes a report, and says whether it holds news.
func (p *panel[News]) take(r report[News]) bool {
	if r.seat != nil {
		p.seats[r.from] = *r.seat
	}
	return r.seat == nil
}

func isRetry(err error) bool { return errors.As(err, new(*fernmoor.RetryError)) }

// out reports whether the agent has had its last attempt, or has just failed for a cause other than being unsure.
func (s seat) out() bool { return s.stage == finished || s.stage == resting && !isRetry(s.err) }

// awaits reports whether an agent may yet overturn a negative answer. A cut-off agent's answer is
// worth so little that it waits for any agent which responds at all.
func (p *panel[News]) awaits(i int, cutOff bool) bool {
	s := p.seats[i]
	if s.stage == finished || len(p.agents) == 1 {
		return !s.out()
	}
	health, answeredAt := p.agents[i].pulse.health()
	if s.out() && !answeredAt.After(s.since) {
		return false // It has failed, and has given no sign of being back.
	}
	return health == working || cutOff && health == adrift
}

func (p *panel[News]) awaitsAny(cutOff bool) (awaited bool) {
	// Each is looked at, so that the waits for several silent agents overlap.
	for i := range p.agents {
		awaited = p.awaits(i, cutOff) || awaited
	}
	return awaited
}

// exhausted reports whether to give up: all agents have failed, or one has used up its time and the rest are silent.
func (p *panel[News]) exhausted() bool {
	if slices.ContainsFunc(p.seats, func(s seat) bool { return s.stage == finished }) {
		return !p.awaitsAny(true)
	}
	return !slices.ContainsFunc(p.seats, func(s seat) bool { return !s.out() })
}

// rejected returns an agent's complaint about the request itself, which no other would take either.
func (p *panel[News]) rejected() error {
	for _, s := range p.seats {
		if errors.Is(s.err, fernmoor.ErrInvalid) {
			return s.err
		}
	}
	return nil
}

// failure says why there is no answer: the first agent's retry if there is one, or else what is wrong with each.
func (p *panel[News]) failure() error {
	var causes []error
	for i, s := range p.seats {
		switch {
		case isRetry(s.err):
			return s.err
		case s.stage == trying:
			causes = append(causes, silenceError{p.agents[i].base.Host})
		default:
			causes = append(causes, s.err)
		}
	}
	if len(causes) == 1 {
		return causes[0]
	}
	return errors.Join(causes...)
}
