package pacer

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// A run of lost tries is at least runTries long. A spell of their echoes ends when none has come for spellGap.
	runTries, spellGap = 2, time.Second
	// shortestBlink is longer than a full queue takes to let the first of many retries through.
	shortestBlink = 500 * time.Millisecond
)

// blink tells an uplink that was off for a moment from one that is full. The gateways on this side of it are heard throughout, so it shows as no fade.
// A full queue lets some retries through all the time. A blink lets none, and then all.
type blink struct {
	// The echoes that followed runs of lost tries have been coming from spellBegan to spellAt.
	spellBegan, spellAt base.Time
}

// explains takes in the echo of a try, and reports whether the tries before it fell into a blink.
func (b *blink) explains(now base.Time, c *base.Challenge, try uint8, roundTrip base.Time) bool {
	if try < runTries {
		return false
	}
	if (now-b.spellAt).Abs() > spellGap || b.spellBegan > now {
		b.spellBegan = now
	}
	b.spellAt = now
	return c.FirstAt+roundTrip+shortestBlink < b.spellBegan
}
