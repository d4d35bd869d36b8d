package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var twinSeeds = flag.Uint64("twin-seeds", 24, "how many seeds the searches for faults beside twins try")

// twinStory is a fleet in which a second gateway is about to start with the id of an acknowledged one.
type twinStory struct {
	fleet
	random         *rand.Rand
	others         []*Node
	original, twin *Node
}

func eachTwinStory(t *testing.T, play func(twinStory)) {
	t.Parallel()
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f, nodes := newFleet(t, Settings{Seed: seed}, 12+random.IntN(40))
			f.must(f.Converge(nodes))
			original := nodes[1+random.IntN(len(nodes)-1)]
			play(twinStory{f, random, except(nodes, original), original, f.Add(original.ID(), FieldLink)})
		})
	}
}

func (s twinStory) upTo(longest time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(longest)))
}

// slowDown gives a gateway a round trip of 1.1 to 2.8 s.
func (s twinStory) slowDown(n *Node) {
	s.Degrade([]*Node{n}, link.Profile{DelayMs: 510 + 850*s.random.Float64()})
}

// stopNeighbors stops up to three of the original's neighbors, and returns what starts them again.
func (s twinStory) stopNeighbors() (restart func()) {
	neighbors := except(neighborsOf(s.original, s.others), s.others[0])
	s.random.Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	stopped := neighbors[:min(s.random.IntN(4), len(neighbors)/2)]
	for _, n := range stopped {
		n.Stop()
	}
	s.RunFor(3 * time.Second)
	return func() {
		for _, n := range stopped {
			n.Start(s.others[0].Address())
		}
	}
}

// ask has the others look the id up, and list it, for a while from now.
func (s twinStory) ask(period time.Duration) []*Call {
	id := s.original.ID()
	return append(s.schedule(period, 10, s.others, *LookupCall(id)), s.schedule(period, 2, s.others, *RangeCall(skipplus.Range{From: id - 1, To: id + 1}))...)
}

// mustMark wants answers that give both addresses, and none but those and retries.
func (s twinStory) mustMark(calls []*Call) {
	s.t.Helper()
	s.mustNeverGet(search.NotFound, s.finish(calls))
	for _, call := range calls {
		if want := []wire.Pointer{s.original.Pointer(), s.twin.Pointer()}; call.Answer.Outcome != search.Retry && !slices.Equal(call.Answer.Conflict, want) {
			s.t.Fatalf("at %v, %v got %+v, want the conflict %v", call.Began, call.Origin.ID(), call.Answer, want)
		}
	}
}

func TestTwinsBesideSlowLinksFadesBlocksAndRestarts(t *testing.T) {
	eachTwinStory(t, func(s twinStory) {
		original, twin := []*Node{s.original}, []*Node{s.twin}
		switch s.random.IntN(4) {
		case 0, 1:
			s.slowDown(s.original)
			s.RunFor(time.Minute)
		case 2:
			s.slowDown(s.twin)
		}
		if s.random.IntN(2) == 0 {
			s.Block(original, twin)
		}
		if s.random.IntN(2) == 0 {
			s.Block(twin, original)
		}
		if s.random.IntN(2) == 0 {
			s.twin.SetDisk(s.original.Disk())
		}
		s.forbid("the twin took the id", func(n *Node, e base.Event) bool {
			return n == s.twin && e.Kind == base.EventJoined || n == s.original && e.Kind == base.EventUnjoined
		})
		restart := s.stopNeighbors()
		calls := s.ask(70 * time.Second)
		restart()
		s.twin.Start(s.others[0].Address())
		if s.random.IntN(2) == 0 {
			endFade := s.Partition(original)
			s.RunFor(1200 * time.Millisecond)
			endFade()
		}
		for range 3 {
			s.RunFor(s.upTo(20 * time.Second))
			s.stopNeighbors()()
		}
		for _, call := range s.finish(calls) {
			answer := call.Answer
			if !call.Aborted && answer.Outcome != search.Retry && answer.Gateway != s.original.Pointer() && !slices.Contains(answer.Members, s.original.Pointer()) {
				s.t.Fatalf("at %v, %v got %+v, want %v", call.Began, call.Origin.ID(), answer, s.original.Pointer())
			}
		}
		s.RunFor(30 * time.Second)
		s.mustMark(s.ask(40 * time.Second))

		s.OnEvent = nil
		s.original.PowerCut()
		if !s.RunUntil(time.Minute, func() bool { return s.twin.Status().Joined }) {
			s.t.Fatalf("the replacement has not joined: %+v", s.twin.Status())
		}
	})
}

