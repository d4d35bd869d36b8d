package sim

import "fernmoor.example/fernmoor/internal/protocol/gateway"

// TrustedRoster returns the gateway's roster, if it runs and trusts that.
func (n *Node) TrustedRoster() (roster gateway.Roster, trusted bool) {
	if !n.Up() || !n.core.RosterTrusted() {
		return gateway.Roster{}, false
	}
	return n.core.Roster(), true
}
