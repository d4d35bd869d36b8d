package roster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var seeds = flag.Uint64("seeds", 2, "how many simulated fleets each test runs")

// grid is a simulated fleet of 12 feeders with 8 gateways each. Their ids leave room for newcomers.
type grid struct {
	*sim.World
	t      *testing.T
	random *rand.Rand
}

const feeders, perFeeder = 12, 8

func feeder(i int) skipplus.Range {
	return skipplus.Range{From: skipplus.ID(i) << 16, To: skipplus.ID(i+1)<<16 - 1}
}

func eachGrid(t *testing.T, run func(grid)) {
	t.Parallel()
	for seed := range *seeds {
		g := grid{sim.NewWorld(sim.Settings{Seed: seed}), t, rand.New(rand.NewPCG(seed, 0))}
		for i := range feeders * perFeeder {
			g.Add(feeder(2*(i/perFeeder)).From+skipplus.ID(i%perFeeder*100+g.random.IntN(50)), sim.FieldLink)
		}
		if err := g.Converge(g.Nodes()); err != nil {
			t.Fatal(err)
		}
		if run(g); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

// ask has a gateway that runs ask for a range, and returns what must be in the answer.
func (g grid) ask(r skipplus.Range) (call *sim.Call, acknowledged []wire.Pointer) {
	up := g.Up()
	for _, n := range up {
		if r.Contains(n.ID()) && n.Status().Joined {
			acknowledged = append(acknowledged, n.Pointer())
		}
	}
	call = sim.RangeCall(r)
	call.Timeout = 10 * time.Second
	up[g.random.IntN(len(up))].Ask(0, call)
	return call, acknowledged
}

// mustSurviveAStorm wants the truth of every feeder, asked for as three of them lose most or all of their gateways.
func (g grid) mustSurviveAStorm() {
	for i, n := range g.Nodes()[3*perFeeder : 6*perFeeder] {
		if i%11 != 5 {
			n.PowerCut()
		}
	}
	want := map[*sim.Call][]wire.Pointer{}
	for i := range 2 * feeders {
		call, members := g.ask(feeder(i))
		want[call] = members
	}
	g.RunFor(11 * time.Second)
	for call, members := range want {
		if call.Answer.Outcome != search.Complete || !slices.Equal(call.Answer.Members, members) {
			g.t.Errorf("%v: got %+v, want %v", call.Range, call.Answer, members)
		}
	}
	if up := g.Up(); len(up) != 9*perFeeder+2 || slices.ContainsFunc(up, func(n *sim.Node) bool { return !n.Status().Joined }) {
		g.t.Error("not all survivors are acknowledged")
	}
}

func TestErasingEveryRosterBreaksNoPromiseAfter30Seconds(t *testing.T) {
	eachGrid(t, func(g grid) {
		for _, n := range g.Nodes() {
			n.PowerCut()
			n.SetDisk(n.Disk())
			n.Start()
		}
		g.RunFor(30 * time.Second)
		g.mustSurviveAStorm()
	})
}

func TestScramblingEveryRosterBreaksNoPromiseAfter30Seconds(t *testing.T) {
	eachGrid(t, func(g grid) {
		for _, n := range g.Nodes() {
			n.Scramble([]wire.Pointer{{ID: feeder(g.random.IntN(2*feeders)).From + 77, Address: g.Address(5000 + n.Index())}})
		}
		g.RunFor(30 * time.Second)
		g.mustSurviveAStorm()
	})
}

// The newcomer is alone on its feeder, so no member can name it. Only its neighbors have saved its id.
func TestANewcomerIsListedThoughOldDisksReturnFirst(t *testing.T) {
	eachGrid(t, func(g grid) {
		old, lonely := slices.Clone(g.Nodes()), feeder(11)
		newcomer := g.Add(lonely.From+1, sim.FieldLink)
		newcomer.Start(old[0].Address())
		g.RunUntil(time.Minute, func() bool { return newcomer.Status().Joined })
		var late []*sim.Node
		for _, n := range newcomer.Status().Neighbors {
			late = append(late, g.At(n.Address))
		}
		late = append(late, newcomer)
		for _, n := range g.Nodes() {
			n.Save()
			if n.PowerCut(); !slices.Contains(late, n) {
				n.SetDisk(n.Disk())
				n.Start()
			}
		}
		g.RunFor(30 * time.Second)
		g.mustListAsTheyReturn(lonely, late)
	})
}

// mustListAsTheyReturn starts gateways one by one, and keeps asking for a range. No answer may lack one that is acknowledged.
func (g grid) mustListAsTheyReturn(r skipplus.Range, late []*sim.Node) {
	want := map[*sim.Call][]wire.Pointer{}
	for step := range 400 {
		if step%4 == 0 && len(late) > 0 {
			late[0].Start()
			late = late[1:]
		}
		if call, members := g.ask(r); len(members) > 0 {
			want[call] = members
		}
		g.RunFor(100 * time.Millisecond)
	}
	g.RunFor(11 * time.Second)
	complete := 0
	for call, members := range want {
		if call.Answer.Outcome != search.Complete {
			continue
		}
		if complete++; !slices.Equal(call.Answer.Members, members) {
			g.t.Errorf("at %v, %v left it out", call.Began, call.Origin.ID())
		}
	}
	if complete < 100 {
		g.t.Errorf("only %d ranges were complete once it was acknowledged", complete)
	}
}

// silentAt counts the running gateways that name an id as silent.
func silentAt(world *sim.World, id skipplus.ID) (count int) {
	for _, n := range world.Up() {
		if slices.ContainsFunc(n.Range(skipplus.Only(id)).Silent, func(p wire.Pointer) bool { return p.ID == id }) {
			count++
		}
	}
	return count
}

// smallFleet returns one that has run for a while, with ids from first on.
func smallFleet(t *testing.T, world *sim.World, first, size skipplus.ID) (nodes []*sim.Node) {
	for id := range size {
		nodes = append(nodes, world.Add(first+100*id, sim.FieldLink))
	}
	if err := world.Converge(nodes); err != nil {
		t.Fatal(err)
	}
	world.RunFor(time.Minute)
	return nodes
}

func TestASmallFleetThatReturnsAmongManyNewcomersKeepsItsDead(t *testing.T) {
	for _, gap := range []time.Duration{25 * time.Second, 70 * time.Second} {
		world := sim.NewWorld(sim.Settings{Seed: 1})
		old := smallFleet(t, world, 1000, 6)
		for _, n := range old {
			n.Save()
			n.PowerCut()
		}
		for id := range skipplus.ID(16) {
			world.Add(1001+30*id, sim.FieldLink).Start(old[0].Address(), old[1].Address(), world.Address(6))
		}
		world.RunFor(gap)
		for _, n := range old[:5] {
			n.Start(old[0].Address(), old[1].Address())
		}
		world.RunFor(2 * time.Minute)
		if count := silentAt(world, old[5].ID()); count != len(world.Up()) {
			t.Errorf("after a gap of %v, %d of %d name it", gap, count, len(world.Up()))
		}
	}
}

// Their disks are just those of a site that has lost the others.
func TestSparesThatStartBeforeTheirBackhaulHaveTheirBenchListedByAll(t *testing.T) {
	for _, size := range []skipplus.ID{3, 8} {
		world := sim.NewWorld(sim.Settings{Seed: 1})
		fleet, bench := smallFleet(t, world, 1000, 30), smallFleet(t, world, 9000, size)
		for _, n := range bench {
			n.Save()
			n.PowerCut()
		}
		fleet[5].PowerCut()
		heal := world.Partition(bench)
		for _, n := range bench[:2] {
			n.Start(fleet[0].Address(), fleet[1].Address())
		}
		world.RunFor(time.Minute)
		heal()
		world.RunFor(2 * time.Minute)
		if dead := silentAt(world, fleet[5].ID()); dead != len(world.Up()) {
			t.Errorf("with a bench of %d, %d of %d name the fleet's own dead", size, dead, len(world.Up()))
		}
		var shown error
		if ghosts := silentAt(world, bench[2].ID()); ghosts == len(world.Up()) {
			shown = fmt.Errorf("all name one of a bench of %d", size)
		}
		knownbug.Always(t, "n-spares-spread-their-bench", shown)
	}
}

func TestASiteThatStartsBeforeItsBackhaulKeepsItsOwnDead(t *testing.T) {
	for _, s := range []site{
		{size: 8, dead: 1},
		{size: 8, dead: 3},
		{size: 8, dead: 1, restarts: true},
		{size: 8, dead: 3, restarts: true},
		{size: 8, dead: 7, restarts: true},
		{size: 60, dead: 20, restarts: true},
		{size: 8, dead: 3, restarts: true, offAtHeal: true},
		{size: 8, dead: 3, fleetGeneration: 60},
		{size: 8, dead: 3, restarts: true, fleetGeneration: 60},
		{size: 8, dead: 3, restarts: true, offAtHeal: true, fleetGeneration: 60},
	} {
		t.Run(fmt.Sprintf("%+v", s), s.keepsItsDead)
	}
}

// site is new gateways that found a fleet before their backhaul is up, and lose some.
type site struct {
	size, dead int
	// restarts: the others restart before the backhaul is up, or just after if they are offAtHeal.
	restarts, offAtHeal bool
	fleetGeneration     uint64
}

func (s site) keepsItsDead(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(sim.Settings{Seed: 1})
	fleet := smallFleet(t, world, 1000, 24)
	for _, n := range fleet {
		n.Save()
		n.PowerCut()
		n.SetGeneration(s.fleetGeneration)
		n.Start()
	}
	var members []*sim.Node
	for id := range skipplus.ID(s.size) {
		members = append(members, world.Add(2001+id, sim.FieldLink))
	}
	start := func(nodes []*sim.Node) {
		for _, n := range nodes {
			n.Start(fleet[0].Address(), fleet[1].Address(), fleet[23].Address(), members[0].Address())
		}
		world.RunFor(time.Minute)
	}
	heal := world.Partition(members)
	start(members)
	living, dead := members[:s.size-s.dead], members[s.size-s.dead:]
	for _, n := range dead {
		n.PowerCut()
	}
	world.RunFor(time.Minute)
	if s.offAtHeal {
		heal()
	}
	if s.restarts {
		for _, n := range living {
			n.Stop()
		}
		world.RunFor(time.Second)
		start(living)
	}
	heal()
	world.RunFor(2 * time.Minute)
	for _, n := range dead {
		if count := silentAt(world, n.ID()); count != len(world.Up()) {
			t.Errorf("%d of %d name %v", count, len(world.Up()), n.ID())
		}
	}
}
