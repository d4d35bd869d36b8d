package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// The seed may be the only link to the rest of a new fleet, and may answer only toward the end of the wait for it.
func TestANoviceDoesNotSlowItsKnocksWhileItWaitsForASeed(t *testing.T) {
	const longestGap = 4 * time.Second
	r := repairtest.NewRig(own, 20)
	r.Self.Joined, r.Neighbor(20).Joining = false, true
	r.Contacts.Knocks.SetSeeds([]netip.AddrPort{coretest.Peer(900).Address})
	knockedAt := r.Self.Now
	for end := r.Self.Now + 2*safety.Patience; r.Self.Now < end; r.Self.Now += base.DefaultRound {
		if r.Contacts.Knocks.Knock(pacer.SpareRepair); len(r.Take()) > 0 {
			knockedAt = r.Self.Now
		}
		if r.Self.Now-knockedAt > longestGap {
			t.Fatalf("it has not knocked for %v", longestGap)
		}
	}
}
