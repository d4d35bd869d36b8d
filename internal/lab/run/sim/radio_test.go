package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var poorRadio = link.Profile{DelayMs: 110, JitterMs: 150, Loss: 0.025, KbitS: 90}

// Each call is one try of 3 s. At most one in ten may be refused, in each half minute.
func TestAFeederOnPoorRadiosIsListedToAnotherSuch(t *testing.T) {
	f, nodes := convergedFleet(t, 300)
	feeder, origins := nodes[100:164], nodes[220:260]
	for _, n := range slices.Concat(feeder, origins) {
		setLink(n, poorRadio)
	}
	f.RunFor(2 * time.Minute)
	calls := f.finish(f.schedule(2*time.Minute, 2, origins, *RangeCall(skipplus.Range{From: feeder[0].ID() - 1, To: feeder[len(feeder)-1].ID() + 1})))
	for some := range slices.Chunk(calls, len(calls)/4) {
		refused := 0
		for _, call := range some {
			if call.Answer.Outcome != search.Complete {
				refused++
			} else if !slices.Equal(call.Answer.Members, pointersTo(feeder)) {
				t.Errorf("it lists %v", call.Answer.Members)
			}
		}
		if refused > len(some)/10 {
			t.Errorf("%d of %d were refused", refused, len(some))
		}
	}
}

// A collector rested so long between its rounds of calls that most attempts of 3 s ended just before their answer.
func TestACrowdOnRadiosListsALargeFeederWithinAnAttempt(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, 200)
	for _, n := range nodes {
		setLink(n, link.Profile{DelayMs: 30, JitterMs: 8, Loss: 0.005, KbitS: 128})
	}
	f.must(f.Converge(nodes))
	f.RunFor(40 * time.Second)
	feeder := nodes[100:164]
	calls := f.finish(f.schedule(40*time.Second, 12, except(nodes, feeder...), *RangeCall(skipplus.Range{From: feeder[0].ID(), To: feeder[len(feeder)-1].ID()})))
	asked := len(calls)
	if refused := slices.DeleteFunc(calls, func(c *Call) bool { return c.Answer.Outcome == search.Complete }); len(refused) > asked/50 {
		t.Errorf("%d of %d attempts were refused", len(refused), asked)
	}
}
