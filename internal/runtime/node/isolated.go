package node

import (
	"net"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A core with no neighbor forgets the address that they gave it, since that may have changed, and then cannot find itself.
// The node can ask the machine whether it has.

func (n *Node) noticeAddress() {
	if address := n.core.OwnLink().Address; base.Usable(address) {
		n.seen.address = address
	}
}

// findAlone returns the answer to a lookup of this gateway, if its core has forgotten an address that the machine still has.
func (n *Node) findAlone(id skipplus.ID) (answer search.Answer, found bool) {
	if id != n.id {
		return answer, false
	}
	n.mu.Lock()
	address := n.seen.address
	forgotten := n.seen.joined && n.seen.stable == 0 && !base.Usable(n.core.OwnLink().Address) && n.rejoin == nil && !n.closing
	n.mu.Unlock()
	answer = search.Answer{Outcome: search.Found, Gateway: wire.Pointer{ID: id, Address: address}, Profile: n.profile}
	return answer, forgotten && machineHas(address.Addr())
}

func machineHas(ip netip.Addr) bool {
	own, _ := net.InterfaceAddrs() // With none, the core gives its retry.
	return slices.ContainsFunc(own, func(address net.Addr) bool {
		prefix, err := netip.ParsePrefix(address.String())
		return err == nil && prefix.Addr() == ip.Unmap()
	})
}
