package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

// progressKey is that of the function which a context wants called for each piece of an answer.
type progressKey struct{}

// timeLimit bounds a request, and returns how to learn its deadline. If it slides, each piece of an answer starts it afresh.
// It then also outlasts a stall, up to [Config.StallTimeout], since a list that was given up would still fill its link.
func (c *Client) timeLimit(ctx context.Context, slides bool) (context.Context, context.CancelFunc, func() time.Time) {
	limit, longestStall := c.timeFor(ctx), cmp.Or(c.stallTimeout, c.timeout, DefaultStallTimeout)
	if !slides {
		ctx, cancel := context.WithTimeout(ctx, limit)
		deadline, _ := ctx.Deadline()
		return ctx, cancel, func() time.Time { return deadline }
	}
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	var mu sync.Mutex
	due := time.Now().Add(limit)
	renew := func(_ int, stall time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		due = later(due, time.Now().Add(max(limit, min(stall, longestStall)))) // One agent's piece takes no time from another's.
		watchdog.Reset(time.Until(due))
	}
	deadline := func() time.Time {
		mu.Lock()
		defer mu.Unlock()
		if callers, bounded := ctx.Deadline(); bounded && callers.Before(due) {
			return callers
		}
		return due
	}
	return context.WithValue(ctx, progressKey{}, progress(renew)), func() { watchdog.Stop(); cancel(nil) }, deadline
}

func isTimeUp(ctx context.Context) bool {
	return errors.Is(ctx.Err(), context.DeadlineExceeded) || errors.Is(context.Cause(ctx), context.DeadlineExceeded)
}

// progress is told the size of each piece of an answer, and how long the next may take.
type progress func(bytes int, stall time.Duration)

// maxReadings is how many times a list's bytes may arrive and still be progress. A link that keeps breaking gets no more.
const maxReadings = 3

// readings are what the attempts at one agent's list have brought: the most, and all together.
type readings struct{ most, all int }

// attempt returns the context of another.
func (r *readings) attempt(ctx context.Context) context.Context {
	tell, slides := ctx.Value(progressKey{}).(progress)
	if !slides {
		return ctx
	}
	read := 0
	return context.WithValue(ctx, progressKey{}, progress(func(bytes int, stall time.Duration) {
		read, r.all = read+bytes, r.all+bytes
		if read > r.most || read > smallBodyBytes && r.all <= maxReadings*r.most {
			r.most = max(r.most, read)
			tell(bytes, stall)
		}
	}))
}
