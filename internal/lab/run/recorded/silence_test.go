package recorded_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/store"
)

// Round trips are 0.7 s, with 12% loss. A verdict then takes longer than the cut, and often a suspicion does too.
// The first probe is missed within 3 s, which leaves the 5 s that the manual names.
func TestEachLongSilenceOnPoorLinksIsInTheHistory(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		const size, cut = 16, 8 * time.Second
		f := recorded.NewFleet(seed)
		for i := range skipplus.ID(size) {
			f.Add(1+i, sim.FieldLink, i == 0)
		}
		center := f.Agents[0]
		f.Seeds = append(f.Seeds, center.Node.Address())
		for _, a := range f.Agents {
			a.Start()
		}
		f.Degrade(f.Nodes(), link.Profile{DelayMs: 175, Loss: 0.06})
		f.RunFor(3 * time.Minute)
		for i := 2; i < size-2; i++ {
			before, _ := center.History()
			heal, id := f.Partition(f.Nodes()[i:i+1]), f.Agents[i].Node.ID()
			f.RunFor(cut)
			heal()
			f.RunFor(time.Minute)
			events, err := center.History()
			shows := func(e store.Event) bool {
				isNew := e.Noted.After(before[len(before)-1].Noted)
				return isNew && e.IDs.Contains(id) && (e.Kind == ledger.KindGap || e.Kind == ledger.KindDown)
			}
			if err != nil || !slices.ContainsFunc(events, shows) {
				t.Errorf("the silence of %d is in no event and no gap: %v", id, err)
			}
		}
	})
}

// slowFleet has a center, and a few gateways with a round trip of 2.4 s. Those make the verdicts near them slow.
func slowFleet(seed uint64, slow ...int) *recorded.Fleet {
	f := datedFleet(seed, 0)
	for _, more := range []float64{400, 800} {
		for _, place := range slow {
			f.Degrade(f.Nodes()[place:place+1], link.Profile{DelayMs: more})
		}
		f.RunFor(time.Minute)
	}
	return f
}

// mustShow demands that each of some gateways has a down or a gap from an outage.
func mustShow(t *testing.T, f *recorded.Fleet, out []*recorded.Agent, outage func()) {
	t.Helper()
	before, _ := f.Agents[0].History()
	outage()
	f.RunFor(time.Minute)
	events, err := f.Agents[0].History()
	for _, a := range out {
		shows := func(e store.Event) bool {
			return e.IDs.Contains(a.Node.ID()) && (e.Kind == ledger.KindGap || e.Kind == ledger.KindDown)
		}
		if err != nil || !slices.ContainsFunc(events[len(before):], shows) {
			t.Errorf("the outage of %d is in no event and no gap: %v", a.Node.ID(), err)
		}
	}
}

func TestASlowGatewaysSilenceIsInTheHistory(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		f := slowFleet(seed, troubled)
		mustShow(t, f, f.Agents[troubled:troubled+1], func() {
			heal := f.Partition(f.Nodes()[troubled : troubled+1])
			f.RunFor(14 * time.Second)
			heal()
		})
	})
}

func TestAFeederThatReturnsBeforeItsVerdictsIsInTheHistory(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		f := slowFleet(seed, 14, 25, 29)
		feeder := f.Agents[16:24]
		mustShow(t, f, feeder, func() {
			for _, a := range feeder {
				a.PowerCut()
			}
			f.RunFor(8 * time.Second)
			for _, a := range feeder {
				a.Start()
				f.RunFor(250 * time.Millisecond)
			}
		})
	})
}
