package sim

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// Channel is a radio channel whose rate some gateways divide. As they meet in its queues, they
// are kept in one shard and run in step. The zero value has no members.
type Channel struct {
	queues  link.Queues
	members []*Node
}

// AddOn is Add for a gateway on a channel. All members should have the same rate, which is the channel's.
func (w *World) AddOn(c *Channel, id skipplus.ID, profile link.Profile) *Node {
	home := w.nextShard()
	if len(c.members) > 0 {
		home = c.members[0].shard
	}
	n := w.add(home, id, profile)
	n.channel, n.link.Shared, c.members = c, &c.queues, append(c.members, n)
	return n
}

// runTo handles all that is due before end, in time order across the members.
func (c *Channel) runTo(end time.Duration) {
	due := c.members[0].shard.due
	for {
		next := c.members[0]
		for _, n := range c.members[1:] {
			if due[n.place] < due[next.place] {
				next = n
			}
		}
		if due[next.place] >= end {
			return
		}
		due[next.place] = next.runTo(due[next.place] + 1)
	}
}
