package gateway

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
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
		"lost peers": {48, func(g *Gateway, i int) {
			g.contacts.KeepLink(&overlay.Neighbor{Pointer: stranger(i)}, overlay.Silent)
		}, func(g *Gateway) int { return g.contacts.Knocks.LostCount() }},
		"entries of views": {32768, func(g *Gateway, i int) {
			g.table.ApplyView(g.table.Neighbors[0], &wire.Sync{Neighbor: true, Added: []wire.Pointer{stranger(i)}})
		}, func(g *Gateway) int { return len(g.table.Hints.Entries) }},
		"requests in flight": {1024, func(g *Gateway, i int) {
			g.Lookup(0, LookupRequest{ID: stranger(i).ID, Timeout: time.Second})
			g.pacer.Discard(pacer.Queries) // as if sent, or a full lane would refuse the rest
		}, func(g *Gateway) int { return g.searches.Len() }},
		"lookup lane": {64, func(g *Gateway, i int) {
			g.pacer.Post(pacer.Queries, stranger(i).Address, &wire.Receipt{Number: 1})
		}, func(g *Gateway) int { return g.pacer.Waiting(pacer.Queries) }},
		"shields": {64, func(g *Gateway, i int) {
			g.onShield(&session.Sender{Pointer: stranger(0)}, &wire.Shield{Subject: stranger(i).ID, LifeMillis: 1000})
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

type unplugged struct{}

func (unplugged) Send(netip.AddrPort, []byte) {}
func (unplugged) Answer(Answer)               {}
func (unplugged) Notice(Event)                {}
