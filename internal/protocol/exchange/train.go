package exchange

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// fewestCarriers share a train, so that their own links are not what it measures. Half as many will do if some do not answer.
const fewestCarriers = 7

// MeasureLink sends a train of probes if the pacer wants one, and returns when it is next needed.
func (e *Exchange) MeasureLink() base.Time {
	gauge := e.pacer.Gauge()
	e.sound()
	if (len(e.table.Neighbors) < fewestCarriers || e.eases()) && gauge.TrainDueAt() == base.Never || !gauge.BeginTrain() {
		return gauge.TrainDueAt()
	}
	var ready []*overlay.Neighbor
	for _, i := range e.self.Random.Perm(len(e.table.Neighbors)) {
		if n := e.table.Neighbors[i]; n.Confirmed() && !n.Doubted() && n.RoundTrip() > 0 && !e.behindBlock(n) {
			n.Lag.Timed(n.RoundTrip())
			ready = append(ready, n)
		}
	}
	for i := 0; 2*len(ready) > fewestCarriers; i++ {
		if n := ready[i%len(ready)]; !gauge.SendCar(&n.Lag, n.Address, e.contacts.NewSync(0)) {
			break
		}
	}
	return gauge.TrainDueAt()
}

// behindBlock reports whether a neighbor has needed a relay for longer than a link takes to fill and be measured.
// A car is never relayed, so a block would take it, and pass for a narrow link.
func (e *Exchange) behindBlock(n *overlay.Neighbor) bool {
	return e.port.RelayedSince(n.Address) < e.self.Now-safety.Patience
}
