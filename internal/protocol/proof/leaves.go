package proof

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// needLeases takes a word on leaves only from a host's address, and a leaf's address only with that leaf's signature.
func (g *Guard) needLeases(h *held, m *wire.Tell) {
	h.hosted = true
	g.need(h, answer{Pointer: h.from.Pointer})
	for _, lease := range m.Leases {
		if lease.Address.IsValid() {
			g.need(h, answer{Pointer: wire.Pointer{ID: lease.ID, Address: lease.Address}})
		}
	}
}

// answersForLeaf reports whether a demand is about a leaf of this host, and has dealt with it.
func (g *Guard) answersForLeaf(asker netip.AddrPort, m *wire.Proof) bool {
	if g.Hosted == nil || m.Nonce != 0 {
		return false
	}
	located, chain := g.Hosted(m.Pointer)
	if located == nil {
		return false
	}
	if located.Number != m.Number {
		g.outbox.Post(asker, g.rotated(PiecesOf(m.ID, chain))...)
	}
	g.outbox.Post(asker, located)
	return true
}
