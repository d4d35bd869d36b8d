package api

import (
	"context"
	"math"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/door"
)

// charge is what a request pays for memory that grows and shrinks while it runs.
type charge struct {
	ctx  context.Context
	paid int
}

// set fails, and changes nothing, if there is too little.
func (c *charge) set(bytes int) error {
	if bytes < c.paid {
		door.Release(c.ctx, c.paid-bytes)
	} else if bytes > c.paid && !door.Reserve(c.ctx, bytes-c.paid) {
		return errTooMany
	}
	c.paid = bytes
	return nil
}

// raise is like set, but gives nothing back.
func (c *charge) raise(bytes int) error { return c.set(max(bytes, c.paid)) }

// expected returns how many gateways a range is known to have.
func (h *handler) expected(ids fernmoor.Range) int {
	if h.Node == nil {
		return 0
	}
	return h.Node.Expected(ids, math.MaxInt)
}
