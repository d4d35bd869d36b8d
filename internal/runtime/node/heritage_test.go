package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

// keyedFleet is gateways with data folders and pictures, whose ids count up from the first.
type keyedFleet struct {
	t       *testing.T
	configs []node.Config
	nodes   []*node.Node
}

func startKeyedFleet(t *testing.T, key wire.Key, first fernmoor.ID, size int) *keyedFleet {
	t.Helper()
	f := &keyedFleet{t: t, nodes: make([]*node.Node, size)}
	for i := range size {
		f.configs = append(f.configs, node.Config{ID: first + fernmoor.ID(i), DataDir: t.TempDir(), Picture: []fernmoor.Range{skipplus.WholeLine}})
		f.start(i, key, nodetest.Seeds(f.nodes[:min(i, 1)]...)...)
	}
	return f
}

func (f *keyedFleet) settle() {
	f.t.Helper()
	nodetest.AwaitStable(f.t, f.nodes)
	mustShow(f.t, f.nodes, nil, nil)
}

func (f *keyedFleet) start(i int, key wire.Key, seeds ...string) *node.Node {
	f.configs[i].Keys, f.configs[i].Seeds = []wire.Key{key}, seeds
	f.nodes[i] = nodetest.Start(f.t, f.configs[i])
	return f.nodes[i]
}

func (f *keyedFleet) stop(places ...int) {
	for _, i := range places {
		must(f.t, f.nodes[i].Close())
	}
}

// loseTwo stops the last two gateways, and retires the very last.
func (f *keyedFleet) loseTwo() (dark, retired []fernmoor.ID) {
	f.t.Helper()
	f.settle()
	last := len(f.nodes) - 1
	dark, retired = []fernmoor.ID{f.configs[last-1].ID}, []fernmoor.ID{f.configs[last].ID}
	f.stop(last-1, last)
	mustShow(f.t, f.nodes[:1], slices.Concat(dark, retired), nil)
	_, err := f.nodes[0].Retire(skipplus.Only(retired[0]))
	must(f.t, err)
	mustShow(f.t, f.nodes[:last-1], dark, retired)
	return dark, retired
}

// mustShow waits for each node's complete list to be just this.
func mustShow(t *testing.T, nodes []*node.Node, dark, retired []fernmoor.ID) {
	t.Helper()
	var gotDark, gotRetired []fernmoor.ID
	var complete bool
	defer func() {
		if t.Failed() {
			t.Logf("complete: %v; dark: %v, want %v; retired: %v, want %v", complete, gotDark, dark, gotRetired, retired)
		}
	}()
	for _, n := range nodes {
		g := (*fernmoor.Gateway)(n)
		nodetest.Eventually(t, "the list is right", func() bool {
			outage := g.Outage()
			complete, gotDark, gotRetired = outage.Complete, slices.Sorted(slices.Values(idsOf(outage.Dark))), idsOf(g.Retired())
			return complete && slices.Equal(gotDark, dark) && slices.Equal(gotRetired, retired)
		})
	}
}

// keyOf returns one of a test's own keys. With a shared one, tests that reuse one another's ports would merge.
func keyOf(t *testing.T, number byte) wire.Key {
	key := nodetest.Key(t)
	key[0] += number
	return key
}

func TestSparesFromABenchWithAnotherKeyBringNothingOfIt(t *testing.T) {
	t.Parallel()
	oldKey, newKey := keyOf(t, 1), keyOf(t, 2)
	// The bench retires the id of the fleet's dark gateway.
	bench, fleet := startKeyedFleet(t, oldKey, 1, 5), startKeyedFleet(t, newKey, 5, 6)
	dark, retired := bench.loseTwo()
	bench.stop(0, 1, 2)
	fleet.settle()
	fleet.stop(0)

	// They start before their backhaul, and wait for longer than a verdict takes.
	tie := nodetest.Start(t, node.Config{ID: 0x99, Keys: []wire.Key{newKey}, Seeds: nodetest.Seeds(fleet.nodes[1])})
	nodetest.AwaitFound(t, fleet.nodes[1], tie)
	tie.Pause()
	for i := range 3 {
		bench.start(i, newKey, nodetest.Seeds(append(bench.nodes[:i:i], tie)...)...)
	}
	nodetest.AwaitFound(t, bench.nodes[0], bench.nodes[2])
	nodetest.Eventually(t, "the spares have a roster", func() bool { return bench.nodes[0].Status().RosterTrusted })
	time.Sleep(3 * time.Second)
	tie.Resume()
	mustShow(t, slices.Concat(bench.nodes[:3], fleet.nodes[1:]), retired, nil)

	// A restart brings nothing back, but a return to the bench does.
	bench.stop(0, 1, 2)
	g := (*fernmoor.Gateway)(bench.start(0, newKey))
	if got := idsOf(g.Retired()); len(got) > 0 || slices.Contains(idsOf(g.Outage().Dark), dark[0]) {
		t.Errorf("after a restart, retired: %v, dark: %v", got, idsOf(g.Outage().Dark))
	}
	bench.stop(0)
	if got := idsOf((*fernmoor.Gateway)(bench.start(0, oldKey)).Retired()); !slices.Equal(got, retired) {
		t.Errorf("back on the bench, retired: %v", got)
	}
}

