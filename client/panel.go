package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/directory"
)

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = time.Second
	// longestRetrial bounds what each request gives an agent that was silent already, so that short attempts still get an answer.
	longestRetrial = 2 * time.Second
	// reviewEvery is how often a request that waits for an agent looks whether it still should.
	reviewEvery = 25 * time.Millisecond
)

// panel puts one request to all agents at once, and knows which of them are still worth waiting for.
type panel[News any] struct {
	agents  []*agent
	reports chan report[News]
	seats   []seat
	began   time.Time
	// lasting: its attempts have no deadline.
	lasting bool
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
	p := &panel[News]{agents: agents, reports: make(chan report[News], e.queue), seats: make([]seat, len(agents)), began: time.Now()}
	p.lasting = e.deadline().IsZero()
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
		if retry, ok := errors.AsType[*directory.RetryError](err); ok {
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
	} else if p.seats[r.from].unfit() {
		p.seats[r.from].err = nil // It has taken the request after all.
	}
	return r.seat == nil
}

// out reports whether the agent has had its last attempt, or has just failed for a cause other than being unsure.
func (s seat) out() bool { return s.stage == finished || s.stage == resting && !isRetry(s.err) }

// excused reports whether an agent is shown to be gone, isolated or unfit, so that a negative answer stands without it.
// A cut-off agent's answer is worth so little that it waits for any agent which responds at all.
func (p *panel[News]) excused(i int, cutOff bool) bool {
	s := p.seats[i]
	if s.barred() || s.unfit() {
		return s.unfit()
	}
	health, answeredAt := p.agents[i].pulse.health()
	if s.stage != trying && isGone(s.err) && !answeredAt.After(s.since) {
		return true // It has given no sign of being back.
	}
	pulse := &p.agents[i].pulse
	_, patience := pulse.ownGateway()
	if health == silent { // Its link may be back while the probe still hangs, which only this request's own attempt shows.
		return time.Since(p.began) > min(patience, longestRetrial) || !pulse.isFar()
	}
	// A host's refusal has the leaves that it found. A watch gets none, and has its downs looked up.
	if !p.lasting && pulse.mayFindLeaves() && s.stage == trying && s.err == nil {
		return false
	}
	return health == adrift && !cutOff && time.Since(p.began) > patience && !pulse.mayFindOthers(p.began)
}

func (s seat) barred() bool { return s.stage != trying && isBarred(s.err) }

func (s seat) unfit() bool { return errors.As(s.err, new(unfitError)) }

func (p *panel[News]) allUnfit() bool {
	return !slices.ContainsFunc(p.seats, func(s seat) bool { return !s.unfit() })
}

// awaits reports whether an agent may yet overturn a negative answer, or be excused.
func (p *panel[News]) awaits(i int, cutOff bool) bool {
	switch s := p.seats[i]; {
	case len(p.agents) == 1:
		return !s.out()
	case s.barred(), s.stage == finished && (s.err == nil || time.Since(s.since) > grace+probeEvery):
		return false
	}
	return !p.excused(i, cutOff)
}

// awaitsTwin reports whether an agent that has not spoken of a gateway, found at some time, may be about to find another with its id.
func (p *panel[News]) awaitsTwin(i int, since time.Time) bool {
	if p.seats[i].stage != trying {
		return false
	}
	// The usual wait is over before any agent need be asked whether it is cut off.
	split := time.Since(since) > twinWait/2 && slices.ContainsFunc(p.agents, func(a *agent) bool { return a.pulse.isCutOff() })
	return p.agents[i].pulse.worthATwinWait(since, split)
}

// dissent returns the retry that takes the place of a negative answer, if an agent has neither agreed nor is excused.
// A cut-off answer says by itself that it is unsure, and gives way only to trouble that would otherwise stay hidden.
func (p *panel[News]) dissent(words tally) error {
	holdouts := words.holdouts(func(i int, cutOff bool) bool { return (!cutOff || p.seats[i].barred()) && !p.excused(i, false) })
	if len(holdouts) == 0 {
		return nil
	}
	a, err, cause := p.agents[holdouts[0]], p.seats[holdouts[0]].err, "it is still at work"
	if retry, refused := errors.AsType[*directory.RetryError](err); refused {
		cause = retry.Reason
	} else if err != nil {
		cause = err.Error()
	}
	if a.pulse.isResolving() {
		cause = "the name server has not given its address"
	} else if a.pulse.distant && a.pulse.isUnheard(p.began) && (err == nil || errors.As(err, new(silenceError))) {
		cause = "it is silent, and only a timeout of 4 s or more tells a distant agent from one that is off"
	}
	return &directory.RetryError{Reason: unheard(a.base.Host, cause), After: maxBackoff}
}

func unheard(host, cause string) string {
	return fmt.Sprintf("the agent at %s may reach more than the others, and has not said: %s", host, cause)
}

// exhausted reports whether to give up: all agents have failed, or one has used up its time and the rest are silent.
func (p *panel[News]) exhausted() bool {
	if slices.ContainsFunc(p.seats, func(s seat) bool { return s.stage == finished }) {
		awaited := false
		for i, s := range p.seats {
			awaited = s.stage != finished && p.awaits(i, true) || awaited
		}
		return !awaited
	}
	return !slices.ContainsFunc(p.seats, func(s seat) bool { return !s.out() })
}

// rejected returns an agent's complaint about the request itself, which no other would take either.
func (p *panel[News]) rejected() error {
	for _, s := range p.seats {
		if errors.Is(s.err, directory.ErrInvalid) && (!s.unfit() || p.allUnfit()) {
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
		case s.unfit() && !p.allUnfit():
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
