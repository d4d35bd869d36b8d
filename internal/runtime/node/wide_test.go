package node

import (
	"fmt"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The manual lets clients hold 36 MiB beside any watch. This counts only the ledger and the profiles, and neither the core's list nor garbage.
func TestAFleetOfLongProfilesLeavesClientsTheirMemory(t *testing.T) {
	const fleet, limit, idleAgent, clients = 60_000, 64 << 20, 12 << 20, 36 << 20
	n, open := idleFeeds(1)
	open[0].Filled = nil // as for a standing picture
	before := liveBytes(n)
	for id := range fleet {
		up := upOf(id, 1)
		up.Profile = make([]byte, wire.MaxProfileBytes)
		open[0].add(up)
	}
	var shown error
	if held := liveBytes(n) - before; idleAgent+held+clients > limit {
		shown = fmt.Errorf("the fleet takes %d MiB, and %d are left for it", held>>20, (limit-idleAgent-clients)>>20)
	}
	knownbug.Always(t, "k61-clients-pass-64-mib", shown)
}
