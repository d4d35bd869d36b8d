package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/fernmoor/directory"
)

const (
	// grace is how long an agent may seem unwell before answers stop waiting for it.
	grace = 700 * time.Millisecond
	// longestRoundTrip is that of the slowest supported link. Until it has passed, a distant agent looks like a frozen one.
	longestRoundTrip = 3 * time.Second
	// proxyGrace is how long a proxy must let nothing through before its agent counts as silent. It fits into the default timeout.
	proxyGrace = 7 * time.Second
	// joinGrace outlasts the join after a restart.
	joinGrace = 5 * time.Second
	// probeEvery and grace together stay under a second.
	probeEvery   = 200 * time.Millisecond
	probeTimeout = 4 * time.Second
	// pulseLingers carries what is known from one page or lookup to the next.
	pulseLingers = 2 * time.Second
	// A gateway that is found waits up to twinWait for each other agent, which may reach its twin.
	// One on this machine has only glance to show that it runs.
	twinWait, glance = time.Second, 100 * time.Millisecond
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
	probe func(context.Context) (directory.Status, error)
	// distant holds for all but an agent on plain loopback.
	distant bool

	mu       sync.Mutex
	running  bool
	wantedAt time.Time
	// Each of these is when that trouble began, or zero.
	unansweredSince, isolatedSince, unjoinedSince time.Time
	// answeredAt and took are those of the latest probe that was answered.
	// RoundTrip is the quicker of the last two, since one may have waited out a freeze.
	answeredAt      time.Time
	took, roundTrip time.Duration
	// cutOff says that its latest status had it on the small side of a split.
	cutOff bool
	// hasLeaves says that it is a host with leases. It may reach those leaves though it is isolated.
	hasLeaves bool
	// known says that it has answered one of the present run of probes.
	known bool
	// neighborAt is when its status last listed a neighbor.
	neighborAt time.Time
	// id and boot are those of its own gateway.
	id   directory.ID
	boot uint32
	// heardAt is when it last gave any sign of life, and connecting how long its latest TCP handshake took.
	heardAt    time.Time
	connecting time.Duration
	// quickest is the least that any exchange with it has taken, or nil.
	quickest *time.Duration
	// Since it last answered, greeted says that a TLS handshake has been made, and ruledOut that it has been found silent.
	greeted, ruledOut bool
	// probing is the connection of a probe to plain loopback, until it has been looked at. Tunneled is what that showed.
	// Glanced says that it has had an early look.
	probing           net.Conn
	tunneled, glanced bool
	// listenedAt is when the client was last seen to run. Resolving is set while the latest probe waits for the agent's address.
	listenedAt time.Time
	resolving  *atomic.Bool
	// load is how many bytes the requests that it has taken up may put on its link.
	load atomic.Int64
	// downloads are the answers that have begun. LeftStall is their stall when one was given up, until a probe gets through.
	downloads []*download
	leftStall time.Duration
	// turnedAway: the latest response was a proxy's, which had none from the agent.
	turnedAway atomic.Bool
}

// health also returns when a probe was last answered.
func (p *pulse) health() (health, time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wantedAt = time.Now(); !p.running {
		p.running, p.unansweredSince, p.isolatedSince, p.unjoinedSince = true, time.Time{}, time.Time{}, time.Time{}
		p.known, p.greeted, p.ruledOut, p.leftStall = false, false, false, 0
		go p.run()
	}
	p.listen()
	lasted := func(since time.Time, longest time.Duration) bool {
		return !since.IsZero() && time.Since(since) > longest
	}
	switch {
	case lasted(p.unansweredSince, grace) && (p.ruledOut || lasted(p.unansweredSince, p.allowance())):
		p.ruledOut = true
		return silent, p.answeredAt
	case lasted(p.isolatedSince, grace), lasted(p.unjoinedSince, joinGrace):
		return adrift, p.answeredAt
	}
	return working, p.answeredAt
}

// allowance is how long the agent may give no sign of life. A frozen one's kernel still takes connections, so that is none.
func (p *pulse) allowance() time.Duration {
	if p.probing != nil {
		p.probing, p.tunneled = nil, handedOn(p.probing)
	}
	if p.turnedAway.Load() {
		return proxyGrace
	}
	if p.distant || p.tunneled {
		return p.farAllowance()
	}
	return max(grace, 2*p.roundTrip)
}

func (p *pulse) farAllowance() time.Duration {
	return max(grace+longestRoundTrip+p.connecting, 2*p.roundTrip) + p.queueing() + p.stall()
}

// worthATwinWait reports whether a gateway that was found at some time should still wait for this agent.
// Only across a split does no single agent know of both twins. So there is no limit then, nor until the agent has said whether there is one.
func (p *pulse) worthATwinWait(since time.Time, split bool) bool {
	health, _ := p.health()
	resolving, waited := p.isResolving(), time.Since(since)
	p.mu.Lock()
	defer p.mu.Unlock()
	if health != working || waited >= glance && since.Sub(p.heardAt) > 2*probeEvery && p.seemsFrozen() {
		return false
	}
	return split || !p.known && !resolving || waited < twinWait+2*max(p.roundTrip, p.connecting)
}

