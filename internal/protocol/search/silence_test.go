package search_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/roster"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestADenialOfAKnownIDSaysHowLongItHasBeenSilent(t *testing.T) {
	t.Parallel()
	// In a quiet fleet, one far from a district's edge may miss it this late.
	const noticedWithin = 12 * time.Second
	world := fieldFleet(t, 100)
	origin, district := world.Nodes()[0], world.Nodes()[40:60]
	for _, end := range []func(*sim.Node){(*sim.Node).PowerCut, (*sim.Node).Stop} {
		world.RunFor(40 * time.Second)
		endedAt := world.Now()
		for _, n := range district {
			end(n)
		}
		world.RunFor(30 * time.Second)
		for _, n := range district {
			got := origin.Lookup(n.ID())
			if short := world.Now() - endedAt - got.SilentFor; got.Outcome != search.NotFound || short < 0 || short > noticedWithin {
				t.Errorf("after %v, got %+v", world.Now()-endedAt, got)
			}
		}
		for _, n := range district {
			n.Start(origin.Address())
		}
	}
	if got := origin.Lookup(1); got.Outcome != search.NotFound || got.SilentFor != 0 {
		t.Errorf("an id that never ran got %+v", got)
	}
}

func TestTheSilenceOfAGatewayThatHasMovedIsNotCountedFromItsEarlierDeath(t *testing.T) {
	t.Parallel()
	world := fieldFleet(t, 100)
	origin, district := world.Nodes()[0], world.Nodes()[30:70]
	movers, around := district[16:24], slices.Concat(district[:16], district[24:])
	step := func(nodes []*sim.Node, do func(*sim.Node)) {
		for _, n := range nodes {
			do(n)
		}
		world.RunFor(30 * time.Second)
	}
	// The movers die last and return last, so most who lose them do not meet them again.
	step(around, (*sim.Node).PowerCut)
	step(movers, (*sim.Node).PowerCut)
	step(around, func(n *sim.Node) { n.Start(origin.Address()) })
	step(movers, func(n *sim.Node) {
		n.Readdress(world.Address(len(world.Nodes()) + n.Index()))
		n.Start(origin.Address())
	})
	endedAt := world.Now()
	step(district, (*sim.Node).PowerCut)
	for _, n := range movers {
		if got := origin.Lookup(n.ID()); got.Outcome != search.NotFound || got.SilentFor > world.Now()-endedAt {
			t.Errorf("after %v, got %v and a silence of %v", world.Now()-endedAt, got.Outcome, got.SilentFor)
		}
	}
}

func fieldFleet(t *testing.T, size skipplus.ID) *sim.World {
	world := sim.NewWorld(sim.Settings{Seed: 1})
	for id := range size {
		world.Add(1000*(id+1), sim.FieldLink)
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	return world
}

func TestTheSilenceOfAGatewayBeginsAfterItsLastBriefRun(t *testing.T) {
	t.Parallel()
	world := fieldFleet(t, 40)
	world.RunFor(40 * time.Second)
	nodes := world.Nodes()
	flicker, found := nodes[18], 0
	flicker.Stop()
	for run := range 30 {
		world.RunFor(20 * time.Second)
		flicker.Start(nodes[0].Address())
		var calls []*sim.Call
		lasts := time.Duration(50+10*run) * time.Millisecond
		for i, origin := range nodes[:18] {
			call := sim.LookupCall(flicker.ID())
			origin.Ask(world.Now()+lasts*time.Duration(i)/18, call)
			calls = append(calls, call)
		}
		began := world.Now()
		world.RunFor(lasts)
		flicker.PowerCut()
		world.RunFor(5 * time.Second)
		if !slices.ContainsFunc(calls, func(c *sim.Call) bool { return c.Answer.Outcome == search.Found }) {
			continue
		}
		found++
		if got := nodes[30].Lookup(flicker.ID()); got.SilentFor > world.Now()-began {
			t.Errorf("%v after a run that was found, it has been silent for %v", world.Now()-began, got.SilentFor)
		}
	}
	if found == 0 {
		t.Error("no run was found")
	}
}

// Gateways knock on garbage for ever. One that has no roster yet passes it on, and an origin that has none cannot leave it out by that.
func TestAnIDThatNobodyHasHeardIsNotNamedAsSilent(t *testing.T) {
	f, garbage, dead := newFleet(t), coretest.Peer(301), coretest.Peer(302)
	for _, g := range f.gateways {
		g.Roster = roster.New(&g.Self, &g.Pacer, &g.Table, roster.Saved{})
	}
	f.lost = func(from, _ skipplus.ID, m wire.Message) bool {
		if report, is := m.(*wire.Report); is && from == 300 && report.Finding == wire.OwnWord {
			report.SetSilent(garbage, netip.AddrPort{})
			report.SetSilent(dead, dead.Address)
		}
		return false
	}
	f.list(20, feeder, 100)
	if got := f.answer(20, search.Complete).Silent; !slices.Equal(got, []wire.Pointer{dead}) {
		t.Errorf("%v are named as silent", got)
	}
}

// With certificates, a word waits for its proof, and more reports come meanwhile.
func TestTheLongerPathOfAFailedTryIsNotGivenForAFoundGateway(t *testing.T) {
	f := newFleet(t)
	f.lost = func(from, to skipplus.ID, m wire.Message) bool {
		report, is := m.(*wire.Report)
		if is && report.Finding == wire.OwnWord {
			f.gateways[to].receive(from, m)
			failed := &wire.Report{Ticket: report.Ticket, Finding: wire.Passing, Path: ids[2:22]}
			f.gateways[to].receive(ids[21], failed)
		}
		return is
	}
	f.lookup(20, 330)
	if a := f.answer(20, search.Found); len(a.Path) != a.Hops || a.Path[a.Hops-1] != 330 {
		t.Errorf("it is found in %d hops along %v", a.Hops, a.Path)
	}
}
