package detector

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// pledge is this gateway's word to an adjacent neighbor that it will send a mayday through its distant ones if it misses that one.
type pledge struct {
	to skipplus.ID
	at base.Time
}

// Distant reports whether a neighbor is one of those.
func Distant(n *overlay.Neighbor) bool { return n.Slack() > safety.Distant }

// Pledge has a Sync give that word, if nothing but distance would hold the mayday up.
func (o *Own) Pledge(to *overlay.Neighbor, m *wire.Sync) {
	side := base.SideOf(o.self.ID, to.ID)
	if m.Slowest <= inUnits(safety.Distant) || to != o.table.Adjacent(side) || to.Slack() > 0 || narrow(to) {
		return
	}
	queues := func(n *overlay.Neighbor) bool { return Distant(n) && (narrow(n) || n.Lagging()) }
	hindered := m.Slack|m.Cost > 0 || m.Flooded || m.Fragile || o.self.Lagging()
	if o.self.Joined && !hindered && !o.Ways().Few() && !o.table.BesideOlder() && !slices.ContainsFunc(o.table.Neighbors, queues) {
		m.Pledge, o.pledges[side] = true, pledge{to.ID, o.self.Now}
	}
}

func narrow(n *overlay.Neighbor) bool {
	fragile, _ := n.Jam()
	return fragile || n.Slowed
}

// Pledged reports whether a neighbor may still count on it. The Sync that took it back may not have arrived.
func (o *Own) Pledged(to *overlay.Neighbor) bool {
	p := o.pledges[base.SideOf(o.self.ID, to.ID)]
	return p != pledge{} && p.to == to.ID && (o.self.Now-p.at).Abs() < safety.VetoLasts
}
