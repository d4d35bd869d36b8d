package roster_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/sim"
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
