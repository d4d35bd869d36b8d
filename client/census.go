package client

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"fernmoor.example/fernmoor/directory"
)

// census is a range as all agents list it, with the part of each. A report on health names only its outliers,
// so this is what shows whom it lacks.
type census struct {
	ids         []directory.ID
	conflict    []directory.Peer
	partitioned bool
	// With an error, the list ends before unlistedFrom.
	err          error
	unlistedFrom directory.ID

	// An attempt may outlast its page.
	mu     sync.Mutex
	listed map[sighting]bool
}

type sighting struct {
	by *agent
	id directory.ID
}

func (c *Client) takeCensus(ctx context.Context, r directory.Range) *census {
	all := &census{listed: map[sighting]bool{}}
	for page, err := range directory.FollowAhead(ctx, r, func(ctx context.Context, rest directory.Range) (directory.Page, error) {
		return askDirectory(ctx, c, all.noting(peersOf(rest, 0)))
	}) {
		if err != nil {
			all.err, all.unlistedFrom = err, *page.Next
			break
		}
		for _, peer := range page.Gateways {
			all.ids = append(all.ids, peer.ID)
		}
		all.conflict, all.partitioned = append(all.conflict, page.Conflict...), all.partitioned || page.Partitioned
	}
	return all
}

func (c *census) noting(q question[directory.Page]) question[directory.Page] {
	try := q.try
	q.try = func(ctx context.Context, a *agent) reply[directory.Page] {
		r := try(directory.WithMaxAge(ctx, cmp.Or(directory.MaxAgeOf(ctx), directory.LongestMaxAge)), a) // so that no leaf is called
		if errors.Is(r.err, directory.ErrInvalid) {
			r = try(ctx, a) // An agent that knows no leaves takes no age.
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, peer := range r.value.Gateways {
			c.listed[sighting{a, peer.ID}] = true
		}
		return r
	}
	return q
}

func (c *census) lists(a *agent, id directory.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.listed[sighting{a, id}]
}
