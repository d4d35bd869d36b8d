package node

import (
	"errors"
	"fmt"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Clients keep 6 MiB beside any watch. This counts the ledger and the profiles. The program, Go's runtime and the core's list are as measured.
func TestAFleetOfLongProfilesLeavesClientsTheirMemory(t *testing.T) {
	const fleet, limit, idleAgent, clients = 60_000, 64 << 20, (11 + 12 + 15) << 20, 6 << 20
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

func TestTheOldestWatchesMakeWayForMemory(t *testing.T) {
	n, open := idleFeeds(4)
	for i, f := range open {
		f.tag = uint64(i)
	}
	open[0].Filled = nil // as for a standing picture
	n.KeepWatches(2)
	for i, f := range open {
		if ended := errors.Is(f.err, watch.ErrTooMany); ended != (i == 1) {
			t.Errorf("watch %d has ended with %v", i, f.err)
		}
	}
}
