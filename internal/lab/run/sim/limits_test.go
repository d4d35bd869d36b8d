package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// insistOnFieldLoad runs the field's load for a while, from and for gateways that all run, with feeders of some size.
func (f fleet) insistOnFieldLoad(period time.Duration, nodes []*Node, feederSize int) (vigils []*vigil) {
	const rangeEvery = 10
	random, gap := rand.New(rand.NewPCG(1, 2)), 3*time.Second/time.Duration(len(nodes))
	for i := range period / gap {
		target := random.IntN(len(nodes))
		call := LookupCall(nodes[target].ID())
		if first := target / feederSize * feederSize; i%rangeEvery == 0 {
			call = RangeCall(skipplus.Range{From: nodes[first].ID(), To: nodes[min(first+feederSize, len(nodes))-1].ID()})
		}
		vigils = append(vigils, f.insistFrom(nodes[random.IntN(len(nodes))], nodes[target], call, longestRefusal))
		f.RunFor(gap)
	}
	return vigils
}

// lateness ends some vigils, and returns an error if any took too long. None may have left out a gateway that runs.
func (f fleet) lateness(vigils []*vigil) error {
	f.RunFor(2 * longestRefusal)
	late := 0
	for _, v := range vigils {
		if v.took() > v.limit {
			late++
		}
		answer := v.call.Answer
		if v.about.Up() && answer.Outcome != search.Retry && answer.Outcome != search.Found && !slices.Contains(answer.Members, v.about.Pointer()) {
			f.t.Errorf("%v was denied", v.about.ID())
		}
	}
	if late == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d requests took over %v", late, len(vigils), longestRefusal)
}

func TestADeathOnALossyLinkIsDeniedInTimeWithoutTheKernelSettings(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1, Unsteady: 1}, 30)
	f.must(f.Converge(nodes))
	lossy := nodes[14]
	f.Degrade([]*Node{lossy}, link.Profile{Loss: 0.25})
	f.RunFor(2 * time.Minute)
	lossy.PowerCut()
	knownbug.Always(t, "r051-lossy-death-without-kernel-settings", f.lateness([]*vigil{f.insistFrom(nodes[0], lossy, LookupCall(lossy.ID()), longestRefusal)}))
}

func TestAStormHoldsUpNoAnswerAmongManyProcessesOnACore(t *testing.T) {
	const size, feederSize = 180, 30
	t.Parallel()
	f, machines := fleet{NewWorld(Settings{Seed: 1}), t}, make([]Machine, 3)
	for i := range size {
		f.AddTo(&machines[i*len(machines)/size], skipplus.ID((i+1)*idSpacing), FieldLink)
	}
	nodes := slices.Clone(f.Nodes())
	f.must(f.Converge(nodes))
	for i := range machines {
		machines[i].SetSpeed(0.08)
	}
	cutPower(nodes[:feederSize])
	var vigils []*vigil
	for i, dead := range nodes[:feederSize] {
		vigils = append(vigils, f.insistFrom(nodes[size-1-i], dead, LookupCall(dead.ID()), longestRefusal))
	}
	vigils = append(vigils, f.insistOnFieldLoad(longestRefusal, nodes[feederSize:], feederSize)...)
	knownbug.Always(t, "r060-many-processes-on-a-core", f.lateness(vigils))
}

func TestNoAnswerIsMarkedLongAfterAHealWhileDeathsGoOn(t *testing.T) {
	const size, side, grace = 100, 30, 12
	f, nodes := convergedFleet(t, size)
	f.RunFor(time.Minute)
	heal, doomed := f.Partition(nodes[:side]), rand.New(rand.NewPCG(1, 2)).Perm(size)
	f.RunFor(30 * time.Second)
	heal()
	var calls []*Call
	for second, victim := range doomed[:size/5] {
		if nodes[victim].PowerCut(); second >= grace {
			calls = append(calls, f.schedule(time.Second, side, f.Up(), *LookupCall(nodes[side].ID() + 1))...)
		}
		f.RunFor(time.Second)
	}
	marked := slices.DeleteFunc(f.finish(calls), func(c *Call) bool { return !c.Answer.Partitioned })
	if len(marked) > 0 {
		t.Errorf("%d answers were marked over %d s after the heal", len(marked), grace)
	}
}
