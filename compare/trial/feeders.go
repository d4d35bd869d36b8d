package trial

import (
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"
)

// FeederSize nodes in a row make a feeder.
const FeederSize = 30

// Lister is a System that can also say who is on a feeder.
type Lister interface {
	// List asks one node for the addresses of a feeder's members. It yields them in the pieces in which they come.
	List(ctx context.Context, from, feeder int) iter.Seq[[]netip.AddrPort]
}

// Members yields the nodes of a feeder.
func Members(feeder, nodes int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for node := feeder * FeederSize; node < min((feeder+1)*FeederSize, nodes) && yield(node); node++ {
			continue
		}
	}
}

// followFeeders has each follower list a feeder again and again, until what it has been given is exactly the survivors.
func (t *trial) followFeeders(lister Lister, living pairs, limit time.Duration) Survivors {
	var misled atomic.Int64
	verdicts := follow(limit, func() func() bool {
		from, _ := living()
		feeder, wasMisled := rand.IntN((t.nodes+FeederSize-1)/FeederSize), false
		return func() bool {
			exact, dead := t.listOnce(lister, from, feeder)
			if dead && !wasMisled {
				wasMisled = true
				misled.Add(1)
			}
			return exact
		}
	})
	return Survivors{verdicts, int(misled.Load())}
}

// listOnce returns as soon as it has all the survivors, or one of the dead.
func (t *trial) listOnce(lister Lister, from, feeder int) (exact, dead bool) {
	survivors, given := map[netip.AddrPort]bool{}, map[netip.AddrPort]bool{}
	for node := range Members(feeder, t.nodes) {
		if !doomed(node) {
			survivors[Address(node)] = true
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupDeadline)
	defer cancel()
	for piece := range lister.List(ctx, from, feeder) {
		for _, address := range piece {
			if given[address] = true; !survivors[address] {
				return false, true
			}
		}
		if maps.Equal(given, survivors) {
			return true, false
		}
	}
	return false, false
}
