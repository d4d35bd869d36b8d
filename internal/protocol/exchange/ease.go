package exchange

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// Thousands of gateways that start on one core have seconds of work for it. If each began with all its neighbors at once, their turns would come
// so late that they gave one another up, and began again. Nothing is owed to one that is not acknowledged, so it can go at the processor's pace.

// easedExchanges is how many first tries such a gateway has under way.
const easedExchanges = 4

// eases reports whether this gateway goes at the processor's pace.
func (e *Exchange) eases() bool { return !e.self.Joined && e.self.Lag > 0 }

// eased holds back the first exchange with a neighbor while enough others are under way. Their echoes, or their next tries, let it go.
func (e *Exchange) eased(dueAt func(*overlay.Neighbor) base.Time) func(*overlay.Neighbor) base.Time {
	if !e.eases() {
		return dueAt
	}
	room, sent := easedExchanges, e.self.Counters.SentDatagrams
	for _, n := range e.table.Neighbors {
		if n.Challenge().Tries == 1 {
			room--
		}
	}
	return func(n *overlay.Neighbor) base.Time {
		first := !n.Probing() && !n.Reported() && (!n.Confirmed() || !n.WasTold())
		if first && int(e.self.Counters.SentDatagrams-sent) >= room {
			return base.Never
		}
		return dueAt(n)
	}
}