func TestAcknowledgedTwinsThatCannotTalkComeToOne(t *testing.T) {
	eachTwinStory(t, func(s twinStory) {
		s.Block([]*Node{s.original}, []*Node{s.twin})
		s.Block([]*Node{s.twin}, []*Node{s.original})
		heal := s.Partition([]*Node{s.original})
		s.twin.Start(s.others[0].Address())
		s.mustJoin(s.twin)
		heal()
		s.RunFor(repairLimit)
		if !s.original.Status().Joined {
			s.original, s.twin = s.twin, s.original
		}
		if !s.original.Status().Joined || s.twin.Status().Joined {
			s.t.Fatalf("want exactly one joined:\n%+v\n%+v", s.original.Status(), s.twin.Status())
		}
		s.mustMark(s.ask(40 * time.Second))
	})
}

func TestAGatewayThatRestartsElsewhereIsSoonFoundWithNoConflict(t *testing.T) {
	eachTwinStory(t, func(s twinStory) {
		limit := 10 * time.Second
		if s.random.IntN(2) == 0 {
			s.slowDown(s.original)
			s.RunFor(time.Minute)
			limit = 30 * time.Second
		}
		s.RunFor(s.upTo(2 * time.Second))
		s.original.PowerCut()
		s.twin.SetDisk(s.original.Disk())
		s.twin.Start(s.others[0].Address())
		calls := s.ask(limit)
		if !s.RunUntil(limit, func() bool { return s.twin.Status().Joined }) {
			s.t.Fatalf("not joined after %v: %+v", limit, s.twin.Status())
		}
		s.mustFind(s.others[0], s.twin)
		for _, call := range s.finish(calls) {
			if len(call.Answer.Conflict) > 0 {
				s.t.Fatalf("at %v: %+v", call.Began, call.Answer)
			}
		}
	})
}

func TestAStolenGatewayIsMarkedUntilItIsShutOut(t *testing.T) {
	eachTwinStory(t, func(s twinStory) {
		fresh := wire.Key{77}
		s.twin.Start(s.others[0].Address())
		s.mustWarn(s.original, base.WarnDuplicateID)
		for _, n := range append(s.others, s.twin) {
			n.SetKeys(FleetKey, fresh)
		}
		s.twin.SetKeys(fresh, FleetKey)
		for _, n := range s.others[:s.random.IntN(len(s.others)/2)] {
			n.SetKeys(fresh, FleetKey)
		}
		s.mustMark(s.ask(90 * time.Second))
		for _, keys := range [][]wire.Key{{fresh, FleetKey}, {fresh}} {
			for _, n := range append(s.others, s.twin) {
				n.SetKeys(keys...)
			}
			s.RunFor(5 * time.Second)
		}
		s.mustJoin(s.twin)
		s.mustFind(s.others[0], s.twin)
	})
}

func TestAConflictEndsWithEitherTwinsCleanStop(t *testing.T) {
	const takesOver = 10 * time.Second
	eachTwinStory(t, func(s twinStory) {
		s.twin.Start(s.others[0].Address())
		s.RunFor(15 * time.Second)
		s.mustMark(s.ask(time.Second))
		stops, stays := s.twin, s.original
		if s.random.IntN(2) == 0 {
			stops, stays = stays, stops
		}
		stops.Stop()
		s.RunFor(takesOver)
		if answer := s.others[0].Lookup(stays.ID()); answer.Gateway != stays.Pointer() || answer.Conflict != nil || !stays.Status().Joined {
			s.t.Errorf("got %+v, and joined is %v", answer, stays.Status().Joined)
		}
	})
}
