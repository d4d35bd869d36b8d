package sim

// Each test here is a bug that was found in a larger run, made small.

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestASeedIsNotUnsettledByNeighborsThatKnock(t *testing.T) {
	f, seed, user := pairOn(t, link.Profile{DelayMs: 20})
	user.Start(seed.Address())
	f.mustSettle(f.Nodes())
	if f.RunUntil(3*time.Minute, func() bool { return !f.Settled() }) {
		t.Error(f.Differences())
	}
}

func TestAnEchoReadAfterAPauseIsNoRoundTrip(t *testing.T) {
	f, seed, joiner := pairOn(t, FieldLink)
	joiner.Stop()
	f.RunFor(time.Second)
	joiner.Start(seed.Address())
	f.RunFor(10 * time.Millisecond)
	joiner.Pause()
	f.RunFor(6 * time.Second)
	joiner.Resume()
	// A 5 s round trip would stretch the wait for tenure.
	f.must(f.Settle(f.Expected(), 30*time.Second))
}

// A pair gets few round-trip samples and no changed views, so junk in its
// estimates, or in its own address, is not washed out by chance.
func TestAScrambledPairRecoversWithNoOutsideHelp(t *testing.T) {
	for seed := range uint64(300) {
		f, pair := newFleet(t, Settings{Seed: seed}, 2)
		f.must(f.Converge(pair))
		for _, n := range pair {
			n.Scramble([]wire.Pointer{pair[0].Pointer(), {ID: 1, Address: f.Address(spareSlot)}})
		}
		f.keepAsking(time.Second, pair, 1)
		if err := f.Settle(f.Expected(), repairLimit); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, n := range pair {
			f.mustFind(n, n)
		}
	}
}

func TestAGatewayThatMovesBackAndThenOnIsFound(t *testing.T) {
	f, nodes := convergedFleet(t, 8)
	mover := nodes[3]
	for _, slot := range []int{spareSlot, mover.Index(), spareSlot + 1} {
		mover.Readdress(f.Address(slot))
		f.mustSettle(nodes)
	}
	f.mustFind(nodes[0], mover)
}

func TestALookupOfOneselfTakesNoHops(t *testing.T) {
	_, a, _ := pairOn(t, FieldLink)
	if answer := a.Lookup(a.ID()); answer.Outcome != search.Found || answer.Hops != 0 {
		t.Errorf("got %+v", answer)
	}
}

func TestALostPeerThatIsBackIsFoundAtOnce(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	lost := nodes[7]
	heal := f.Partition([]*Node{lost})
	f.mustSettle(except(nodes, lost))
	// By then both sides knock on each other only now and then.
	f.RunFor(5 * time.Minute)
	heal()
	f.mustFind(nodes[20], lost)
}

func TestAnIsolatedGatewayFindsItsOneLiveAddressWithinSeconds(t *testing.T) {
	f, nodes := convergedFleet(t, fieldFleet)
	stray := f.Add(nodes[7].ID()+1, FieldLink)
	heal := f.Partition([]*Node{stray})
	stray.Start()
	planted := []contact.Planted{{Pointer: nodes[20].Pointer()}}
	for i := range 40 {
		planted = append(planted, contact.Planted{Pointer: wire.Pointer{ID: stray.ID() + skipplus.ID(1+i), Address: f.Address(spareSlot + i)}})
	}
	stray.Plant(planted, true)
	if !f.RunUntil(repairLimit, func() bool { return stray.Status().Lost == len(planted) }) {
		t.Fatalf("its pointers did not all go silent: %+v", stray.Status())
	}
	f.RunFor(35 * time.Second)
	heal()
	if !f.RunUntil(6*time.Second, func() bool { return len(stray.Status().Neighbors) > 0 }) {
		t.Errorf("still isolated: %+v", stray.Status())
	}
}

// Retries take other paths than first tries, and in the smallest fleets there are few to take.
func TestRetriesOfANotFoundSucceedAmongThree(t *testing.T) {
	t.Parallel()
	f := fleet{NewWorld(Settings{Seed: 1}), t}
	for id := range skipplus.ID(3) {
		f.Add((id+1)*idSpacing, link.Profile{DelayMs: 20})
	}
	f.must(f.Converge(f.Nodes()))
	for _, origin := range slices.Repeat(f.Nodes(), 10) {
		for absent := skipplus.ID(idSpacing / 4); absent < 4*idSpacing; absent += idSpacing / 2 {
			hasty := LookupCall(absent)
			hasty.Timeout = time.Millisecond
			origin.Ask(0, hasty)
			f.Await(hasty)
			if answer := origin.Lookup(absent); answer.Outcome != search.NotFound {
				t.Errorf("%v looked up %v again, with no loss: %+v", origin.ID(), absent, answer)
			}
		}
	}
}
