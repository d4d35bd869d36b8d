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

// A verdict comes seconds after the death. An outage that is counted from it passes for shorter than it was.
func TestASilentDownSaysFromWhenItsOutageMayHaveLasted(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		const usualMargin = 4 * time.Second
		p := newPlay(t, seed)
		center, near := p.centers[0], 0
		for _, g := range p.targets[:3] {
			p.RunFor(time.Duration(p.random.Int64N(int64(apart))))
			diedAt := center.TimeOfDay()
			g.agent.PowerCut()
			p.RunFor(time.Minute)
			events := p.history(center)
			down := events[slices.IndexFunc(events, func(e store.Event) bool { return e.Kind == ledger.KindDown && e.IDs.From == g.id })]
			if !down.Witnessed || down.After.IsZero() || down.After.After(diedAt) || down.Time.Before(diedAt) {
				t.Errorf("%d died at %v, and is dated %+v", g.id, diedAt, down.Date)
			}
			if diedAt.Sub(down.After) < usualMargin {
				near++
			}
		}
		if near < 3 {
			t.Errorf("only %d of 3 are dated within %v", near, usualMargin)
		}
	})
}

// The gateways inside a feeder that dies have no neighbor left to miss them. Poor links elsewhere make their verdicts slow.
func TestNorIsADeadFeedersStartAfterItsDeath(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		const size, feeder, usualMargin = 32, 6, 8 * time.Second
		f := recorded.NewFleet(seed)
		for i := range skipplus.ID(size) {
			f.Add(1+i, sim.FieldLink, i == 0)
		}
		center := f.Agents[0]
		f.Seeds = append(f.Seeds, center.Node.Address())
		for _, a := range f.Agents {
			a.Start()
		}
		if seed%2 == 1 {
			f.Degrade([]*sim.Node{f.Nodes()[6], f.Nodes()[17], f.Nodes()[28]}, link.Profile{DelayMs: 1200})
		}
		for _, first := range []int{8, 20} {
			f.RunFor(2 * time.Minute)
			diedAt := center.TimeOfDay()
			for _, a := range f.Agents[first : first+feeder] {
				a.PowerCut()
			}
			f.RunFor(time.Minute)
			events, _ := center.History()
			downs := slices.DeleteFunc(events, func(e store.Event) bool { return e.Kind != ledger.KindDown || e.Noted.Before(diedAt) })
			for _, down := range downs {
				early := diedAt.Sub(down.After)
				if early < 0 || down.Witnessed && early > usualMargin {
					t.Errorf("%d died at %v, and is dated %+v", down.IDs.From, diedAt, down.Date)
				}
			}
			if len(downs) != feeder {
				t.Errorf("it has %d downs", len(downs))
			}
		}
	})
}

// feederBetweenSlowNeighbors has just lost power. Only the slow gateways beside it can miss it, and their word is late.
func feederBetweenSlowNeighbors(seed uint64) (f *recorded.Fleet, feeder []*recorded.Agent) {
	const size, first, gateways = 24, 8, 4
	f = recorded.NewFleet(seed)
	for i := range skipplus.ID(size) {
		f.Add(1+i, sim.FieldLink, i == 0)
	}
	f.Seeds = append(f.Seeds, f.Agents[0].Node.Address())
	for _, a := range f.Agents {
		a.Start()
	}
	f.Degrade([]*sim.Node{f.Nodes()[first-1], f.Nodes()[first+gateways]}, link.Profile{DelayMs: 1200})
	f.RunFor(2 * time.Minute)
	feeder = f.Agents[first : first+gateways]
	for _, a := range feeder {
		a.PowerCut()
	}
	return f, feeder
}

func TestNorIsItBetweenSlowNeighbors(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		f, _ := feederBetweenSlowNeighbors(seed)
		center := f.Agents[0]
		diedAt := center.TimeOfDay()
		f.RunFor(time.Minute)
		events, _ := center.History()
		for _, e := range events {
			if e.Kind == ledger.KindDown && e.After.After(diedAt) {
				t.Errorf("%d is said to have run %v after its death", e.IDs.From, e.After.Sub(diedAt))
			}
		}
	})
}

func TestAShortOutageBetweenSlowNeighborsLeavesADownOrAGap(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		f, feeder := feederBetweenSlowNeighbors(seed)
		center, lasts := f.Agents[0], [...]time.Duration{8, 8, 8, 5, 6, 7, 9, 11}[seed%8]*time.Second
		diedAt := center.TimeOfDay()
		f.RunFor(lasts)
		for _, a := range feeder {
			a.Start()
		}
		f.RunFor(time.Minute)
		events, _ := center.History()
		for _, a := range feeder {
			if !slices.ContainsFunc(events, func(e store.Event) bool {
				return (e.Kind == ledger.KindDown || e.Kind == ledger.KindGap) && e.Noted.After(diedAt) && e.IDs.Contains(a.Node.ID())
			}) {
				t.Errorf("the outage of %d, which lasted %v, is in no event and no gap", a.Node.ID(), lasts)
			}
		}
	})
}
