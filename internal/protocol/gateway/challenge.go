package gateway

import (
	"math"
	"time"
)

// tryMask covers the bits of a nonce that number its tries, so that an echo
// says which try got through.
const tryMask = 31

// challenge is a question that only a gateway which receives at an address,
// now, can answer. Any try's echo will do, however late.
type challenge struct {
	nonce           uint32
	tries           uint8
	firstAt, lastAt Time
	// deaf is how much of the time since firstAt this gateway was stalled.
	deaf Time
}

func (c *challenge) open() bool { return c.nonce != 0 }

func (c *challenge) matches(echo uint32) bool { return c.open() && echo&^tryMask == c.nonce }

// try returns the nonce for one more try, opening the challenge if need be.
func (g *Gateway) try(c *challenge) uint32 {
	if !c.open() {
		*c = challenge{nonce: g.nonce(), firstAt: g.now}
	}
	number := min(c.tries, tryMask)
	c.tries, c.lastAt = number+1, g.now
	return c.nonce | uint32(number)
}

// closeChallenge ends a challenge that has been echoed, and returns the round trip if it can be told.
// One that a peer's budget may have held back says nothing about this gateway's own link.
func (g *Gateway) closeChallenge(c *challenge, echo uint32, held bool) (roundTrip Time) {
	switch number := uint8(echo & tryMask); {
	case number == 0:
		roundTrip = g.now - c.firstAt
	case number == c.tries-1 && number < tryMask:
		roundTrip = g.now - c.lastAt
	}
	if !plausible(roundTrip) || c.deaf > lateWake {
		roundTrip = 0
	}
	if !held {
		g.timing.observe(roundTrip)
	}
	g.liveness.echoAt = max(g.liveness.echoAt, c.firstAt)
	*c = challenge{}
	return roundTrip
}

const (
	// unknownRoundTrip stands in until one has been measured.
	unknownRoundTrip = 200 * time.Millisecond
	// promisedRoundTrip is the longest on which the promises hold.
	promisedRoundTrip = 3 * time.Second
	maxRoundTrip      = 5 * time.Second
)

func plausible(roundTrip Time) bool { return roundTrip > 0 && roundTrip < maxRoundTrip }

// timing estimates round trip and loss over all peers, in the manner of TCP.
type timing struct {
	floor             Time
	smooth, deviation Time
	// quickest is the least round trip of late, or zero.
	quickest Time
	// delayed counts the round trips in a row that took a full queue longer than that.
	delayed uint8
	// loss is the share of tries to neighbors that went unanswered although the neighbor lived.
	loss float64
}

// forgetJunk cannot wait for the audit, since every deadline is derived from these estimates.
func (t *timing) forgetJunk() {
	if !(t.smooth >= 0 && t.smooth <= maxRoundTrip && t.deviation >= 0 && t.deviation <= maxRoundTrip && t.loss >= 0 && t.loss <= 1) {
		*t = timing{floor: t.floor}
	}
}

func (t *timing) observe(roundTrip Time) {
	if plausible(roundTrip) {
		t.compareToQuickest(roundTrip)
	}
	switch {
	case !plausible(roundTrip):
	case t.smooth == 0:
		t.smooth, t.deviation = roundTrip, roundTrip/4
	case t.smooth > maxTryGap && roundTrip < t.smooth/4:
		// An idle gateway takes a sample a second, too few to average a long delay away.
		t.smooth, t.deviation = t.smooth/2, t.deviation/2
	default:
		t.deviation += ((roundTrip - t.smooth).Abs() - t.deviation) / 4
		t.smooth += (roundTrip - t.smooth) / 8
	}
}

func (t *timing) compareToQuickest(roundTrip Time) {
	if roundTrip < t.quickest || t.quickest <= 0 {
		t.quickest = roundTrip
	}
	if t.delayed = min(t.delayed, delayedEchoes-1) + 1; roundTrip < t.quickest+fullQueue {
		t.delayed = 0
	}
}

// observeLoss counts an exchange that succeeded after this many lost tries.
func (t *timing) observeLoss(lost uint32) {
	const weight = 1.0 / 24
	for range min(lost, 4) {
		t.loss += (1 - t.loss) * weight
	}
	t.loss -= t.loss * weight
}

func (t *timing) roundTrip() Time {
	if t.smooth == 0 {
		return unknownRoundTrip
	}
	return t.smooth
}

// timeout is how long to wait for an echo from a peer whose last round trip is given, or zero.
func (t *timing) timeout(peer Time) Time {
	return max(t.floor, max(t.roundTrip(), peer)+min(4*t.deviation, time.Second)+t.floor/4)
}

// lossy reports more loss than field links have, even for a while.
func (t *timing) lossy() bool { return t.loss >= 0.12 }

// verdictTries is how many tries a living peer fails about once in 10⁹ times.
func (t *timing) verdictTries() uint8 {
	if !t.lossy() {
		return 10
	}
	return uint8(min(math.Ceil(-21/math.Log(min(t.loss, 0.9))), tryMask))
}

// doubtTries is how many unanswered tries make a suspect.
func (t *timing) doubtTries() uint8 { return t.verdictTries() * 3 / 10 }
