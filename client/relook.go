package client

import (
	"context"
	"errors"

	"fernmoor.example/fernmoor"
)

// drain gives the caller the events that it has yet to get, with what [fernmoor.DownAfter] needs. It reports whether the caller wants more.
func (r *watchRun) drain(yield func(fernmoor.Event) bool) bool {
	for i := range r.vouching {
		r.vouching[i].Store(r.roll.views[i].vouches() && !r.roll.views[i].lapsed)
	}
	more := r.roll.drain(func(event fernmoor.Event) bool {
		if event.Kind == fernmoor.EventDown {
			event = event.From(r.source)
		}
		return yield(event)
	})
	if !more || !r.woken {
		return more
	}
	r.woken = false
	return yield(fernmoor.Event{Kind: fernmoor.EventHeartbeat, Steady: r.roll.steady}.From(r.source))
}

// finds takes the first plain answer of any agent that has the gateway down. One whose link works will do to bear that out.
// One that vouches for nothing might find it for good, and never say that it is up.
func (r *watchRun) finds(ctx context.Context, id uint64) bool {
	c, asked := r.client, 0
	type answer struct{ found, plain bool }
	answers := make(chan answer, len(c.agents))
	for i, a := range c.agents {
		if !r.vouching[i].Load() {
			continue
		}
		asked++
		go func() {
			result, err := c.only(a).Lookup(ctx, fernmoor.ID(id))
			found := err == nil || errors.Is(err, fernmoor.ErrConflict)
			answers <- answer{found, found || errors.Is(err, fernmoor.ErrNotFound) && !result.Partitioned}
		}()
	}
	for range asked {
		if a := <-answers; a.plain {
			return a.found
		}
	}
	return false
}
