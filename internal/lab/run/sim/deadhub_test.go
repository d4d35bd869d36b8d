package sim

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Ids beyond the end of the line have no heir, so the last gateway must try them all itself.
func TestAHubFullOfDeadPointersTakesANeighborAndDrains(t *testing.T) {
	const count = 10_000
	f, nodes := convergedFleet(t, 30)
	hub, random := nodes[len(nodes)-1], rand.New(rand.NewPCG(1, 2))
	var junk []contact.Planted
	for i := range count {
		nowhere := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 99, byte(i / 250), byte(1 + i%250)}), 7400)
		junk = append(junk, contact.Planted{Pointer: wire.Pointer{ID: skipplus.ID(random.Uint64()), Address: nowhere}})
	}
	hub.Plant(junk, false)
	began := f.Now()
	f.RunFor(5 * time.Second)
	joiner := f.Add(hub.ID()-1, FieldLink)
	joiner.Start(nodes[0].Address())
	if f.RunFor(10 * time.Second); !holds(hub, joiner) {
		t.Errorf("the hub lacks its new neighbor, and holds %d temporary pointers", hub.Status().Temporary)
	}
	for hub.Status().Temporary > 0 || !f.Exact() {
		if f.RunFor(time.Second); f.Now()-began > repairLimit {
			t.Fatalf("%d temporary pointers are left\n%s", hub.Status().Temporary, f.Differences())
		}
	}
	t.Logf("drained after %v", f.Now()-began)
}

// A pointer that misses its few tries amid garbage is soon pushed out of the lost set by the rest, and must still get a whole trial.
func TestAHubFullOfDeadPointersKeepsTheOnlyOneToALossyPair(t *testing.T) {
	const count, pairs, loss = 4000, 60, 0.3
	f, nodes := convergedFleet(t, 16)
	hub, random := nodes[len(nodes)-1], rand.New(rand.NewPCG(1, 2))
	var planted []contact.Planted
	var lossy []*Node
	for i := range pairs {
		id := nodes[0].ID() + skipplus.ID(2*i+1)
		pair := []*Node{f.Add(id, FieldLink), f.Add(id+1, FieldLink)}
		f.must(f.Converge(pair))
		lossy = append(lossy, pair[1])
		planted = append(planted, contact.Planted{Pointer: wire.Pointer{ID: hub.ID() + skipplus.ID(random.Uint64N(uint64(^hub.ID()))), Address: pair[1].Address()}})
	}
	for i := range count {
		nowhere := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 99, byte(i / 250), byte(1 + i%250)}), 7400)
		planted = append(planted, contact.Planted{Pointer: wire.Pointer{ID: hub.ID() + skipplus.ID(random.Uint64N(uint64(^hub.ID()))), Address: nowhere}})
	}
	bad := FieldLink
	bad.Loss = loss
	for _, n := range lossy {
		setLink(n, bad)
	}
	hub.Plant(planted, false)
	f.RunUntil(4*time.Minute, func() bool { return hub.Status().Temporary == 0 })
	for _, n := range lossy {
		setLink(n, FieldLink)
	}
	if f.Settle(Expect(f.Nodes()), repairLimit) != nil {
		apart := slices.DeleteFunc(lossy, func(n *Node) bool { return hub.Lookup(n.ID()).Outcome == search.Found })
		t.Errorf("no repair, with %d of %d pairs still apart", len(apart), pairs)
	}
}
