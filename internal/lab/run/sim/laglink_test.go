package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// Any lag stopped all measuring, so on a busy machine a radio was sent to at the full budget, and never got its repair through.
func TestRadiosLearnTheirRateOnABusyMachine(t *testing.T) {
	t.Parallel()
	const size, radios, period = 100, 20, 25 * time.Second
	f, machine := fleet{NewWorld(Settings{Seed: 1}), t}, new(Machine)
	for i := range size {
		if id := skipplus.ID((i + 1) * idSpacing); i < radios {
			f.AddTo(machine, id, FieldLink)
		} else {
			f.Add(id, FieldLink)
		}
	}
	nodes := f.Nodes()
	f.must(f.Converge(nodes))
	machine.SetSpeed(0.15)
	f.RunFor(5 * time.Second)
	f.Degrade(nodes[:radios], link.Profile{KbitS: 64})
	f.schedule(period, 8*radios, nodes[:radios], *RangeCall(skipplus.Range{From: nodes[60].ID(), To: nodes[70].ID()}))
	f.RunFor(period)
	paced := 0
	for _, n := range nodes[:radios] {
		if n.Status().Link.Rate < 128*1000/8 {
			paced++
		}
	}
	if paced < radios*3/4 {
		t.Errorf("only %d of %d keep to their link", paced, radios)
	}
}

// The trains were lost in the full queue, and none followed once a jam's ceiling had emptied it. So the link filled again and again.
func TestRadiosThatNarrowUnderACrowdLearnTheirRate(t *testing.T) {
	t.Parallel()
	const size, first, radios, adapt, period = 90, 30, 24, 20 * time.Second, 20 * time.Second
	f, nodes := newFleet(t, Settings{Seed: 1}, size)
	f.must(f.Converge(nodes))
	feeder := nodes[first:][:radios]
	f.schedule(5*time.Second+adapt+period, 100, except(nodes, feeder...), *RangeCall(skipplus.Range{From: feeder[0].ID(), To: feeder[radios-1].ID()}))
	f.RunFor(5 * time.Second)
	f.Degrade(feeder, link.Profile{KbitS: 64})
	f.RunFor(adapt)
	for range period / time.Second {
		f.RunFor(time.Second)
		for _, n := range feeder {
			if believed := n.Status().Link; believed.Rate > 3*64*1000/8 {
				t.Fatalf("at %v, %v: %+v", f.Now(), n.ID(), believed)
			}
		}
	}
}

// While all start at once, the budget has room for only a few cars, which any queue holds. That passed for a fast link.
func TestRadiosThatStartTogetherLearnTheirRate(t *testing.T) {
	t.Parallel()
	const size, kbit = 200, 128
	f, nodes := newFleet(t, Settings{Seed: 1}, size)
	for _, n := range nodes {
		setLink(n, link.Profile{DelayMs: 30, JitterMs: 8, Loss: 0.005, KbitS: kbit})
	}
	f.must(f.Converge(nodes))
	f.RunFor(40 * time.Second)
	for _, n := range nodes {
		if believed := n.Status().Link; believed.Rate > 2*kbit*1000/8 {
			t.Errorf("%v: %+v", n.ID(), believed)
		}
	}
}
