package node

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/seat"
)

// Work that has waited starvedAfter shows a starved processor, and from shedFrom one that is far behind. Either is taken to last starvedFor.
const (
	starvedAfter = 50 * time.Millisecond
	shedFrom     = 120 * time.Millisecond
	starvedFor   = 2 * time.Second
)

// lag holds until when the processor counts as starved, and as far behind. The core keeps its own, longer memory to judge silence by.
type lag struct {
	until, shedUntil base.Time
	// worst is the longest wait since it was last not starved.
	worst time.Duration
}

func (n *Node) starved() bool { return n.now < n.lag.until }

// noticeLateness begins a turn, with a look at how long ago its alarms were due. A turn that is late reads
// the socket first, whatever it is for: otherwise the core would judge silence with the answers lying unread.
func (n *Node) noticeLateness() {
	var late time.Duration
	for _, at := range n.alarms[:seat.DeadlineAlarm] {
		if at != seat.Unknown {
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
	if waited >= shedFrom {
		n.lag.shedUntil = max(n.lag.shedUntil, n.now+n.shedsFor(waited))
	}
	if !n.starved() {
		n.lag.worst = 0
	}
	n.lag.until, n.lag.worst = n.now+starvedFor, max(n.lag.worst, waited)
	// Requests that have waited out a stall in their sockets could no longer end on time, so they are refused for as long again.
	if n.crowded() && waited >= n.refusesFrom() {
		n.stayBusy(min(waited, starvedFor))
	}
	n.stir()
	n.core.Lagged(n.now, waited)
}

// shedsFor is how long few clients are served after a lag. A center has thousands, so it only makes up the time that it has lost.
func (n *Node) shedsFor(lag time.Duration) time.Duration {
	if n.IsCenter() {
		return min(lag, starvedFor)
	}
	return starvedFor
}

// refusesFrom is how late work may be before a crowd is refused. Each millisecond of that costs a center twenty requests, so it bears a hiccup.
func (n *Node) refusesFrom() time.Duration {
	if n.IsCenter() {
		return shedFrom
	}
	return starvedAfter
}
