package client

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// This file keeps the client's own delays from counting as an agent's silence.

// A tick that is late by stall shows that the client was kept from running. After longStall, what it had begun may have timed out.
const stall, longStall = 200 * time.Millisecond, time.Second

// listen takes out of the agent's silence the time in which it could not be asked or heard.
func (p *pulse) listen() {
	switch gap := time.Since(p.listenedAt); {
	case gap > longStall:
		p.unansweredSince, p.isolatedSince, p.unjoinedSince = restarted(p.unansweredSince), time.Time{}, time.Time{}
		p.greeted, p.ruledOut = false, false
	case !p.unansweredSince.IsZero() && (gap > stall || p.resolving != nil && p.resolving.Load()):
		p.unansweredSince = p.unansweredSince.Add(min(gap, time.Since(p.unansweredSince)))
	}
	p.listenedAt = time.Now()
}

func restarted(since time.Time) time.Time {
	if since.IsZero() {
		return since
	}
	return time.Now()
}

func (p *pulse) keepListening(ctx context.Context) {
	for sleep(ctx, stall/2) {
		p.mu.Lock()
		p.listen()
		p.mu.Unlock()
	}
}

// isFar reports whether it may be beyond a link.
func (p *pulse) isFar() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.distant || p.tunneled
}

// leastRoundTrip is zero for an agent on plain loopback.
func (p *pulse) leastRoundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.quickest == nil {
		return 0
	}
	return *p.quickest
}

// noteExchange takes the start, if that is known, of one that has just ended. A slow name server or a lost packet lengthens only some.
func (p *pulse) noteExchange(began *time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if began != nil && (p.quickest == nil || time.Since(*began) < *p.quickest) {
		p.quickest = new(time.Since(*began))
	}
}

func (p *pulse) isResolving() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.resolving != nil && p.resolving.Load()
}

// carry says that probes may wait behind so many bytes, until the result is called.
func (p *pulse) carry(bytes int) (done func()) {
	p.load.Add(int64(bytes))
	return func() { p.load.Add(-int64(bytes)) }
}

// queueing is how long that load may keep its link busy. A quick probe says nothing of that, since a shaper lets a burst through.
func (p *pulse) queueing() time.Duration {
	return time.Second / leastBytesPerSecond * time.Duration(p.load.Load())
}

func (p *pulse) probeTrace() *httptrace.ClientTrace {
	p.mu.Lock()
	defer p.mu.Unlock()
	resolving := new(atomic.Bool)
	p.resolving = resolving
	return &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { resolving.Store(true) },
		DNSDone:  func(httptrace.DNSDoneInfo) { resolving.Store(false) },
		GotConn: func(info httptrace.GotConnInfo) {
			p.mu.Lock()
			defer p.mu.Unlock()
			if resolving.Store(false); !p.distant {
				p.probing = info.Conn
			}
		},
	}
}
