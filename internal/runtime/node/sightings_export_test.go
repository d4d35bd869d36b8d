package node

import (
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Witnessed is the core's.
func (n *Node) Witnessed() (w register.Witnessed) {
	n.turn(func() { w = n.core.Witnessed() })
	return w
}

// Knows reports whether the core's roster has an id.
func (n *Node) Knows(id skipplus.ID) (known bool) {
	n.turn(func() { known = n.core.Roster().Known.Has(id) })
	return known
}

// ForgetSightings replaces the core with one that has been nobody's neighbor.
func (n *Node) ForgetSightings() {
	n.call(func() {
		n.replaceCore(func(config *gateway.Config) {
			config.Witnessed, config.Retirements = register.Witnessed{}, register.Table{}
		})
	})
}
