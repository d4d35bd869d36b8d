package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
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
		forbidDown(t, watcher, mover)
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

func TestGatewaysThatThawTogetherPassOnNoOldGoodbye(t *testing.T) {
	t.Parallel()
	const size, frozenFor = 8, 8 * time.Second
	for seed := range uint64(12) {
		f, nodes := newFleet(t, Settings{Seed: seed}, size)
		f.must(f.Converge(nodes))
		frozen, restarted := []*Node{nodes[2], nodes[3], nodes[5]}, nodes[4]
		for _, n := range frozen {
			forbidDown(t, n, restarted)
		}
		f.RunFor(20 * time.Second)
		for _, n := range frozen {
			n.Pause()
		}
		restarted.Stop()
		f.RunFor(time.Second / 2)
		restarted.Start(nodes[0].Address())
		f.RunFor(frozenFor)
		f.mustJoin(restarted)
		for _, n := range frozen {
			n.Resume()
		}
		f.RunFor(20 * time.Second)
	}
}

// forbidDown has a gateway watch the fleet, and never report another down while that is acknowledged.
func forbidDown(t *testing.T, watcher, subject *Node) {
	watcher.Watch(Watch{Ranges: []skipplus.Range{skipplus.WholeLine}, Told: func(at time.Duration, e watch.Event) {
		if e.Kind == watch.Down && e.Gateway.ID == subject.ID() && subject.Up() && subject.Status().Joined {
			t.Errorf("it was reported down at %v", at)
		}
	}})
}

func TestAGoodbyeThatWasHeardBeforeAnOutageIsNotPassedOnAfterIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		f, nodes := newFleet(t, Settings{Seed: seed}, 8)
		f.must(f.Converge(nodes))
		watcher, restarted, beside := nodes[2], nodes[4], nodes[5]
		begin := func(n *Node) (end func()) {
			if seed%2 == 0 {
				return f.Partition([]*Node{n})
			}
			n.Pause()
			return n.Resume
		}
		forbidDown(t, watcher, restarted)
		f.RunFor(20 * time.Second)
		endWatchers := begin(watcher)
		restarted.Stop()
		f.RunFor(time.Second / 2)
		endNeighbors := begin(beside)
		restarted.Start(nodes[0].Address())
		f.mustJoin(restarted)
		f.RunFor(2 * time.Second)
		endWatchers()
		endNeighbors()
		f.RunFor(20 * time.Second)
	}
}

// Its neighbors' verdicts take 8.3 s, for the sake of the distant one, whose own takes seconds more.
func TestAGatewayThatIsBackElsewhereIsFoundBeforeItsSlowestNeighborLetsGo(t *testing.T) {
	t.Parallel()
	const size, within = 120, 11 * time.Second
	f, nodes := newFleet(t, Settings{Seed: 1}, size)
	f.must(f.Converge(nodes))
	distant := nodes[size/3]
	setLink(distant, farLink(3*time.Second))
	f.RunFor(time.Minute)
	mover := neighborsOf(distant, nodes)[3]
	mover.PowerCut()
	mover.Readdress(f.Address(size))
	mover.Start(nodes[0].Address())
	began := f.Now()
	for _, call := range f.keepAsking(2*within, except(nodes, mover, distant), mover.ID()) {
		if call.Answer.Outcome == search.Found && call.Ended < began+within {
			return
		}
	}
	t.Errorf("it was not found within %v", within)
}
