package contact_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestALostPeerIsDatedByItsOwnLossOnlyUntilTheNextOutage(t *testing.T) {
	r := repairtest.NewRig(1000)
	lose := func(id skipplus.ID, after time.Duration) time.Duration {
		r.Self.Now += after
		r.Contacts.KeepLink(&overlay.Neighbor{Pointer: coretest.Peer(id)}, overlay.Silent)
		return r.Self.Now
	}
	first := lose(1030, time.Second)
	if lose(1020, time.Second); r.Contacts.Knocks.SilentSince(1030) != first {
		t.Errorf("within one outage it is dated %v, want %v", r.Contacts.Knocks.SilentSince(1030), first)
	}
	if next := lose(1010, 2*time.Minute); r.Contacts.Knocks.SilentSince(1030) != next {
		t.Errorf("after another it is dated %v, want %v", r.Contacts.Knocks.SilentSince(1030), next)
	}
}
