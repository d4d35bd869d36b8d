package keyring

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAnothersKeyDoesNotPutOffTheChangeThatALargeFleetIsOwed(t *testing.T) {
	const hints = 45 // of one neighbor, among 50,000
	k := new(Keyring)
	k.Self, k.Own, k.Overlay = &base.Self{}, new(credential.Credentials), &overlay.Table{Neighbors: overlay.Neighbors{new(overlay.Neighbor)}}
	k.Self.Joined, k.Overlay.Hints.Entries = true, slices.Grow(k.Overlay.Hints.Entries, hints)[:hints]
	k.exposure.held.Set(true)
	for i, now := range []base.Time{0, 15 * time.Minute} {
		k.Self.Now, k.changedAt, k.ring.current = now, now, newKey(wire.Key{byte(i)}, k.set, established)
		if dueAt := k.replaceExposed(); dueAt < 16*time.Minute || dueAt > 20*time.Minute {
			t.Errorf("after %s, its change is due at %s", now, dueAt)
		}
	}
}
