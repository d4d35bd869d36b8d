package exchange

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

// fewestCarriers share a train, so that none of their own links is what it measures. A joiner will soon have more, and waits for twice as many.
const fewestCarriers = 4

// MeasureLink sends a train of probes if the pacer wants one, and returns when it is next needed.
func (e *Exchange) MeasureLink() base.Time {
	gauge, count := e.pacer.Gauge(), len(e.table.Neighbors)
	if !e.self.Joined {
		count /= 2
	}
	if count < fewestCarriers && gauge.TrainDueAt() == base.Never || !gauge.BeginTrain() {
		return gauge.TrainDueAt()
	}
	var ready []*overlay.Neighbor
	for _, i := range e.self.Random.Perm(len(e.table.Neighbors)) {
		if n := e.table.Neighbors[i]; n.Confirmed() && !n.Doubted() && n.RoundTrip() > 0 {
			n.Lag.Timed(n.RoundTrip())
			ready = append(ready, n)
		}
	}
	for i := 0; len(ready) >= fewestCarriers; i++ {
		if n := ready[i%len(ready)]; !gauge.SendCar(&n.Lag, n.Address, e.contacts.NewSync(0)) {
			break
		}
	}
	return gauge.TrainDueAt()
}