// seemsFrozen reports whether it is on this machine, and is not seen to have read its probe.
func (p *pulse) seemsFrozen() bool {
	if p.probing != nil && !p.glanced {
		p.glanced, p.tunneled = true, handedOn(p.probing)
	}
	return !p.distant && !p.tunneled
}

// mayFindOthers reports whether it may yet find another gateway for a request that began at some time, though it is isolated.
// An agent goes on calling those whose addresses it knows until it has given up its last neighbor.
func (p *pulse) mayFindOthers(began time.Time) bool {
	_, patience := p.ownGateway()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.neighborAt.After(began.Add(-patience)) && time.Since(began) < patience+longestRoundTrip
}

func (p *pulse) mayFindLeaves() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hasLeaves
}

func (p *pulse) isAdrift() bool {
	health, _ := p.health()
	return health == adrift
}

// ownGateway returns its id, and how long the agent may take to find that while it is isolated.
func (p *pulse) ownGateway() (directory.ID, time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.id, grace + p.roundTrip + 2*p.connecting
}

// bootOf returns the boot number of a gateway if it is the agent's own and that has just said so, or else zero.
func (p *pulse) bootOf(id directory.ID) uint32 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if id != p.id || time.Since(p.answeredAt) > pulseLingers {
		return 0
	}
	return p.boot
}

// isUnheard reports whether it has given no sign of life since some time.
func (p *pulse) isUnheard(since time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heardAt.Before(since)
}

func (p *pulse) isCutOff() bool {
	health, _ := p.health()
	p.mu.Lock()
	defer p.mu.Unlock()
	return health == working && p.cutOff
}

// heard takes a sign of life, which starts the allowance of an unanswered probe afresh.
func (p *pulse) heard() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteLife(false)
}

// greet takes only the first handshake for a sign of life, since a proxy goes on making them for an agent that is frozen.
func (p *pulse) greet() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.greeted {
		p.noteLife(true)
	}
}

func (p *pulse) noteLife(byHandshake bool) {
	p.heardAt, p.unansweredSince = time.Now(), restarted(p.unansweredSince)
	p.greeted, p.ruledOut = byHandshake, false
}

// tracing has the handshakes of a request noted, since a distant agent's first response takes three round trips.
func (p *pulse) tracing(ctx context.Context) context.Context {
	if !p.distant {
		return ctx
	}
	began := time.Now()
	var connectedAt, askedAt atomic.Pointer[time.Time]
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) {
			if err != nil {
				return
			}
			p.noteExchange(&began)
			connectedAt.Store(new(time.Now()))
			p.mu.Lock()
			defer p.mu.Unlock()
			p.connecting = min(time.Since(began), longestRoundTrip)
		},
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if err == nil {
				p.noteExchange(connectedAt.Load())
				p.greet()
			}
		},
		GotConn:              func(httptrace.GotConnInfo) { askedAt.Store(new(time.Now())) },
		GotFirstResponseByte: func() { p.noteExchange(askedAt.Load()) },
	})
}

// pulsingBody takes each piece of a response for a sign of life. On a narrow link, probes wait behind them.
type pulsingBody struct {
	io.ReadCloser

	pulse *pulse
}

func (b pulsingBody) Read(into []byte) (int, error) {
	// Within a chunk, net/http returns only once it has filled the buffer.
	count, err := b.ReadCloser.Read(into[:min(len(into), leastBytesPerSecond)])
	if justCame(count, err) {
		b.pulse.heard()
	}
	return count, err
}

func (p *pulse) run() {
	timeout := probeTimeout
	if p.distant {
		timeout += 2 * longestRoundTrip // for the handshakes
	}
	running, end := context.WithCancel(context.Background())
	defer end()
	go p.keepListening(running)
	for pause := reviewEvery; ; {
		time.Sleep(pause)
		if !p.begin() {
			return
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(running, timeout)
		status, err := p.probe(httptrace.WithClientTrace(ctx, p.probeTrace()))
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
func (p *pulse) note(began time.Time, status directory.Status, err error) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.probing, p.tunneled, p.glanced = nil, false, false
	if err != nil && !isRetry(err) && !isBarred(err) { // An agent that refuses its status still runs.
		return probeEvery
	}
	took := time.Since(began)
	p.leftStall = 0
	p.unansweredSince, p.answeredAt, p.took, p.roundTrip = time.Time{}, time.Now(), took, min(took, p.took)
	warns := func(code string) bool {
		return slices.ContainsFunc(status.Warnings, func(w directory.Warning) bool { return w.Code == code })
	}
	p.known, p.ruledOut, p.cutOff, p.id, p.boot = true, false, warns("partitioned"), status.ID, status.Boot
	p.hasLeaves = status.Host != nil && status.Host.Leases > 0
	if len(status.Neighbors) > 0 {
		p.neighborAt = time.Now()
	}
	mark(&p.isolatedSince, warns("isolated"))
	mark(&p.unjoinedSince, err == nil && !status.Joined && len(status.Neighbors) == 0)
	if !p.isolatedSince.IsZero() || !p.unjoinedSince.IsZero() {
		return probeEvery // An excuse must be fresh.
	}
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
