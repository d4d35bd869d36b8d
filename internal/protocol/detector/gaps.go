package detector

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// chokedGap is the time between tries of a neighbor on a jammed channel. Only those who send to it can relieve its downlink.
const chokedGap = 4 * time.Second

// narrowGap is the least time between the first tries of a neighbor on a narrow link. A train holds its echoes for twice that,
// and the calls of all who then doubted it would fill its link for seconds.
const narrowGap = 250 * time.Millisecond

// linkGap is the time between tries that the links allow. On a slow one, the tries of all
// neighbors together leave room for other repair, or those who wait for that would give this gateway up.
func (o *Own) linkGap(n *overlay.Neighbor) (gap base.Time) {
	// Those that are still heard from go slowest, so that the silent can have all the tries of a verdict.
	heard := func(n *overlay.Neighbor) bool { return o.self.Now-n.HeardAt() < safety.Patience/2 }
	if n.Choked() && heard(n) && !n.Condemned() {
		return chokedGap
	}
	if n.Slowed && !n.Doubted() {
		gap = narrowGap
	}
	if o.pacer.Shared() && o.pacer.ChannelFull() && (!n.Doubted() || n.HeardAt() > n.Challenge().FirstAt) {
		gap = 2 * narrowGap // its echo is likely in the queue
	}
	if !o.pacer.Slowed() {
		return gap
	}
	if !n.Doubted() && !n.Reported() && o.health() >= queued {
		gap = max(gap, o.pacer.Timeout(0))
	}
	open, cost, longest := 0, 2*pacer.SmallPacket, time.Second
	if heard(n) && o.pacer.Overflowing() {
		cost, longest = 2*cost, 3*longest
	}
	for _, other := range o.table.Neighbors {
		if (other.Challenge().Tries > 1 || other == n && n.Probing()) && (heard(n) || !heard(other)) {
			open++
		}
	}
	return max(gap, min(o.pacer.AirTime(open*cost), longest))
}
