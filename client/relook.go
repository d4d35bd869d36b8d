package client

import (
	"context"
	"errors"

	"fernmoor.example/fernmoor/directory"
)

// drain gives the caller the events that it has yet to get, with what [directory.DownAfter] needs. It reports whether the caller wants more.
func (r *watchRun) drain(yield func(directory.Event) bool) bool {
	for i := range r.vouching {
		r.vouching[i].Store(r.roll.views[i].vouches() && !r.roll.views[i].lapsed)
	}
	more := r.roll.drain(func(event directory.Event) bool {
		if event.Kind == directory.EventDown {
			event = event.From(r.source)
		}
		return yield(event)
	})
	if !more || !r.woken {
		return more
	}
	r.woken = false
	return yield(directory.Event{Kind: directory.EventHeartbeat, Steady: r.roll.steady}.From(r.source))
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
			result, err := c.only(a).Lookup(ctx, directory.ID(id))
			found := err == nil || errors.Is(err, directory.ErrConflict)
			answers <- answer{found, found || errors.Is(err, directory.ErrNotFound) && !result.Partitioned}
		}()
	}
	for range asked {
		if a := <-answers; a.plain {
			return a.found
		}
	}
	return false
}
