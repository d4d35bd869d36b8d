package node

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// weighRecord has the disk's turn, and lets the store tell a bench's record from the fleet's.
func (n *Node) weighRecord() {
	if !n.disk.outage.Weighs() {
		return
	}
	var fleet gateway.Roster
	trusted, cutOff := false, false
	n.turn(func() {
		fleet, trusted = n.core.Roster(), n.core.RosterTrusted()
		cutOff = slices.ContainsFunc(n.core.Status(n.now).Warnings, func(w base.Warning) bool { return w.Code == base.WarnPartitioned })
	})
	if trusted && !cutOff {
		setAside, err := n.disk.outage.Weigh(fleet, n.setClock())
		if setAside {
			n.log.Warn("the outage record was kept under another key, and among other gateways: setting it aside until those are back")
		}
		if err != nil {
			n.log.Warn("cannot keep the outage records of two fleets apart", "error", err)
		}
	}
	if trusted {
		n.memory.doubting.Store(false)
	}
}
