package census_test

import (
	"flag"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

var (
	gateways = flag.Int("gateways", 600, "the size of the fleet that is split")
	seed     = flag.Uint64("seed", 1, "the seed of the fleets' ids")
)

// counted is long enough for a fleet's size to be remembered.
const counted = 41 * time.Second

func converged(t *testing.T, size int) (*sim.World, []*sim.Node) {
	return convergedFrom(t, size, *seed)
}

func convergedFrom(t *testing.T, size int, seed uint64) (*sim.World, []*sim.Node) {
	t.Parallel()
	world := sim.NewWorld(sim.Settings{Seed: seed, Workers: 1 + size/4000})
	for i := range size {
		world.Add(skipplus.ID(seed<<32)+skipplus.ID(i+1)*1000, sim.FieldLink)
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	return world, world.Nodes()
}

func settle(t *testing.T, world *sim.World, parts ...[]*sim.Node) {
	t.Helper()
	for _, part := range parts {
		if err := world.Settle(sim.Expect(part), 5*time.Minute); err != nil {
			t.Fatal(err)
		}
	}
}

func warned(nodes []*sim.Node) (count int) {
	for _, n := range nodes {
		if slices.Contains(n.Status().Warnings, base.Warning{Code: base.WarnPartitioned}) {
			count++
		}
	}
	return count
}

func TestOnlyTheSmallSideOfASplitIsWarned(t *testing.T) {
	world, nodes := converged(t, *gateways)
	world.RunFor(counted)
	var counts []int
	for _, n := range nodes {
		counts = append(counts, n.Status().Reach.Now)
	}
	slices.Sort(counts)
	low, median, high := counts[len(counts)/100], counts[len(counts)/2], counts[len(counts)*99/100]
	if low < len(nodes)*3/4 || high > len(nodes)*5/4 {
		t.Errorf("estimates of %d run from %d to %d", len(nodes), low, high)
	}
	if usual := counts[len(counts)/10 : len(counts)*9/10]; usual[0] < len(nodes)*4/5 || slices.Max(usual) > len(nodes)*6/5 {
		t.Errorf("the usual estimates of %d run from %d to %d", len(nodes), usual[0], slices.Max(usual))
	}

	third, rest := nodes[:len(nodes)/3], nodes[len(nodes)/3:]
	heal := world.Partition(third)
	settle(t, world, third, rest)
	t.Logf("of %d: estimates %d, %d, %d (p1, p50, p99); warned %d of %d and %d of %d",
		len(nodes), low, median, high, warned(third), len(third), warned(rest), len(rest))
	if warned(third) < len(third)*98/100 || warned(rest) > len(rest)*2/100 {
		t.Error("over 2% of one side are wrong")
	}
	heal()
	if settle(t, world, nodes); warned(nodes) > 0 {
		t.Errorf("%d are still warned after the heal", warned(nodes))
	}
}

func TestCutOffControlCenterSaysSoEvenAfterARestart(t *testing.T) {
	world, nodes := converged(t, 162)
	center, grid := nodes[:2], nodes[2:]
	feeder := skipplus.Range{From: grid[10].ID(), To: grid[40].ID()}
	world.Partition(center)
	for _, restart := range []bool{false, true} {
		if restart {
			center[0].Stop()
			world.RunFor(time.Second)
			center[0].Start()
		}
		settle(t, world, center, grid)
		world.RunFor(10 * time.Second)
		lookup, page := center[0].Lookup(feeder.From), center[0].Range(feeder)
		if lookup.Outcome != search.NotFound || !lookup.Partitioned || page.Outcome != search.Complete || !page.Partitioned || warned(center) != 2 {
			t.Errorf("restarted %v: got %+v and %+v", restart, lookup, page)
		}
	}
	if denial := grid[5].Lookup(center[0].ID()); denial.Outcome != search.NotFound || denial.Partitioned || warned(grid) > 0 {
		t.Errorf("the grid: got %+v, and %d warned", denial, warned(grid))
	}
	center[0].JumpClock(25 * time.Hour)
	if world.RunFor(counted); warned(center[:1]) == 0 {
		t.Error("a day has ended the mark")
	}
}

func TestJunkLeavesNoWarning(t *testing.T) {
	world, nodes := converged(t, 12)
	random := rand.New(rand.NewPCG(*seed, 0))
	for round := range 20 {
		for _, n := range nodes {
			var junk []wire.Pointer
			var planted []contact.Planted
			for range 32 {
				junk = append(junk, wire.Pointer{ID: skipplus.ID(random.Uint64()), Address: world.Address(100 + random.IntN(1000))})
				planted = append(planted, contact.Planted{Pointer: junk[len(junk)-1]})
			}
			if n.Plant(planted, false); round%2 == 1 {
				n.Scramble(junk)
			}
		}
		settle(t, world, nodes)
		if world.RunFor(counted); warned(nodes) > 0 {
			t.Fatalf("round %d: %d are warned", round, warned(nodes))
		}
	}
}

func addresses(nodes ...*sim.Node) (seeds []netip.AddrPort) {
	for _, n := range nodes {
		seeds = append(seeds, n.Address())
	}
	return seeds
}

func TestADistrictThatRestartsWhileCutOffStillSaysSo(t *testing.T) {
	world, nodes := converged(t, 120)
	world.RunFor(counted)
	district, rest := nodes[:24], nodes[24:]
	heal := world.Partition(district)
	for range 2 { // the second start finds what the first one saved
		for _, n := range district {
			n.Start(addresses(district[:3]...)...) // Its seeds all answer.
		}
		settle(t, world, district, rest)
		world.RunFor(counted)
		if denial := district[5].Lookup(rest[50].ID()); denial.Outcome != search.NotFound || !denial.Partitioned || warned(district) != len(district) {
			t.Fatalf("got %+v, and %d warned", denial, warned(district))
		}
	}
	heal()
	if settle(t, world, nodes); warned(nodes) > 0 {
		t.Errorf("%d are still warned after the heal", warned(nodes))
	}
}

func TestNewGatewaysAreMarkedWhileMostSeedsAreSilent(t *testing.T) {
	world, grid := converged(t, 40)
	center := []*sim.Node{world.Add(1, sim.FieldLink), world.Add(2, sim.FieldLink)}
	heal := world.Partition(center)
	for range 2 { // a fleet of two that was counted meanwhile must not be taken for the whole
		for _, n := range center {
			n.Start(addresses(center[0], center[1], grid[0], grid[1])...)
		}
		settle(t, world, center)
		world.RunFor(10 * time.Minute)
		if denial := center[0].Lookup(grid[7].ID()); denial.Outcome != search.NotFound || !denial.Partitioned || warned(center) != 2 {
			t.Fatalf("got %+v, and %d warned", denial, warned(center))
		}
	}
	heal()
	settle(t, world, world.Nodes())
	if world.RunFor(3 * time.Second); warned(center) > 0 {
		t.Errorf("%d are still warned after the heal", warned(center))
	}

	// Seeds that die later say nothing to a gateway that has counted, and one silent seed of three says nothing to any.
	world.RunFor(counted)
	grid[0].PowerCut()
	grid[1].PowerCut()
	center[0].Start(addresses(grid[:2]...)...)
	center[1].SetDisk(nil)
	center[1].Start(addresses(grid[1:4]...)...)
	if settle(t, world, slices.Concat(center, grid[2:])); warned(center) > 0 {
		t.Errorf("%d are warned in a whole fleet", warned(center))
	}
}

func TestNewcomersBlockedFromTheSeedsFoundNoFleetOfTheirOwn(t *testing.T) {
	world, grid := converged(t, 8)
	blocked, seedless := world.Add(1, sim.FieldLink), world.Add(2, sim.FieldLink)
	world.Block([]*sim.Node{blocked}, grid[:1])
	seedless.Start()
	blocked.Start(blocked.Address(), grid[0].Address())
	blocked.Introduce(seedless.Pointer())
	if !world.RunUntil(time.Minute, func() bool { return seedless.Status().Joined }) {
		t.Fatal("never joined")
	}
	if answer := seedless.Lookup(grid[3].ID()); answer.Outcome != search.Found {
		t.Errorf("got %+v", answer)
	}
}

func TestAFleetThatIsCutSoonAfterItFormedSaysSo(t *testing.T) {
	world, nodes := converged(t, 200)
	district, rest := nodes[:40], nodes[40:]
	world.Partition(district)
	settle(t, world, district, rest)
	world.RunFor(counted)
	district[5].Start(addresses(district[:3]...)...)
	if settle(t, world, district); warned(district) != len(district) || warned(rest) > 0 {
		t.Errorf("warned %d of %d and %d of %d", warned(district), len(district), warned(rest), len(rest))
	}
}

func TestAHandfulWhoseBitsBeginAlikeCountAsAHandful(t *testing.T) {
	world := sim.NewWorld(sim.Settings{Seed: 1})
	for id := skipplus.ID(1); len(world.Nodes()) < 5; id++ {
		if skipplus.BitsOf(skipplus.DefaultNetwork, id)>>61 == skipplus.Bits(id%2) {
			world.Add(id, sim.FieldLink)
		}
	}
	if err := world.Converge(world.Nodes()); err != nil {
		t.Fatal(err)
	}
	for _, n := range world.Nodes() {
		if reach := n.Status().Reach; reach.Now != 5 {
			t.Errorf("%v has %+v", n.ID(), reach)
		}
	}
}
