package sim

import (
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// Channel is a radio channel whose rate some gateways divide. The zero value has no members.
type Channel struct {
	team
	queues link.Queues
}

// AddOn is Add for a gateway on a channel. All members should have the same rate, which is the channel's.
func (w *World) AddOn(c *Channel, id skipplus.ID, profile link.Profile) *Node {
	n := c.add(w, id, profile)
	n.link.Shared = &c.queues
	return n
}
