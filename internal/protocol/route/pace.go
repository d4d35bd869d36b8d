package route

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// A neighbor heard within justHeard is not probed on another gateway's doubt.
	justHeard = 400 * time.Millisecond
)

// pace tells the slow from the silent, for this gateway's own link and for its neighbors.
type pace struct {
	self     *base.Self
	link     *pacer.Pacer
	detector *detector.Detector
}

// originCheaper reports whether a query's origin is far better placed than this gateway, and so is left the work.
func (p pace) originCheaper(q *wire.Query) bool {
	return pacer.FarCheaper(base.Time(q.Cost)*wire.PaceUnit, p.link.Cost())
}

// originDearer reports the opposite. To stand in for the origin takes this gateway a leg more.
func (p pace) originDearer(q *wire.Query) bool {
	return pacer.FarCheaper(max(p.link.Cost(), 3*p.link.RoundTrip()/2), base.Time(q.Cost)*wire.PaceUnit)
}

// strapped reports whether this gateway has no room to spare, while the origin has. It then keeps what it has for its own word.
func (p pace) strapped(q *wire.Query) bool {
	return (p.link.Flooded() || p.link.Backlog()+p.link.Takes(1) > base.DefaultRound) && p.originCheaper(q)
}

// agent returns the quickest neighbor, if that seems far better placed than this gateway to search a range.
func (p pace) agent(neighbors overlay.Neighbors) (quickest *overlay.Neighbor) {
	if !pacer.FarCheaper(base.DefaultRound, p.link.Cost()) {
		return nil
	}
	for _, n := range neighbors {
		if n.RoundTrip > 0 && !n.Doubted() && !n.Suspect(p.self.Now) && (quickest == nil || n.EchoTakes() < quickest.EchoTakes()) {
			quickest = n
		}
	}
	// Each end makes half of a round trip, so the neighbor's usual one follows from this gateway's.
	if quickest == nil || !pacer.FarCheaper(2*quickest.EchoTakes()-p.link.RoundTrip()+2*base.DefaultRound, p.link.Cost()) {
		return nil
	}
	return quickest
}

// silent reports whether it is so long since a neighbor was heard that it may have died meanwhile.
func (p pace) silent(n *overlay.Neighbor) bool {
	return p.self.Now-n.HeardAt > justHeard && p.detector.Overdue(n)
}

// slow reports whether a neighbor answers, but takes much longer over it than this gateway's others.
func (p pace) slow(n *overlay.Neighbor) bool {
	return !n.Doubted() && pacer.FarCheaper(p.link.RoundTrip(), n.EchoTakes())
}

// verdictIn is how long a neighbor has left at least, if it stays silent.
func (p pace) verdictIn(n *overlay.Neighbor) base.Time {
	if !n.Challenge.Open() {
		return base.MinSilence
	}
	return min(p.detector.VerdictAt(n)-p.self.Now, base.MinSilence)
}
