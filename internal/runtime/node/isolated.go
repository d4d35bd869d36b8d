package node

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A core with no neighbor forgets the address that they gave it, since that may have changed, and then cannot find itself.
// The node can ask the machine whether it has. A core also finds itself only by a datagram, which a firewall may drop with all others.

func (n *Node) noticeAddress() {
	if address := n.role.OwnLink().Address; base.Usable(address) && address != n.seen.address {
		n.seen.address, n.seen.translated = address, !n.outlet.MachineHas(address.Addr())
	}
}

// findAlone returns the answer to a lookup of this gateway, if no neighbor answers and it still has its last address.
func (n *Node) findAlone(id skipplus.ID) (answer search.Answer, found bool) {
	if id != n.id || !n.seen.joined || !n.role.Isolated() || n.rejoin != nil || n.closing {
		return answer, false
	}
	// Only its hosts know whether a leaf's address is behind NAT. A client with several agents must hear that in time, or it takes another's denial.
	if n.isLeaf() {
		return search.Answer{Outcome: search.Retry, Reason: search.ReasonIsolated}, true
	}
	own := wire.Pointer{ID: id, Address: n.seen.address}
	answer = search.Answer{Outcome: search.Found, Gateway: own, Profile: n.coreConfig.Profile}
	for _, warning := range n.role.Status(n.now).Warnings {
		if warning.Code == base.WarnDuplicateID && warning.Peer.IsValid() {
			answer.Conflict = []wire.Pointer{own, {ID: id, Address: warning.Peer}}
		}
	}
	kept := own.Address == n.role.OwnLink().Address || n.outlet.Owns(own.Address)
	return answer, kept && (n.seen.translated || n.outlet.MachineHas(own.Address.Addr()))
}
