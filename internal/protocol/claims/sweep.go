package claims

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// sweepAgain is how long a sweep that has got no further waits before it asks again.
const sweepAgain = 400 * time.Millisecond

// sweep is how a joiner among joiners learns that no claim from one side passes over it. Word from one to the next would take
// seconds to cross a district. But a neighbor within the swept stretch adds its own, so the stretch doubles with each round trip.
type sweep struct {
	// to is the farthest gateway of those, from here outward, that have no such claim.
	to wire.Bound
	// done: one of them is clear, so nobody beyond has one either.
	done  bool
	askAt base.Time
}

// extend takes in a longer stretch.
func (s *sweep) extend(self *base.Self, side base.Side, to wire.Bound) {
	if to.Kind == wire.BoundGateway && liesOn(self.ID, side, to) && !reaches(self.ID, s.to, to) {
		s.to, s.askAt = to, self.Now
	}
}

// hear takes in what a neighbor says of the side behind it.
func (s *sweep) hear(self *base.Self, n *overlay.Neighbor, m *wire.Claims) {
	if reaches(self.ID, s.to, wire.BoundAt(n.ID)) {
		s.done = s.done || m.Clear
		s.extend(self, base.SideOf(self.ID, n.ID), m.Swept.Shifted(n.ID))
	}
}

// advanceSweep starts one at the adjacent neighbor, and asks the farthest neighbor within it for more.
func (c *Claims) advanceSweep(side base.Side) {
	s := &c.admissions[side].sweep
	if c.gaps[side].short && c.searched(side) {
		s.extend(c.self, side, c.Across(side))
	}
	if s.to.Kind == wire.BoundNone || s.done || c.clear(side) || !c.table.Anchored() {
		return
	}
	wait := max(sweepAgain, 2*c.pacer.RoundTrip())
	if s.askAt <= c.self.Now || s.askAt > c.self.Now+wait {
		var farthest *overlay.Neighbor
		for n := range c.table.Neighbors.Outward(c.self.ID, side) {
			if reaches(c.self.ID, s.to, wire.BoundAt(n.ID)) && n.InOrder() {
				farthest = n
			}
		}
		if s.askAt = c.self.Now + wait; farthest != nil {
			c.detector.Probe(farthest)
		}
	}
	c.self.RepairBy(s.askAt)
}
