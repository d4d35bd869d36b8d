package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// moveInTurn restarts all but the seed at new addresses, four at a time, and reports a join that outlasts a request.
func moveInTurn(t *testing.T, seed uint64) error {
	const size, atOnce, tick = 12, 4, 100 * time.Millisecond
	f, nodes := newFleet(t, Settings{Seed: seed}, size)
	f.must(f.Converge(nodes))
	waiting, startedAt := slices.Clone(nodes[1:]), map[*Node]time.Duration{}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(waiting), func(i, j int) { waiting[i], waiting[j] = waiting[j], waiting[i] })
	for len(waiting)+len(startedAt) > 0 {
		next := waiting[:min(atOnce-len(startedAt), len(waiting))]
		waiting = waiting[len(next):]
		for _, n := range next {
			n.Stop()
		}
		f.RunFor(tick)
		for _, n := range next {
			n.PowerCut()
			n.Readdress(f.Address(size + n.Index()))
			n.Start(nodes[0].Address())
			startedAt[n] = f.Now()
		}
		for n, at := range startedAt {
			if n.Status().Joined {
				delete(startedAt, n)
			} else if f.Now()-at > longestRefusal {
				return fmt.Errorf("with seed %d, a join took over %v", seed, longestRefusal)
			}
		}
	}
	return nil
}

func TestGatewaysThatMoveTogetherJoinWithinARequest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if err := moveInTurn(t, seed); err != nil {
			t.Error(err)
		}
	}
}

func TestAGoodbyeThatIsRepeatedLateDownsNoRunningGateway(t *testing.T) {
	t.Parallel()
	const size, dark = 12, 9 * time.Second
	for seed := range uint64(12) {
		f, nodes := newFleet(t, Settings{Seed: seed}, size)
		f.must(f.Converge(nodes))
		watcher, mover := nodes[5], nodes[6]
		watcher.Watch(Watch{Ranges: []skipplus.Range{skipplus.Only(mover.ID())}, Told: func(at time.Duration, e watch.Event) {
			if e.Kind == watch.Down && mover.Status().Joined {
				t.Errorf("with seed %d, it was reported down at %v", seed, at)
			}
		}})
		f.RunFor(20 * time.Second)
		heal := f.Partition([]*Node{watcher})
		mover.Stop()
		f.RunFor(time.Second / 2)
		mover.Readdress(f.Address(size))
		mover.Start(nodes[0].Address())
		f.RunFor(dark)
		heal()
		f.RunFor(20 * time.Second)
	}
}
