package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/protocol/base"
)

// pulse is a ticker that rides on the node's turns. Its zero value never beats.
type pulse struct {
	beats chan struct{}
	pause time.Duration
	// by is the latest time for the next beat.
	by base.Time
}

// Pulse returns a channel that beats at least once in each pause, while the node is neither paused nor stuck.
// It beats a little early if the node is awake anyway, so unlike a ticker it seldom wakes the process. A node has one.
func (n *Node) Pulse(pause time.Duration) <-chan struct{} {
	beats := make(chan struct{}, 1)
	n.turn(func() { n.pulse = pulse{beats: beats, pause: pause, by: n.now + pause} })
	return beats
}

// next beats if that is nearly due, and returns by when it must be called again.
func (p *pulse) next(now base.Time) base.Time {
	if p.beats == nil {
		return agenda.Never
	}
	if now >= p.by-p.pause/5 {
		p.by = now + p.pause
		select {
		case p.beats <- struct{}{}:
		default:
		}
	}
	return p.by
}
