package census_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func TestNewcomersThatWaitForASilentSeedSaySoAndJoinOnceItAnswers(t *testing.T) {
	world, grid := converged(t, 8)
	first, second := world.Add(1, sim.FieldLink), world.Add(2, sim.FieldLink)
	heal := world.Block([]*sim.Node{first, second}, grid[:1])
	first.Start(grid[0].Address())
	second.Start(first.Address())
	world.RunFor(safety.StrandedAtMost - time.Second)
	for n, want := range map[*sim.Node]base.Warning{first: {Code: base.WarnSilentSeed, Peer: grid[0].Address()}, second: {Code: base.WarnSilentSeed}} {
		if status := n.Status(); status.Joined || !slices.Contains(status.Warnings, want) {
			t.Errorf("%v has joined: %v, and warns %v", n.ID(), status.Joined, status.Warnings)
		}
	}
	heal()
	world.RunFor(30 * time.Second)
	if status := second.Status(); !status.Joined || len(status.Warnings) > 0 {
		t.Errorf("after the heal, it has joined: %v, and warns %v", status.Joined, status.Warnings)
	}
}

func TestASiteThatFoundsAFleetWithoutOneOfItsSeedsIsMarkedUntilThatAnswers(t *testing.T) {
	world, grid := converged(t, 20)
	site := []*sim.Node{world.Add(1, sim.FieldLink), world.Add(2, sim.FieldLink), world.Add(3, sim.FieldLink)}
	heal := world.Block(site, grid[:1])
	for _, n := range site[:2] {
		n.Start(addresses(site[0], site[1], grid[0])...)
	}
	world.RunFor(time.Minute)
	site[2].Start(site[0].Address())
	world.RunFor(time.Minute)
	for _, n := range site {
		if denial := n.Lookup(grid[7].ID()); denial.Outcome != search.NotFound || !denial.Partitioned {
			t.Errorf("%v got %+v", n.ID(), denial)
		}
	}
	heal()
	settle(t, world, world.Nodes())
	if world.RunFor(3 * time.Second); warned(world.Nodes()) > 0 {
		t.Errorf("%d are still warned after the heal", warned(world.Nodes()))
	}
}

func TestACountFromABenchDoesNotExcuseSilentSeeds(t *testing.T) {
	world, bench := converged(t, 2)
	world.RunFor(2 * time.Minute)
	silent := []netip.AddrPort{world.Address(100), world.Address(101), world.Address(102)}
	bench[1].Stop()
	bench[0].Stop()
	site := []*sim.Node{bench[0]}
	for id := skipplus.ID(1); id <= 3; id++ {
		site = append(site, world.Add(id, sim.FieldLink))
	}
	for range 2 { // the second start finds what the first one saved
		for _, n := range site {
			n.Start(append(silent, site[1].Address())...)
		}
		if world.RunFor(3 * time.Minute); warned(site) != len(site) {
			t.Fatalf("%d of %d are warned", warned(site), len(site))
		}
	}
}

func TestACountOnADiskWithoutARosterDoesNotExcuseSilentSeeds(t *testing.T) {
	world, clones := converged(t, 4)
	world.RunFor(2 * time.Minute)
	for _, n := range clones {
		n.PowerCut()
		n.SetRoster(nil)
	}
	for _, n := range clones {
		n.Start(world.Address(100))
	}
	if world.RunFor(3 * time.Minute); joined(clones) != len(clones) || warned(clones) != len(clones) {
		t.Errorf("of %d, %d have joined and %d are warned", len(clones), joined(clones), warned(clones))
	}
}

func TestNewcomersThatExpectASizeFoundAFleetWithoutTheirSeeds(t *testing.T) {
	world, _ := converged(t, 2)
	site := newSite(world, 4)
	for i, n := range site {
		n.Config.ExpectGateways = 100
		if i == 0 {
			n.Start(world.Address(100))
		} else {
			n.Start(site[0].Address())
		}
	}
	if world.RunFor(3 * time.Minute); joined(site) != len(site) || warned(site) != len(site) {
		t.Errorf("of %d, %d have joined and %d are warned", len(site), joined(site), warned(site))
	}
}

func TestANewcomerWaitsForNoSeedThatItsNeighborsHaveReached(t *testing.T) {
	world, _ := converged(t, 2)
	site := newSite(world, 24)
	seed, unheard := site[0], site[23]
	// Relays would get its knocks through, so the seed leaves once the others have heard it.
	for _, n := range site[:23] {
		n.Start(seed.Address())
	}
	world.RunFor(2 * time.Second)
	seed.Stop()
	world.RunFor(time.Second / 2)
	unheard.Start(seed.Address())
	unheard.Introduce(site[22].Pointer())
	if world.RunFor(safety.StrandedAtMost - 5*time.Second); joined(site[1:]) != len(site)-1 || warned(site[1:]) > 0 {
		t.Errorf("%d have joined, and %d are warned", joined(site[1:]), warned(site[1:]))
	}
}
