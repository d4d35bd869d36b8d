package merge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	apart = 1000
	// settled is when every tenure is, and every fleet has been counted.
	settled = 41 * time.Second
	// atOnce is the longest that a calm fleet takes over an answer, with a lost datagram.
	atOnce = time.Second
)

// fleets are two that have never met.
type fleets struct {
	*sim.World
	t          *testing.T
	random     *rand.Rand
	old, young []*sim.Node
	// restarted is asked nothing.
	restarted *sim.Node
}

// newFleets puts the young fleet's ids after the old one's, or among them.
func newFleets(t *testing.T, seed uint64, old, young int, mixed bool) *fleets {
	t.Parallel()
	f := &fleets{World: sim.NewWorld(sim.Settings{Seed: seed}), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	places := f.random.Perm(old + young)
	if !mixed {
		slices.Sort(places)
	}
	for _, place := range places {
		f.Add(skipplus.ID(seed<<32)+skipplus.ID(place+1)*apart, sim.FieldLink)
	}
	f.old, f.young = f.Nodes()[:old], f.Nodes()[old:]
	for _, fleet := range [][]*sim.Node{f.old, f.young} {
		if err := f.Converge(fleet); err != nil {
			t.Fatal(err)
		}
	}
	f.RunFor(settled)
	return f
}

func (f *fleets) restart(n, seed *sim.Node) {
	n.Stop()
	f.RunFor(1500 * time.Millisecond)
	f.restarted = n
	n.Start(seed.Address())
}

func (f *fleets) anyOf(nodes []*sim.Node) *sim.Node {
	for {
		if n := nodes[f.random.IntN(len(nodes))]; n != f.restarted {
			return n
		}
	}
}

// ask has some gateways look up and list the ids so far past those of others, and waits for the answers.
func (f *fleets) ask(origins, others []*sim.Node, past skipplus.ID, period time.Duration) (calls []*sim.Call) {
	for end := f.Now() + period; f.Now() < end; f.RunFor(50 * time.Millisecond) {
		id := f.anyOf(others).ID() + past
		for _, call := range []*sim.Call{sim.LookupCall(id), sim.RangeCall(skipplus.Range{From: id - 1, To: id + 1})} {
			call.Timeout, calls = 10*time.Second, append(calls, call)
			f.anyOf(origins).Ask(0, call)
		}
	}
	f.Await(calls...)
	return calls
}

func (f *fleets) mustFind(calls []*sim.Call) {
	f.t.Helper()
	for _, c := range calls {
		if c.Answer.Outcome != search.Found && (c.Answer.Outcome != search.Complete || len(c.Answer.Members) != 1) {
			f.t.Fatalf("%v asked for %v at %v: %+v", c.Origin.ID(), c.Range, c.Began, c.Answer)
		}
	}
}

func (f *fleets) mustAnswerAtOnce(calls []*sim.Call) {
	f.t.Helper()
	for _, c := range calls {
		if c.Answer.Outcome == search.Retry || c.Ended-c.Began > atOnce {
			f.t.Fatalf("%v asked for %v from %v to %v: %+v", c.Origin.ID(), c.Range, c.Began, c.Ended, c.Answer)
		}
	}
}

// The way back is blocked for a second, so that nothing but the first datagrams can have stopped the denials.
func TestTheFirstDatagramOfAnotherFleetStopsItsDenials(t *testing.T) {
	const spreads = 400 * time.Millisecond
	for name, tie := range map[string]func(*fleets){
		"a restart": func(f *fleets) { f.restart(f.young[0], f.old[3]) },
		"a pointer": func(f *fleets) { f.young[0].Introduce(f.old[3].Pointer()) },
	} {
		for _, young := range []int{2, 20, 60} {
			for seed := range uint64(2) {
				t.Run(fmt.Sprint(name, "/", young, "/", seed), func(t *testing.T) {
					f := newFleets(t, seed+1, 40, young, seed%2 == 1)
					unblock := f.Block(f.old, f.young)
					tie(f)
					f.RunFor(spreads)
					id := f.anyOf(f.young).ID()
					early := []*sim.Call{sim.LookupCall(id), sim.RangeCall(skipplus.Range{From: id - 1, To: id + 1})}
					for _, call := range early {
						call.Timeout = 10 * time.Second
						f.anyOf(f.old).Ask(0, call)
					}
					f.RunFor(time.Second - spreads)
					unblock()
					f.mustFind(f.ask(f.old, f.young, 0, 3*time.Second))
					f.Await(early...)
					f.mustFind(early)
				})
			}
		}
	}
}

func TestANewcomerWithASeedInEachFleetHasThemNameEachOther(t *testing.T) {
	f := newFleets(t, 1, 100, 100, false)
	f.Add(1, sim.FieldLink).Start(f.old[3].Address(), f.young[3].Address())
	f.RunFor(600 * time.Millisecond)
	f.mustFind(f.ask(f.old, f.young, 0, 3*time.Second))
}

func TestASmallSiteHoldsUpNoAnswerAboutTheFleetThatItJoins(t *testing.T) {
	f := newFleets(t, 1, 100, 12, true)
	f.restart(f.young[0], f.old[3])
	f.mustAnswerAtOnce(f.ask(f.old, f.old, 0, 4*time.Second))
}

func TestARestartOrAJoinHoldsUpNoAnswer(t *testing.T) {
	for name, play := range map[string]func(*fleets){
		"a restart": func(f *fleets) { f.restart(f.old[50], f.old[3]) },
		"a join":    func(f *fleets) { f.Add(1, sim.FieldLink).Start(f.old[3].Address()) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleets(t, 1, 100, 2, false)
			play(f)
			f.mustAnswerAtOnce(f.ask(f.old, f.old[:40], apart/2, 8*time.Second))
		})
	}
}