func TestAFleetThatIsGivenANewKeyAtOnceKeepsItsRecord(t *testing.T) {
	t.Parallel()
	oldKey, newKey := keyOf(t, 1), keyOf(t, 2)
	f := startKeyedFleet(t, oldKey, 1, 5)
	dark, retired := f.loseTwo()
	f.stop(0, 1, 2)
	for i := range 3 {
		f.start(i, newKey, nodetest.Seeds(f.nodes[:i]...)...)
	}
	newcomer := nodetest.Start(t, node.Config{ID: 0x99, Keys: []wire.Key{newKey}, Seeds: nodetest.Seeds(f.nodes[0]), DataDir: t.TempDir(), Picture: f.configs[0].Picture})
	mustShow(t, append(f.nodes[:3], newcomer), dark, retired)
}

// Its folder lists nobody of the fleet, as a bench's would. Only the old key shows that it belongs.
func TestASiteThatWasOffThroughARotationBringsItsRecord(t *testing.T) {
	t.Parallel()
	oldKey, newKey := keyOf(t, 1), keyOf(t, 2)
	site, fleet := startKeyedFleet(t, oldKey, 1, 5), startKeyedFleet(t, oldKey, 0x10, 5)
	dark, retired := site.loseTwo()
	site.stop(0, 1, 2)
	fleet.settle()
	for _, keys := range [][]wire.Key{{oldKey, newKey}, {newKey, oldKey}, {newKey}} {
		for _, n := range fleet.nodes {
			must(t, n.SetKeys(keys))
		}
	}
	for i := range fleet.nodes {
		seed := fleet.nodes[(i+1)%len(fleet.nodes)]
		fleet.stop(i)
		nodetest.AwaitFound(t, seed, fleet.start(i, newKey, nodetest.Seeds(seed)...))
	}
	back := site.start(0, newKey, nodetest.Seeds(fleet.nodes[0])...)
	mustShow(t, append(fleet.nodes, back), append([]fernmoor.ID{2, 3}, dark...), retired)
	if aside, _ := filepath.Glob(filepath.Join(site.configs[0].DataDir, "former-*")); len(aside) > 0 {
		t.Errorf("set aside: %v", aside)
	}
}

// silentSeed keeps a small fleet in doubt, as the real one may lie behind it.
const silentSeed = "127.0.0.1:9"

