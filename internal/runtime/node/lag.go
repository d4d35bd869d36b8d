package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// Work that has waited starvedAfter shows a starved processor, which is taken to last starvedFor.
const (
	starvedAfter = 50 * time.Millisecond
	starvedFor   = 2 * time.Second
)

// lag is the longest that work has lately waited for the processor. The core remembers
// it for longer, to judge silence by. Clients are let in again as soon as it has passed.
type lag struct {
	longest time.Duration
	// longestAt is when that was, and until is when the processor no longer counts as starved.
	longestAt, until gateway.Time
}

func (n *Node) starved() bool { return n.now < n.lag.until }

// noticeLateness begins a turn, with a look at how long ago its alarms were due. A turn that is late reads
// the socket first, whatever it is for: otherwise the core would judge silence with the answers lying unread.
func (n *Node) noticeLateness() {
	var late time.Duration
	for _, at := range n.alarms[:DeadlineAlarm] {
		if at != unknownAlarm {
			late = max(late, n.now-at)
		}
	}
	if late > starvedAfter && !n.paused {
		n.noticeLag(late)
		n.receive()
	}
}

// noticeLag takes in how long an alarm or a datagram has waited.
func (n *Node) noticeLag(waited time.Duration) {
	if waited <= starvedAfter {
		return
	}
	if waited > n.lag.longest || n.now-n.lag.longestAt > starvedFor {
		n.lag.longest, n.lag.longestAt = waited, n.now
	}
	n.lag.until = n.now + starvedFor
	// Requests that have waited out a stall in their sockets could no longer end on time, so they are refused for as long again.
	if n.crowded() {
		n.stayBusy(min(waited, starvedFor))
	}
	n.stir()
	n.core.Lagged(n.now, waited)
}
