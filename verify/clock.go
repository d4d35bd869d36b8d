//go:build linux

package main

import (
	"context"
	"time"
)

// clock measures from the start of the check.
type clock struct{ zero time.Time }

func (c clock) now() time.Duration { return time.Since(c.zero) }

func (c clock) sleepUntil(t time.Duration) { time.Sleep(t - c.now()) }

// watchStalls returns the times when this process did not run, as a sign of a machine that is too busy.
func (c clock) watchStalls(ctx context.Context) []span {
	const step, notable = 10 * time.Millisecond, 50 * time.Millisecond
	var stalls []span
	for last := c.now(); ctx.Err() == nil; {
		time.Sleep(step)
		now := c.now()
		if now-last > step+notable {
			stalls = append(stalls, span{last + step, now})
		}
		last = now
	}
	return stalls
}