func TestAFleetInDoubtHidesNoDarkGatewayAndForgetsNoNewcomer(t *testing.T) {
	t.Parallel()
	oldKey, newKey := keyOf(t, 1), keyOf(t, 2)
	f := startKeyedFleet(t, oldKey, 1, 6)
	dark, retired := f.loseTwo()
	restart := func(seeds ...string) {
		f.stop(0, 1, 2, 3)
		for i := range 4 {
			f.start(i, newKey, slices.Concat(nodetest.Seeds(f.nodes[:i]...), seeds)...)
		}
	}
	restart(silentSeed)
	center := nodetest.Start(t, node.Config{ID: 0x99, Keys: []wire.Key{newKey}, Seeds: nodetest.Seeds(f.nodes[0]), Picture: f.configs[0].Picture, ExpectGateways: 5})
	nodetest.Eventually(t, "the center has a roster", func() bool { return center.Status().RosterTrusted })
	for range 30 {
		if outage := (*fernmoor.Gateway)(center).Outage(); outage.Complete && !slices.Equal(idsOf(outage.Dark), dark) {
			t.Errorf("a complete list has %v, want %v", idsOf(outage.Dark), dark)
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	if page := (*fernmoor.Gateway)(center).RetiredPage(0, 1); !page.Unfetched && len(page.Retired) == 0 {
		t.Error("it says that none is retired")
	}
	must(t, center.Close())
	restart()
	other := nodetest.Start(t, node.Config{ID: 0x98, Keys: []wire.Key{newKey}, Seeds: nodetest.Seeds(f.nodes[0]), Picture: f.configs[0].Picture})
	mustShow(t, []*node.Node{other}, append(dark, 0x99), retired)
}

func TestACenterThatWasOnABenchThroughARotationTakesItsRecordBack(t *testing.T) {
	t.Parallel()
	oldKey, newKey := keyOf(t, 1), keyOf(t, 2)
	benchKey := keyOf(t, 3)
	fleet, bench := startKeyedFleet(t, oldKey, 1, 5), startKeyedFleet(t, benchKey, 0x10, 4)
	dark, retired := fleet.loseTwo()
	fleet.stop(0)
	bench.settle()
	mustShow(t, []*node.Node{fleet.start(0, benchKey, nodetest.Seeds(bench.nodes[0])...)}, nil, nil)
	fleet.stop(0)
	for _, keys := range [][]wire.Key{{oldKey, newKey}, {newKey, oldKey}, {newKey}} {
		for _, n := range fleet.nodes[1:3] {
			must(t, n.SetKeys(keys))
		}
	}
	center := fleet.start(0, newKey, nodetest.Seeds(fleet.nodes[1])...)
	mustShow(t, fleet.nodes[:3], dark, retired)
	if got := (*fernmoor.Gateway)(center).Outage().Dark[0]; !got.Gateway.Address.IsValid() {
		t.Errorf("the center has forgotten what it saw of %+v", got)
	}
}

// The center counts itself cut off on the small bench, so its folder stays in doubt. On the large one it is set aside.
func TestAVisitToABenchLeavesNothingInTheRecord(t *testing.T) {
	t.Parallel()
	for name, benchSize := range map[string]int{"small": 3, "large": 9} {
		t.Run(name, func(t *testing.T) { // In turn, since they share their keys.
			// The ids of the fleet's dark and retired gateways run on the bench.
			fleet, bench := startKeyedFleet(t, keyOf(t, 1), 1, 11), startKeyedFleet(t, keyOf(t, 2), 10, benchSize)
			dark, retired := fleet.loseTwo()
			bench.settle()
			fleet.awaitFile(0, "fleet")
			fleet.stop(0)
			visitor := (*fernmoor.Gateway)(fleet.start(0, keyOf(t, 2), nodetest.Seeds(bench.nodes[0])...))
			nodetest.Eventually(t, "its history has the bench", func() bool { return len(runsIn(t, visitor)[12]) > 0 })
			if name == "large" {
				fleet.awaitFile(0, "former-*.lineage")
			}
			fleet.stop(0)
			center := (*fernmoor.Gateway)(fleet.start(0, keyOf(t, 1), nodetest.Seeds(fleet.nodes[1])...))
			mustShow(t, fleet.nodes[:2], dark, retired)
			if runs := runsIn(t, center); len(runs[dark[0]]) != 1 || len(runs[retired[0]]) != 1 || len(runs[12]) > 0 {
				t.Errorf("its history has the runs %v", runs)
			}
		})
	}
}

func (f *keyedFleet) awaitFile(i int, pattern string) {
	f.t.Helper()
	nodetest.Eventually(f.t, "the folder has "+pattern, func() bool {
		found, _ := filepath.Glob(filepath.Join(f.configs[i].DataDir, pattern))
		return len(found) > 0
	})
}

// runsIn returns the boot numbers that a history has of each gateway, as far as it can be read.
func runsIn(t *testing.T, g *fernmoor.Gateway) map[fernmoor.ID][]uint32 {
	runs := map[fernmoor.ID][]uint32{}
	for e, err := range g.History(t.Context(), fernmoor.HistoryRequest{}) {
		if id := e.Gateway.ID; err == nil && e.Gateway.Boot != 0 && !slices.Contains(runs[id], e.Gateway.Boot) {
			runs[id] = append(runs[id], e.Gateway.Boot)
		}
	}
	return runs
}

// The spare expects a larger fleet, and so stays in doubt.
func TestOneSpareInDoubtDoesNotHoldTheListOfACenterInItsFirstRun(t *testing.T) {
	t.Parallel()
	fleet, bench := startKeyedFleet(t, keyOf(t, 1), 1, 4), startKeyedFleet(t, keyOf(t, 2), 5, 2)
	fleet.settle()
	bench.settle()
	bench.stop(0, 1)
	bench.configs[0].ExpectGateways = 100
	spare := bench.start(0, keyOf(t, 1), nodetest.Seeds(fleet.nodes[0])...)
	nodetest.AwaitStable(t, append(fleet.nodes, spare))
	mustShow(t, slices.DeleteFunc(fleet.nodes, func(n *node.Node) bool { return len(n.Status().Neighbors) < 3 }), nil, nil)
}

func TestAGatewayThatGetsAnotherFleetsKeyAsItRunsBringsNothingAlong(t *testing.T) {
	t.Parallel()
	// The bench retires the id of the fleet's dark gateway.
	bench, fleet := startKeyedFleet(t, keyOf(t, 1), 1, 5), startKeyedFleet(t, keyOf(t, 2), 5, 6)
	dark, retired := bench.loseTwo()
	fleet.settle()
	fleet.stop(0)
	bench.stop(2)
	spare := bench.start(2, keyOf(t, 1), nodetest.Seeds(bench.nodes[0], fleet.nodes[1])...)
	nodetest.AwaitFound(t, bench.nodes[0], spare)
	must(t, spare.SetKeys([]wire.Key{keyOf(t, 2)}))
	bench.awaitFile(2, "former-*.lineage")
	mustShow(t, append(fleet.nodes[1:], spare), retired, nil)

	must(t, spare.SetKeys([]wire.Key{keyOf(t, 1)}))
	mustShow(t, []*node.Node{spare, bench.nodes[0]}, dark, retired)
}

func TestACenterInDoubtThatGetsItsOwnKeyBackAsItRunsForgetsTheBench(t *testing.T) {
	t.Parallel()
	fleet, bench := startKeyedFleet(t, keyOf(t, 1), 1, 11), startKeyedFleet(t, keyOf(t, 2), 10, 3)
	dark, retired := fleet.loseTwo()
	fleet.awaitFile(0, "fleet")
	fleet.stop(0)
	center := fleet.start(0, keyOf(t, 2), nodetest.Seeds(bench.nodes[0], fleet.nodes[1])...)
	nodetest.Eventually(t, "its history has the bench", func() bool { return len(runsIn(t, (*fernmoor.Gateway)(center))[12]) > 0 })
	must(t, center.SetKeys([]wire.Key{keyOf(t, 1)}))
	mustShow(t, fleet.nodes[:2], dark, retired)
}

func TestAFleetThatIsGivenANewKeyAsItRunsKeepsItsRecord(t *testing.T) {
	t.Parallel()
	f := startKeyedFleet(t, keyOf(t, 1), 1, 6)
	dark, retired := f.loseTwo()
	for _, n := range f.nodes[:4] {
		must(t, n.SetKeys([]wire.Key{keyOf(t, 2)}))
	}
	mustShow(t, f.nodes[:4], dark, retired)
}

func TestARestoreOverABenchsFolderBringsNoneOfItsRetirements(t *testing.T) {
	restoreOverABenchsFolder(t, 1, 6, func(string) bool { return false })
}

func TestABackupWithNoLineageGetsNoneOfABenchsRetirements(t *testing.T) {
	restoreOverABenchsFolder(t, 6, 11, func(path string) bool { return filepath.Base(path) == "lineage" })
}

func restoreOverABenchsFolder(t *testing.T, benchsFirst fernmoor.ID, fleetSize int, backupLacks func(path string) bool) {
	t.Parallel()
	// The bench retires the id of the fleet's dark gateway.
	bench, fleet := startKeyedFleet(t, keyOf(t, 1), benchsFirst, 5), startKeyedFleet(t, keyOf(t, 2), 1, fleetSize)
	bench.loseTwo()
	bench.stop(0, 1, 2)
	dark, retired := fleet.loseTwo()
	fleet.stop(0)
	backup, err := filepath.Glob(filepath.Join(fleet.configs[0].DataDir, "*"))
	must(t, err)
	fleet.configs[0].DataDir = bench.configs[0].DataDir
	for _, path := range slices.DeleteFunc(backup, backupLacks) {
		content, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(fleet.configs[0].DataDir, filepath.Base(path)), content, 0o600))
	}
	fleet.start(0, keyOf(t, 2), nodetest.Seeds(fleet.nodes[1])...)
	mustShow(t, fleet.nodes[:2], dark, retired)
}
