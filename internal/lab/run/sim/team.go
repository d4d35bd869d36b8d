package sim

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// team is gateways that share a channel or a core. As they meet in its queues, they are kept in one shard and run in step.
type team struct{ members []*Node }

func (t *team) add(w *World, id skipplus.ID, profile link.Profile) *Node {
	home := w.nextShard()
	if len(t.members) > 0 {
		home = t.members[0].shard
	}
	n := w.add(home, id, profile)
	n.team, t.members = t, append(t.members, n)
	return n
}

// runTo handles all that is due before end, in time order across the members, and returns when more is due.
func (t *team) runTo(end time.Duration) time.Duration {
	due := t.members[0].shard.due
	for {
		next := t.members[0]
		for _, n := range t.members[1:] {
			if due[n.place] < due[next.place] {
				next = n
			}
		}
		if due[next.place] >= end {
			return due[next.place]
		}
		due[next.place] = next.runTo(due[next.place] + 1)
	}
}
