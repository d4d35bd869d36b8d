package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// joinAfterMove has a gateway crash and start at a new address, beside a neighbor that crashes once or again and again.
// It returns how long the join took.
func joinAfterMove(t *testing.T, seed uint64, loops bool) time.Duration {
	const size, roundTrip, up, down, tick = 12, 600 * time.Millisecond, time.Second, 4 * time.Second, 100 * time.Millisecond
	f, nodes := newFleet(t, Settings{Seed: seed}, size)
	for _, n := range nodes {
		setLink(n, farLink(roundTrip/2))
	}
	f.must(f.Converge(nodes))
	f.RunFor(20 * time.Second)
	mover := nodes[1+seed%(size-1)]
	looper := neighborsOf(mover, nodes[1:])[0]
	looper.PowerCut()
	f.RunFor(time.Duration(seed) * tick)
	mover.PowerCut()
	mover.Readdress(f.Address(size))
	mover.Start(nodes[0].Address())
	var took time.Duration
	for ; !mover.Status().Joined && took < time.Minute; took += tick {
		switch phase := took % (up + down); {
		case loops && phase == down:
			looper.Start(nodes[0].Address())
		case phase == 0:
			looper.PowerCut()
		}
		f.RunFor(tick)
	}
	return took
}

func TestACrashLoopDoesNotHoldUpAnothersMove(t *testing.T) {
	t.Parallel()
	const chance = 3 * time.Second
	var late error
	for seed := uint64(1); seed <= 4 && late == nil; seed++ {
		if once, looping := joinAfterMove(t, seed, false), joinAfterMove(t, seed, true); looping > once+chance {
			late = fmt.Errorf("the join took %v beside a crash loop, and %v beside one crash", looping, once)
		}
	}
	knownbug.Always(t, "n-crash-loop-holds-anothers-move", late)
}

// Its far neighbors last heard it while it was joining.
func TestOneCrashSoonAfterAJoinPutsNobodyOnProbation(t *testing.T) {
	f, nodes := convergedFleet(t, 100)
	mover := nodes[40]
	mover.PowerCut()
	mover.Start(nodes[0].Address())
	f.RunFor(15 * time.Second)
	mover.PowerCut()
	f.RunFor(20 * time.Second)
	mover.Readdress(f.Address(len(nodes)))
	mover.Start(nodes[0].Address())
	if !f.RunUntil(safety.HolderEchoes, func() bool { return mover.Status().Joined }) {
		t.Errorf("it has not joined after %v", safety.HolderEchoes)
	}
}
