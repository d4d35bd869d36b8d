package seat

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

const (
	// A rest lasts restFactor times what timers are late. One under shortestRest would gather too little to pay.
	// longestRest stays below the wait that shows a starved processor, or the rest itself would pass for lag.
	restFactor                = 16
	shortestRest, longestRest = 8 * time.Millisecond, 20 * time.Millisecond
	// lateMemory is about how many timers the mean covers.
	lateMemory = 8
)

// rest has a gateway on a full processor gather its work between visits. Waking costs more than a datagram does,
// so agents that share a core then get cheaper as the load rises. See journal/cpu-floor.md.
type rest struct {
	// longest is zero for a gateway that never rests.
	longest base.Time
	// late is a running mean of how long timers have waited for the processor.
	late      base.Time
	visitedAt base.Time
}

// noteTimer takes in how late a timer was.
func (r *rest) noteTimer(late base.Time) { r.late += (min(late, longestRest) - r.late) / lateMemory }

// after returns how long to rest after a visit. That is zero unless another would soon follow: an alarm is near, or datagrams come close together.
func (r *rest) after(now, alarmAt base.Time, read bool) base.Time {
	lasts, sinceLast := min(restFactor*r.late, r.longest), now-r.visitedAt
	if r.visitedAt = now; lasts >= shortestRest && (alarmAt < now+lasts || read && sinceLast < lasts) {
		return lasts
	}
	return 0
}
