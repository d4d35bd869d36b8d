package transport

import (
	"net/netip"
	"slices"
	"time"
)

// A router keeps a flow's translation for as long as the flow is used. One that was made before a tunnel came up
// leads nowhere, and a gateway's retries would keep it for ever. Silence ends it, but would delay every other return.
// So a seed is left alone only once it has answered a fresh port, and not the gateway's own.

const (
	// A trial lasts until the gateway has sent the seed trialSends datagrams, within these bounds.
	shortestTrial, longestTrial, trialSends = 10 * time.Second, time.Minute, 4
	// A fresh port is open for answerTakes, which outlasts the slowest round trip.
	answerTakes = 4 * time.Second
	// staleTrials in a row are seldom mere loss.
	staleTrials = 2
	// firstRest outlasts Linux's 30 s, and each further one is twice the last. Only two are short enough for a sole seed.
	firstRest, restKinds, soleRestKinds = 40 * time.Second, 4, 2
)

// freshPorts bounds those that are open at once, however many gateways a process runs.
var freshPorts = make(chan struct{}, 16)

// StaleFlows looks for a stale translation on the way to one silent seed at a time, and lets it lapse.
// It is not safe for concurrent use.
type StaleFlows struct {
	seed netip.AddrPort
	// Since the trial began, the gateway's own port has sent the seed so many datagrams, and perhaps heard it.
	began time.Duration
	sent  int
	heard bool
	// fresh is the trial's port while that is open, and answered says that the seed has answered there.
	fresh    *Socket
	answered bool
	// stale counts the trials in a row in which only that was answered, and rests those that have followed.
	stale, rests int
	restUntil    time.Duration
}

// NewStaleFlows returns one that lets the seeds' first answers come before it tries any.
func NewStaleFlows(now time.Duration) StaleFlows { return StaleFlows{began: now} }

// Passes notes a datagram from the gateway's own port, and reports whether it may be sent.
func (s *StaleFlows) Passes(now time.Duration, to netip.AddrPort) bool {
	if to != s.seed {
		return true
	}
	s.sent++
	return now >= s.restUntil
}

// Heard notes a datagram that has come to the gateway's own port.
func (s *StaleFlows) Heard(from netip.AddrPort) {
	if from == s.seed {
		s.heard, s.restUntil = true, 0
	}
}

// TrialOver reports whether it is time for Next.
func (s *StaleFlows) TrialOver(now time.Duration) bool {
	lasted := now - s.began
	if s.fresh != nil && lasted >= answerTakes {
		s.fresh.Receive(func(from netip.AddrPort, _ []byte, _ time.Duration) { s.answered = s.answered || from == s.seed })
		s.Close()
	}
	if lasted < shortestTrial || now < s.restUntil {
		return false
	}
	return s.sent >= trialSends || lasted >= longestTrial || !s.seed.IsValid()
}

// Next begins a rest or another trial, given the seeds that have never answered.
// For a trial it returns a fresh port, from which to send the seed something that it answers.
func (s *StaleFlows) Next(now time.Duration, local netip.Addr, silent []netip.AddrPort) (seed netip.AddrPort, fresh *Socket, rest time.Duration) {
	place := slices.Index(silent, s.seed)
	s.stale++
	if place < 0 || !s.answered || s.heard || s.sent < trialSends {
		s.stale = 0
	}
	s.began, s.sent, s.heard, s.answered = now, 0, false, false
	switch {
	case len(silent) == 0:
		s.seed = netip.AddrPort{}
	case s.stale == staleTrials:
		rest = s.nextRest(len(silent))
		s.restUntil = now + rest
	default:
		if s.stale == 0 {
			s.seed = silent[(place+1)%len(silent)]
		}
		s.open(local)
	}
	return s.seed, s.fresh, rest
}

func (s *StaleFlows) nextRest(seeds int) time.Duration {
	kinds := restKinds
	if seeds == 1 {
		kinds = soleRestKinds
	}
	s.rests++
	return firstRest << ((s.rests - 1) % kinds)
}

// open leaves the trial without a port if none is to be had. It then shows nothing.
func (s *StaleFlows) open(local netip.Addr) {
	select {
	case freshPorts <- struct{}{}:
	default:
		return
	}
	s.fresh, _ = Listen(netip.AddrPortFrom(local, 0))
	if s.fresh == nil {
		<-freshPorts
	}
}

// Close releases the fresh port, if one is open.
func (s *StaleFlows) Close() {
	if s.fresh != nil {
		_ = s.fresh.Close() // Nothing is left to send.
		s.fresh = nil
		<-freshPorts
	}
}
