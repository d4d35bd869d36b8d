package client

import (
	"context"
	"sync"
	"time"
)

// roleTakes bounds the wait for an agent to say whether it is a leaf.
const roleTakes = 2 * time.Second

// withoutLeaves returns a client of the agents that keep the fleet's decisions, which a leaf does not. One that does not say is kept.
// So are all if all are leaves, so that they refuse in their own words.
func (c *Client) withoutLeaves(ctx context.Context) *Client {
	if len(c.agents) == 1 {
		return c
	}
	ctx, cancel := context.WithTimeout(ctx, min(roleTakes, c.timeFor(ctx)/4))
	defer cancel()
	isLeaf := make([]bool, len(c.agents))
	var asking sync.WaitGroup
	for i, a := range c.agents {
		asking.Go(func() {
			status, err := a.status(ctx)
			isLeaf[i] = err == nil && status.Leaf != nil
		})
	}
	asking.Wait()
	members := *c
	members.agents = nil
	for i, a := range c.agents {
		if !isLeaf[i] {
			members.agents = append(members.agents, a)
		}
	}
	if len(members.agents) == 0 {
		return c
	}
	return &members
}
