package census_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestTheOneGatewayOfADistrictThatReachesTheRestDeniesNoneOfThem(t *testing.T) {
	world, nodes := converged(t, 120)
	bridge, behind, rest := nodes[54:55], slices.Concat(nodes[40:54], nodes[55:70]), slices.Concat(nodes[:40], nodes[70:])
	world.Block(behind, rest)
	world.Block(rest, behind)
	e := &exile{World: world, inside: bridge, rest: rest[:40], random: rand.New(rand.NewPCG(*seed, 0))}
	e.ask(15 * time.Second)
	e.Await(e.calls...)
	if i := slices.IndexFunc(e.calls, denies); i >= 0 {
		t.Errorf("asked for %v at %v: %+v", e.calls[i].Range, e.calls[i].Began, e.calls[i].Answer)
	}
}

func TestTheFirstDenialsOfACutAreMarked(t *testing.T) {
	const fleets = 8
	for _, size := range []int{20, 40, 49} {
		for fleet := range uint64(fleets) {
			t.Run(fmt.Sprint(size, " of fleet ", fleet), func(t *testing.T) {
				if unmarked := unmarkedInACutOf(t, size, 100, *seed+fleet, 0); len(unmarked) > 0 {
					t.Error(unmarked[0])
				}
			})
		}
	}
}

// The quick among the lost are denied long before the slow are presumed dead.
func TestTheFirstDenialsOfACutAreMarkedBesideSlowGateways(t *testing.T) {
	for fleet := range uint64(12) {
		t.Run(fmt.Sprint(fleet), func(t *testing.T) {
			if unmarked := unmarkedInACutOf(t, 18, 40, *seed+fleet, 8); len(unmarked) > 0 {
				t.Error(unmarked[0])
			}
		})
	}
}

// unmarkedInACutOf cuts so many off a fleet in which some have a round trip of 1.5 s. It returns those of their denials of the rest that lack the mark.
func unmarkedInACutOf(t *testing.T, size, fleet int, seed uint64, slow int) (unmarked []error) {
	world, nodes := convergedFrom(t, fleet, seed)
	for i := range slow {
		world.Degrade(nodes[i*fleet/slow:][:1], link.Profile{DelayMs: 700})
	}
	world.RunFor(counted)
	e := &exile{World: world, random: rand.New(rand.NewPCG(seed, 0))}
	for _, i := range e.random.Perm(len(nodes))[:size] {
		e.inside = append(e.inside, nodes[i])
	}
	world.Partition(e.inside)
	e.rest = slices.DeleteFunc(slices.Clone(nodes), func(n *sim.Node) bool { return slices.Contains(e.inside, n) })
	for range 600 {
		call := sim.LookupCall(e.rest[e.random.IntN(len(e.rest))].ID())
		call.Timeout = 10 * time.Second
		e.inside[e.random.IntN(len(e.inside))].Ask(0, call)
		e.calls = append(e.calls, call)
		world.RunFor(10 * time.Millisecond)
	}
	e.Await(e.calls...)
	denials := 0
	for _, c := range e.calls {
		if !denies(c) {
			continue
		}
		if denials++; !c.Answer.Partitioned {
			unmarked = append(unmarked, fmt.Errorf("%v asked at %v: %+v", c.Origin.ID(), c.Began, c.Answer))
		}
	}
	if denials == 0 {
		t.Fatal("nobody was denied")
	}
	return unmarked
}

func TestOneGatewayWithAWrongSizeMarksNobodyElsesAnswers(t *testing.T) {
	world, nodes := converged(t, 30)
	wrong, dead, origins := nodes[14], nodes[15:18], slices.Concat(nodes[:14], nodes[18:])
	wrong.Config.ExpectGateways = 1000
	wrong.Start()
	for _, n := range dead {
		n.PowerCut()
	}
	world.RunFor(counted)
	var calls []*sim.Call
	for _, origin := range origins {
		for _, n := range dead {
			calls = append(calls, sim.LookupCall(n.ID()), sim.RangeCall(skipplus.Range{From: wrong.ID(), To: n.ID()}))
			origin.Ask(0, calls[len(calls)-2])
			origin.Ask(0, calls[len(calls)-1])
		}
		world.RunFor(time.Second)
	}
	world.Await(calls...)
	for _, call := range calls {
		if call.Answer.Outcome == search.Retry || call.Answer.Partitioned {
			t.Errorf("%v asked for %v: %v, marked: %v", call.Origin.ID(), call.Range, call.Answer.Outcome, call.Answer.Partitioned)
		}
	}
}
