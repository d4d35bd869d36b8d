package client

import (
	"cmp"
	"context"
	"errors"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/relook"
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

// finds asks again after a failure, which says nothing of the gateway, until the context ends or no agent vouches.
func (r *watchRun) finds(ctx context.Context, id uint64) bool {
	for {
		found, settled := askVouching(ctx, r, func(ctx context.Context, c *Client) (bool, worth) {
			result, err := c.Lookup(ctx, directory.ID(id))
			if errors.Is(err, directory.ErrConflict) {
				err = nil
			}
			return err == nil, worthOf(err, result.Partitioned)
		})
		if settled || len(r.vouchers()) == 0 || !sleep(ctx, probeEvery) {
			return found
		}
	}
}

func (r *watchRun) listsCrowd(ctx context.Context, from, to uint64, limit int) (relook.Page, bool) {
	page, complete := askVouching(ctx, r, func(ctx context.Context, c *Client) (directory.Page, worth) {
		page, err := c.Range(ctx, directory.Range{From: directory.ID(from), To: directory.ID(to)}, limit)
		return page, worthOf(cmp.Or(err, directory.ErrNotFound), page.Partitioned)
	})
	return relook.PageOf(page.Gateways, idOfPeer, page.Next, to), complete
}

// vouchers leaves out an agent whose stream vouches for nothing. It might find a gateway for good, and never say that it is up.
func (r *watchRun) vouchers() (agents []*agent) {
	for i, a := range r.client.agents {
		if r.vouching[i].Load() {
			agents = append(agents, a)
		}
	}
	return agents
}

// askVouching takes the first plain answer of any agent that has the gateways down, since one whose link works will do to bear that out.
// Failing that, it takes one from an agent that is cut off. It reports whether there was any.
func askVouching[Value any](ctx context.Context, r *watchRun, get func(context.Context, *Client) (Value, worth)) (value Value, settled bool) {
	agents := r.vouchers()
	replies := make(chan reply[Value], len(agents))
	for _, a := range agents {
		go func() {
			value, worth := get(ctx, r.client.only(a))
			replies <- reply[Value]{value: value, worth: worth}
		}()
	}
	for range agents {
		if got := <-replies; got.worth >= whole {
			return got.value, true
		} else if got.worth == cutOff {
			value, settled = got.value, true
		}
	}
	return value, settled
}
