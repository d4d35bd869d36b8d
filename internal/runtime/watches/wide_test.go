package watches

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/base/alike"
	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// leavesClientsTheirMemory demands that they keep 6 MiB beside a watch of a whole fleet. It counts the ledger and the profiles. The program, Go's runtime and the core's list are as measured.
func leavesClientsTheirMemory(hasReader bool, profileOf func(id int) []byte) error {
	const fleet, limit, idleAgent, clients = 60_000, 64 << 20, (11 + 12 + 15) << 20, 6 << 20
	n, open := idleFeeds(1)
	if !hasReader {
		open[0].Filled = nil // as for a standing picture
	}
	before := liveBytes(n)
	var last alike.Text
	for id := range fleet {
		up := upOf(id, 1)
		last = last.Like(profileOf(id)) // as the watcher does
		up.Profile = last
		open[0].add(up)
	}
	if held := liveBytes(n) - before; idleAgent+held+clients > limit {
		return fmt.Errorf("the fleet takes %d MiB, and %d are left for it", held>>20, (limit-idleAgent-clients)>>20)
	}
	return nil
}

func TestAFleetOfLongProfilesLeavesClientsTheirMemory(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	text := make([]byte, wire.MaxProfileBytes)
	t.Run("a feeder has three quarters in common", func(t *testing.T) {
		const feeder, own = 20, wire.MaxProfileBytes / 8
		err := leavesClientsTheirMemory(false, func(id int) []byte {
			if id%feeder == 0 {
				_, _ = random.Read(text)
			}
			_, _ = random.Read(text[own : 2*own])
			_, _ = random.Read(text[5*own : 6*own])
			return text
		})
		if err != nil {
			t.Error(err)
		}
	})
	t.Run("nothing in common", func(t *testing.T) {
		knownbug.Always(t, "k61-clients-pass-64-mib", leavesClientsTheirMemory(false, func(int) []byte {
			_, _ = random.Read(text)
			return text
		}))
	})
}

func TestAWholeFleetThatWaitsForItsReaderLeavesClientsTheirMemory(t *testing.T) {
	err := leavesClientsTheirMemory(true, func(id int) []byte {
		return fmt.Appendf(nil, "Coldwater substation, feeder %d, bay %d", id/35, id%35)
	})
	if err != nil {
		t.Error(err)
	}
}

func TestTheOldestWatchesMakeWayForMemory(t *testing.T) {
	n, open := idleFeeds(4)
	open[0].Filled = nil // as for a standing picture
	n.Keep(2)
	for i, f := range open {
		if ended := errors.Is(f.err, watch.ErrTooMany); ended != (i == 1) {
			t.Errorf("watch %d has ended with %v", i, f.err)
		}
	}
}
