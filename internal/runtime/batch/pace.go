package batch

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

const (
	// share of the budget is what a batch lets the gateway's traffic rise to. The rest is for its other clients.
	share = 0.75
	// Above usedUp, some of the round is likely still queued, and the next burst would come on top of that.
	usedUp = 0.9
	// maxBurst times the budget may start in a round. More could fill the queue, which would refuse other clients.
	maxBurst = 0.9
	// leastWindow is for a link that stays full with usualWindow under way, as when each answer brings a certificate.
	leastWindow = 4
	// usualWindow is also the first, since a slow link shows only under load. A larger budget is set for a faster link, and starts higher.
	usualWindow = 32
	// backlog is how long the link may need for all that is expected, at about memberBytes a gateway.
	backlog     = time.Second
	memberBytes = 60
	headerBytes = 28
)

// pace holds a batch to the gateway's budget, and to its link if that is slower. It goes by the gateway's own
// counters, so it yields to repair, to other clients and to other batches.
//
// What is sent shows within the round, so that sets the requests a round. What
// is received shows a round trip later, so that sets a window.
type pace struct {
	budget int
	// burst is how many requests may start in a round, and window how many may be under way.
	burst, window float64
	link          linkLimit
	// busyRounds counts those in a row in which the gateway refused, and answered nothing.
	busyRounds int

	reviewedAt base.Time
	counters   base.Counters
	lastRound  roundLog
}

// roundLog is what happened since the last review.
type roundLog struct {
	heldByBurst, heldByWindow bool
	refused, timedOut         bool
	answered                  int
}

func newPace(now base.Time, status gateway.Status) pace {
	return pace{
		budget: status.Budget, burst: float64(status.Budget) / 2, window: float64(max(usualWindow, status.Budget)),
		link: linkLimit{window: math.Inf(1)}, reviewedAt: now, counters: status.Counters,
	}
}

func (p *pace) allows(startedInRound, flying int) bool {
	p.lastRound.heldByBurst = float64(startedInRound) >= p.burst
	p.lastRound.heldByWindow = float64(flying) >= p.window
	return !p.lastRound.heldByBurst && !p.lastRound.heldByWindow
}

func (p *pace) ended(answer search.Answer) {
	switch {
	case answer.Outcome != search.Retry:
		p.lastRound.answered++
	case answer.Reason == search.ReasonBusy:
		p.lastRound.refused = true
	case answer.Reason == search.ReasonTimeout, answer.Reason == search.ReasonOverloaded:
		p.lastRound.timedOut = true
	}
}

func (p *pace) review(now base.Time, status gateway.Status) {
	rounds := max(1, float64(now-p.reviewedAt)/float64(status.Round))
	before, after, last := p.counters, status.Counters, p.lastRound
	sentDatagrams := after.SentDatagrams - before.SentDatagrams
	load := func(datagrams, bytes uint64) float64 {
		return float64(bytes+headerBytes*datagrams) / (rounds * float64(status.LinkBytes))
	}
	sent := max(float64(sentDatagrams)/(rounds*float64(p.budget)), load(sentDatagrams, after.SentBytes-before.SentBytes))
	received := load(after.ReceivedDatagrams-before.ReceivedDatagrams, after.ReceivedBytes-before.ReceivedBytes)

	switch {
	case last.refused:
		p.burst /= 2
	case sent > usedUp:
		p.burst *= 0.7
	case sent > share:
		p.burst *= 0.9
	case last.heldByBurst:
		p.burst += (float64(p.budget)/2 + p.burst) / 16
	}
	switch {
	case received > share || last.timedOut:
		p.window *= 0.9
	case last.heldByWindow:
		p.window += float64(last.answered)
	}
	// However busy others keep the gateway, a batch gets a part.
	p.burst = max(min(p.burst, maxBurst*float64(p.budget)), 1)
	p.window = max(min(p.window, float64(status.LinkBytes)/memberBytes*float64(backlog)/float64(status.Round)), usualWindow)
	p.link.review(now-p.reviewedAt, received, p.window)
	p.window = min(p.window, p.link.window)

	if last.answered > 0 {
		p.busyRounds = 0
	} else if last.refused {
		p.busyRounds++
	}
	p.reviewedAt, p.counters, p.lastRound = now, after, roundLog{}
}

// linkLimit bounds the window by how full the link has been over a whole backlog. One round says too little where it carries only a datagram or two.
type linkLimit struct {
	window float64
	// Of the time since the last change, the link was busy for busy.
	since, busy time.Duration
}

func (l *linkLimit) review(passed time.Duration, load, window float64) {
	l.since, l.busy = l.since+passed, l.busy+time.Duration(load*float64(passed))
	if l.since < backlog {
		return
	}
	if float64(l.busy) > share*float64(l.since) {
		l.window = max(min(l.window, window)/2, leastWindow)
	} else {
		l.window *= 1.25
	}
	l.since, l.busy = 0, 0
}
