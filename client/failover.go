package client

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/fernmoor"
)

// maxHeadStart is how long an agent has to answer before the next is asked as well.
// A frozen agent still accepts connections, so only waiting shows it.
const maxHeadStart = time.Second

// worth ranks the replies of several agents.
type worth int

const (
	failed worth = iota
	unsure
	// cutOff is a definite answer from the small side of a partition. Another agent may see the rest.
	cutOff
	sure
)

// attempt is what came of asking one agent.
type attempt[Value any] struct {
	value Value
	err   error
	worth worth
	from  int
}

func worthOf(err error, partitioned bool) worth {
	switch {
	case errors.As(err, new(*fernmoor.RetryError)):
		return unsure
	case err != nil && !errors.Is(err, fernmoor.ErrNotFound) && !errors.Is(err, fernmoor.ErrInvalid):
		return failed
	case partitioned:
		return cutOff
	}
	return sure
}

// failOver returns the first sure reply or, once every agent has been heard, the best. The context must have a deadline.
func failOver[Value any](ctx context.Context, c *Client, try func(context.Context, agent) attempt[Value]) (Value, error) {
	if len(c.agents) == 1 {
		only := try(ctx, c.agents[0])
		return only.value, only.err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart := min(maxHeadStart, timeLeft(ctx)/time.Duration(2*len(c.agents)))
	first, replies := int(c.favorite.Load()), make(chan attempt[Value], len(c.agents))
	var best attempt[Value]
	var failures []error
	for asked, heard := 0, 0; heard < len(c.agents) && best.worth != sure; {
		var lagging <-chan time.Time
		if asked < len(c.agents) {
			go func(i int) {
				r := try(ctx, c.agents[i])
				r.from = i
				replies <- r
			}((first + asked) % len(c.agents))
			asked++
			lagging = time.After(headStart)
		}
		select {
		case <-lagging:
		case r := <-replies:
			if heard++; r.worth > best.worth {
				best = r
			}
			failures = append(failures, r.err)
		}
	}
	if best.worth == failed {
		return best.value, errors.Join(failures...)
	}
	if best.worth == sure {
		c.favorite.Store(int32(best.from))
	}
	return best.value, best.err
}
