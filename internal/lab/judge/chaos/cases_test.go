package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// casesSeeds is how many times a case is played, since the moment that matters moves with every change to the gateways.
const casesSeeds = 16

func TestCases(t *testing.T) {
	cases := map[string]func(turn uint64) Findings{"second-watch-while-cut-off": secondWatchWhileCutOff}
	paths, _ := filepath.Glob("testdata/*.txt")
	for _, path := range paths {
		script := readScript(t, path)
		cases[strings.TrimSuffix(filepath.Base(path), ".txt")] = func(turn uint64) Findings { return script.WithSeed(script.Seed() + turn).Run(Log{}) }
	}
	for name, play := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for turn := range uint64(casesSeeds) {
				if found := play(turn); len(found) > 0 {
					t.Fatalf("with its seed plus %d:\n%v", turn, found)
				}
			}
		})
	}
}

func readScript(t *testing.T, path string) *Script {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	script, err := Parse(string(text))
	if err != nil {
		t.Fatalf("%s: %v", path, err)
	}
	return script
}

// A watcher loses its link and its feeder dies. Long after, a second watch there must begin with stale, and list nobody as up.
// A script cannot say that: its gateways have one watch each.
func secondWatchWhileCutOff(seed uint64) (found Findings) {
	world := sim.NewWorld(sim.Settings{Seed: seed})
	for i := range 12 {
		world.Add(skipplus.ID(100*(i+1)), sim.FieldLink)
	}
	nodes := slices.Clone(world.Nodes())
	if err := world.Converge(nodes); err != nil {
		return found.with(BrokenRepair, err)
	}
	watcher, feeder := nodes[2], nodes[8:]
	open := func() *[]watch.Event {
		var events []watch.Event
		watcher.Watch(sim.Watch{
			Ranges: []skipplus.Range{{From: feeder[0].ID(), To: skipplus.MaxID}},
			Told:   func(_ time.Duration, e watch.Event) { events = append(events, e) },
		})
		world.RunFor(5 * time.Second)
		return &events
	}
	if first := *open(); len(first) != len(feeder)+1 || first[len(feeder)].Kind != watch.Synced {
		return found.with(StaleWatch, fmt.Errorf("the first watch said %+v", first))
	}
	world.Partition([]*sim.Node{watcher})
	for _, n := range feeder {
		n.PowerCut()
	}
	world.RunFor(40 * time.Second)
	second := *open()
	if len(second) == 0 || second[0].Kind != watch.Stale || slices.ContainsFunc(second, func(e watch.Event) bool { return e.Kind == watch.Up }) {
		return found.with(WrongAnswer, fmt.Errorf("the second watch said %+v", second))
	}
	return nil
}
