package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor"
)

const (
	// grace is how long an agent may seem unwell before answers stop waiting for it.
	grace = 700 * time.Millisecond
	// joinGrace outlasts the join after a restart.
	joinGrace = 5 * time.Second
	// probeEvery and grace together stay under a second.
	probeEvery   = 200 * time.Millisecond
	probeTimeout = 4 * time.Second
	// pulseLingers carries what is known from one page or lookup to the next.
	pulseLingers = 2 * time.Second
)

// health is how much can be hoped of an agent.
type health int

const (
	silent health = iota
	// adrift: it responds, but has no part in the fleet.
	adrift
	working
)

// pulse tells an agent that is still searching from one that is frozen, gone or deaf, all of which leave a
// request unanswered alike. It asks for the agent's status, and only while an answer is waiting for that agent.
type pulse struct {
	probe func(context.Context) (fernmoor.Status, error)

	mu       sync.Mutex
	running  bool
	wantedAt time.Time
	// Each of these is when that trouble began, or zero.
	unansweredSince, isolatedSince, unjoinedSince time.Time
	// answeredAt and roundTrip are those of the latest probe that was answered.
	answeredAt time.Time
	roundTrip  time.Duration
}

// health also returns when a probe was last answered.
func (p *pulse) health() (health, time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wantedAt = time.Now(); !p.running {
		p.running, p.unansweredSince, p.isolatedSince, p.unjoinedSince = true, time.Time{}, time.Time{}, time.Time{}
		go p.run()
	}
	lasted := func(since time.Time, longest time.Duration) bool {
		return !since.IsZero() && time.Since(since) > longest
	}
	switch {
	case lasted(p.unansweredSince, max(grace, 2*p.roundTrip)):
		return silent, p.answeredAt
	case lasted(p.isolatedSince, grace), lasted(p.unjoinedSince, joinGrace):
		return adrift, p.answeredAt
	}
	return working, p.answeredAt
}

// heard takes any response as a sign of life, which starts the grace of an unanswered probe afresh.
func (p *pulse) heard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.unansweredSince.IsZero() {
		p.unansweredSince = time.Now()
	}
}

func (p *pulse) run() {
	// The first pause spares a probe for the usual wait, in which the other answer is just behind.
	for pause := probeEvery / 2; ; {
		time.Sleep(pause)
		if !p.begin() {
			return
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		status, err := p.probe(ctx)
		cancel()
		pause = p.note(began, status, err)
	}
}

// begin reports whether another probe is wanted.
func (p *pulse) begin() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running = time.Since(p.wantedAt) < pulseLingers
	mark(&p.unansweredSince, true)
	return p.running
}

// note takes in a probe's result, and returns the pause before the next.
func (p *pulse) note(began time.Time, status fernmoor.Status, err error) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil && !isRetry(err) { // An agent that is too busy for its status is still at work.
		return probeEvery
	}
	p.unansweredSince, p.answeredAt, p.roundTrip = time.Time{}, time.Now(), time.Since(began)
	mark(&p.isolatedSince, slices.ContainsFunc(status.Warnings, func(w fernmoor.Warning) bool { return w.Code == "isolated" }))
	mark(&p.unjoinedSince, err == nil && !status.Joined)
	return max(probeEvery, p.roundTrip) // A narrow link is left half free.
}

// mark keeps the time at which a trouble began, for as long as it holds.
func mark(since *time.Time, holds bool) {
	if !holds {
		*since = time.Time{}
	} else if since.IsZero() {
		*since = time.Now()
	}
}
