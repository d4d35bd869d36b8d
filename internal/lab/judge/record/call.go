package record

import (
	"cmp"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The client's policy. Its times stretch with a round trip of over a second.
const (
	// Patience is how long a client retries: from the scheduled send, and for
	// a wide range afresh from each complete page.
	Patience = 10 * time.Second
	// PageLimit is the API's default.
	PageLimit = 256

	firstPause   = 100 * time.Millisecond
	longestPause = time.Second
	// shortestTimeout keeps a last attempt from being too short to mean anything.
	shortestTimeout = 50 * time.Millisecond
)

// Call is the client's side of one request, as a state machine with no clock.
// The runner calls Begin at the request's time, makes the attempt, and hands
// the reply to End. It repeats that until End says done, then writes Request.
type Call struct {
	Request Request
	// LongestAttempt, unless zero, cuts each attempt short. Otherwise one has all the time that is left.
	LongestAttempt time.Duration

	stretch  scenario.Stretch
	from     skipplus.ID
	giveUpAt time.Duration
	pause    time.Duration
}

// Ask is an attempt to make. A lookup's target is Range.From, and a range's limit is PageLimit.
type Ask struct {
	Range    skipplus.Range
	Timeout  time.Duration
	Streamed bool
}

// NewCall returns a call that has made no attempt.
func NewCall(request scenario.Request, stretch scenario.Stretch) *Call {
	return &Call{
		Request: Request{Request: request}, stretch: stretch,
		from: request.Range.From, giveUpAt: request.At + stretch.Of(Patience), pause: firstPause,
	}
}

// Begin starts an attempt.
func (c *Call) Begin(now time.Duration) Ask {
	timeout := max(min(c.stretch.Of(cmp.Or(c.LongestAttempt, Patience)), c.giveUpAt-now), shortestTimeout).Truncate(time.Millisecond)
	c.Request.Attempts = append(c.Request.Attempts, Attempt{Sent: now, Timeout: timeout, From: c.from})
	return Ask{Range: skipplus.Range{From: c.from, To: c.Request.Range.To}, Timeout: timeout, Streamed: c.Request.Streamed}
}

// End finishes the attempt, and keeps reply.Gateways. Unless the call is done,
// it returns when to Begin again.
func (c *Call) End(now time.Duration, reply Reply) (next time.Duration, done bool) {
	attempt := &c.Request.Attempts[len(c.Request.Attempts)-1]
	attempt.Answered, attempt.Reply = now, reply
	switch {
	case reply.Outcome == Retry || reply.Outcome == NoAnswer:
		next = now + c.jitteredPause()
		c.pause = min(2*c.pause, longestPause)
		return next, next+shortestTimeout > c.giveUpAt
	case reply.More && reply.Next > c.from && reply.Next <= c.Request.Range.To:
		c.from, c.giveUpAt, c.pause = reply.Next, now+c.stretch.Of(Patience), firstPause
		return now, false
	default:
		return now, true
	}
}

// jitteredPause spreads clients over 75% to 125% of the pause. It goes by the
// row, so that both runners and every replay agree.
func (c *Call) jitteredPause() time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15
	share := time.Duration(uint64(c.Request.Row+len(c.Request.Attempts)) * goldenRatio >> 56)
	return c.pause*3/4 + c.pause/2*share/256
}
