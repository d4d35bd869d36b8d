package gateway

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// stranger returns a different gateway for each number.
func stranger(i int) wire.Pointer {
	address := netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)})
	return wire.Pointer{ID: skipplus.ID(i + 2), Address: netip.AddrPortFrom(address, 7470)}
}

func TestEachTableStopsAtItsDocumentedCap(t *testing.T) {
	for name, table := range map[string]struct {
		limit int
		add   func(g *Gateway, i int)
		size  func(g *Gateway) int
	}{
		"lost peers": {48, func(g *Gateway, i int) { g.lose(stranger(i)) }, func(g *Gateway) int { return len(g.lost) }},
		"seeds": {64, func(g *Gateway, i int) {
			seeds := make([]netip.AddrPort, i)
			for j := range seeds {
				seeds[j] = stranger(j).Address
			}
			g.SetSeeds(0, seeds)
		}, func(g *Gateway) int { return len(g.seeds) }},
		"entries of views": {32768, func(g *Gateway, i int) {
			g.applyView(g.neighbors[0], &wire.Sync{Added: []wire.Pointer{stranger(i)}})
		}, func(g *Gateway) int { return len(g.hints.entries) }},
		"requests in flight": {1024, func(g *Gateway, i int) {
			g.Lookup(0, LookupRequest{ID: stranger(i).ID, Timeout: time.Second})
			g.queries.parcels = nil // as if sent, or a full lane would refuse the rest
		}, func(g *Gateway) int { return g.searches.Len() }},
		"lookup lane": {64, func(g *Gateway, i int) {
			g.post(&g.queries, stranger(i).Address, &wire.Receipt{Number: 1})
		}, func(g *Gateway) int { return g.queries.len() }},
		"shields": {64, func(g *Gateway, i int) {
			g.onShield(&sender{Pointer: stranger(0)}, &wire.Shield{Subject: stranger(i).ID, LifeMillis: 1000})
		}, func(g *Gateway) int { return len(g.shields) }},
		"gathered queries": {512, func(g *Gateway, i int) {
			query := &wire.Query{Nonce: uint64(i)}
			g.enqueue(g.standIn(query, stranger(0).ID), query)
		}, func(g *Gateway) int { return len(g.shields[0].waiters) }},
	} {
		t.Run(name, func(t *testing.T) {
			g := New(0, Config{ID: 1, Keys: []wire.Key{{1}}, Round: DefaultRound, Budget: DefaultBudget}, unplugged{})
			g.Plant(0, []Planted{{Pointer: stranger(0)}}, false)
			for i := range table.limit + 100 {
				table.add(g, i+1)
			}
			if size := table.size(g); size != table.limit {
				t.Errorf("it holds %d, and its cap is %d", size, table.limit)
			}
		})
	}
}
