package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

// rareTurn is about the least often that the promises let a machine run its gateways.
const rareTurn = 1450 * time.Millisecond

// runRarely gives some gateways one moment in each turn, as a full loop does that has half a core.
func (f fleet) runRarely(machine []*Node, turn, period time.Duration) {
	for range period / turn {
		for _, n := range machine {
			n.Pause()
		}
		f.RunFor(turn - time.Millisecond)
		for _, n := range machine {
			n.core.(*gateway.Gateway).Ran(n.clock(), n.clock()/2)
			if n.buffered > 0 {
				n.now = f.Now()
				n.reportLag(n.now - n.bufferedAt) // an agent reads that from the kernel's stamps
			}
			n.Resume()
		}
		f.RunFor(time.Millisecond)
	}
}

// slowDown has a machine fall behind by degrees, so that its gateways have warned their neighbors.
func (f fleet) slowDown(machine []*Node, turn time.Duration) {
	for _, part := range []time.Duration{4, 2, 1} {
		f.runRarely(machine, turn/part, 3*turn)
	}
}

// askPatiently looks each of the dead up once, and waits as long as a client would.
func (f fleet) askPatiently(origins, dead []*Node) (calls []*Call) {
	for i, n := range dead {
		calls = append(calls, LookupCall(n.ID()))
		calls[i].Timeout = record.Patience
		origins[i%len(origins)].Ask(f.Now(), calls[i])
	}
	return calls
}

func cutPower(nodes []*Node) {
	for _, n := range nodes {
		n.PowerCut()
	}
}

// edgesTo counts how often some gateways hold others.
func edgesTo(others, holders []*Node) (edges int) {
	for _, n := range holders {
		edges += len(slices.DeleteFunc(slices.Clone(others), func(other *Node) bool { return !holds(n, other) }))
	}
	return edges
}

func TestASlowMachineDropsTheDeadThatOthersHaveCondemned(t *testing.T) {
	const turn = 2200 * time.Millisecond
	f, nodes := convergedFleet(t, 300)
	slow, dead := nodes[100:130], nodes[130:190]
	f.slowDown(slow, turn)
	cutPower(dead)
	all := edgesTo(dead, slow)
	f.runRarely(slow, turn, 30*time.Second)
	var shown error
	if left := edgesTo(dead, slow); left > 0 {
		shown = fmt.Errorf("after 30 s it holds the dead %d times", left)
		if left > all/4 {
			t.Errorf("%v of %d, which is more than that bug explains", shown, all)
		}
		f.runRarely(slow, turn, time.Minute)
	}
	knownbug.Sometimes(t, "k24-mass-rejoin-at-full-size", shown)
	if left := edgesTo(dead, slow); left > 0 {
		t.Errorf("when P2's time is up, it still holds the dead %d times", left)
	}
}

func TestMostVerdictsOnASlowMachineFallWithinAClientsPatience(t *testing.T) {
	f, nodes := convergedFleet(t, 300)
	slow := nodes[100:130]
	f.slowDown(slow, 1900*time.Millisecond)
	cutPower(slow)
	all := edgesTo(slow, f.Up())
	f.askPatiently(nodes[:100], slow)
	f.RunFor(record.Patience)
	late := edgesTo(slow, f.Up())
	rate := knownbug.Rate{Most: all / 3, Of: all}
	knownbug.AtMost(t, "k24-mass-rejoin-at-full-size", rate, slices.Repeat([]error{errors.New("a verdict was late")}, late))
	f.RunFor(2 * record.Patience)
	if left := edgesTo(slow, f.Up()); left > 0 {
		t.Errorf("of %d verdicts, %d took over 30 s", all, left)
	}
}

func TestAnOriginThatLagsStillDeniesTheDead(t *testing.T) {
	f, nodes := convergedFleet(t, 300)
	slow, dead := nodes[10:40], nodes[130:190]
	cutPower(dead)
	f.RunFor(10 * time.Second)
	f.slowDown(slow, rareTurn)
	calls := f.askPatiently(slow, dead)
	f.runRarely(slow, rareTurn, record.Patience+2*rareTurn)
	refused := slices.DeleteFunc(f.finish(calls), func(c *Call) bool { return c.Answer.Outcome == search.NotFound })
	if len(refused) > len(dead)/20 {
		t.Errorf("%d of %d lookups were refused", len(refused), len(dead))
	}
}

// blockBesideLag leaves a gateway one neighbor, and has one of the two run only once in each fade.
func blockBesideLag(t *testing.T, run int, wayLags bool) {
	const pairsInFleet = 16
	f, nodes := newFleet(t, Settings{Seed: uint64(1 + run/pairsInFleet)}, 100)
	f.must(f.Converge(nodes))
	target := nodes[40+run%pairsInFleet]
	neighbors := neighborsOf(target, nodes)
	way := neighbors[2*run%len(neighbors)]
	slow := []*Node{target}
	if wayLags {
		slow = []*Node{way}
	}
	f.slowDown(slow, rareTurn)
	f.cut([]*Node{target}, except(nodes, target, way))
	calls := f.schedule(20*time.Second, 10, except(nodes, target), *LookupCall(target.ID()))
	f.runRarely(slow, rareTurn, 24*time.Second)
	f.mustNeverGet(search.NotFound, f.finish(calls))
}

func TestABlockedGatewayIsNotDeniedWhenItOrItsOnlyWayLags(t *testing.T) {
	for _, wayLags := range []bool{false, true} {
		for run := range *blockRuns {
			t.Run(fmt.Sprintf("wayLags=%t/%d", wayLags, run), func(t *testing.T) {
				t.Parallel()
				blockBesideLag(t, run, wayLags)
			})
		}
	}
}
