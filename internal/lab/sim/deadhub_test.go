package sim

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Ids beyond the end of the line have no heir, so the last gateway must try them all itself.
func TestAHubFullOfDeadPointersTakesANeighborAndDrains(t *testing.T) {
	// A sole holder is allowed the time of one datagram a pointer, at half its budget.
	const count, allowance = 10_000, 63 * time.Second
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
		if f.RunFor(time.Second); f.Now()-began > repairLimit+allowance {
			t.Fatalf("%d temporary pointers are left\n%s", hub.Status().Temporary, f.Differences())
		}
	}
	t.Logf("drained after %v", f.Now()-began)
}