func TestADoubtEndsThoughTheOtherFleetIsNeverReached(t *testing.T) {
	f := newFleets(t, 1, 40, 60, true)
	f.Block(f.old, f.young)
	f.restart(f.young[0], f.old[3])
	f.RunFor(time.Second)
	for _, n := range f.young {
		n.PowerCut()
	}
	f.RunFor(2 * time.Second)
	f.mustAnswerAtOnce(f.ask(f.old, f.young, 0, time.Second))
}

func TestJunkInADoubtLapses(t *testing.T) {
	f := newFleets(t, 1, 40, 40, true)
	f.restart(f.young[0], f.old[3])
	f.RunFor(time.Second)
	for _, n := range f.Nodes() {
		n.Scramble([]wire.Pointer{f.old[0].Pointer(), f.young[1].Pointer()})
	}
	f.RunFor(30 * time.Second)
	for _, c := range f.ask(f.Nodes(), f.Nodes(), apart/2, time.Second) {
		if c.Answer.Outcome == search.Retry {
			t.Fatalf("%v asked for %v: %+v", c.Origin.ID(), c.Range, c.Answer)
		}
	}
}

func TestAFleetThatHearsAnotherOneWayMarksItsDenialsOfThatOneOnly(t *testing.T) {
	for _, young := range []int{2, 20, 60} {
		t.Run(fmt.Sprint(young), func(t *testing.T) {
			f := newFleets(t, 1, 40, young, false)
			f.Block(f.old, f.young)
			f.restart(f.young[0], f.old[3])
			f.RunFor(time.Second)
			for range 12 {
				f.mustMark(true, f.ask(f.old, f.young, 0, time.Second))
				own := f.ask(f.old, f.old, apart/2, time.Second)
				f.mustMark(false, own)
				f.mustAnswerAtOnce(own)
				f.RunFor(15 * time.Second)
			}
			for _, n := range f.young {
				n.PowerCut()
			}
			f.RunFor(safety.NextCall + time.Second)
			f.mustMark(false, f.ask(f.old, f.young, 0, time.Second))
		})
	}
}

func TestAMergeLeavesNoMark(t *testing.T) {
	f := newFleets(t, 1, 40, 60, true)
	f.restart(f.young[0], f.old[3])
	f.RunFor(10 * time.Second)
	f.mustMark(false, f.ask(f.Nodes(), f.Nodes(), apart/2, 3*time.Second))
}

func (f *fleets) mustMark(want bool, calls []*sim.Call) {
	f.t.Helper()
	for _, c := range calls {
		if c.Answer.Outcome != search.Retry && c.Answer.Partitioned != want {
			f.t.Fatalf("%v asked for %v at %v: %+v", c.Origin.ID(), c.Range, c.Began, c.Answer)
		}
	}
}
