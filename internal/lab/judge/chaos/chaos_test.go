package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func searchSeeds(t *testing.T, count int, trial func(int) Findings) {
	t.Helper()
	Search(t.Context(), count, trial, func(index int, found Findings) {
		if len(found) > 0 {
			t.Errorf("trial %d: %v", index, found)
		}
	})
}

func TestGeneratedRunsKeepThePromises(t *testing.T) {
	for name, c := range map[string]struct {
		mode      Mode
		varieties []Variety
		seeds     int
	}{
		"garbage":   {Garbage, nil, 100},
		"clean":     {Clean, nil, 100},
		"pairs":     {Clean, []Variety{Pairs}, 50},
		"links":     {Clean, []Variety{Links}, 40},
		"lifelines": {Clean, []Variety{Lifelines}, 16},
		"cpu":       {Clean, []Variety{CPU}, 20},
		"budgets":   {Clean, []Variety{Links, Budgets}, 40},
	} {
		t.Run(name, func(t *testing.T) {
			searchSeeds(t, c.seeds, func(seed int) Findings {
				script := Generate(c.mode, uint64(seed), c.varieties...)
				return slices.DeleteFunc(script.Run(Log{}), func(f Finding) bool { return refusedOffDefaults(script.playable(), f) })
			})
		})
	}
}

// These go on from the seeds of "links" above. About one in sixty has a refusal.
func TestMoreRunsOnSlowLinksKeepThePromises(t *testing.T) {
	const first, count = 40, 120
	var shown []error
	Search(t.Context(), count, func(i int) Findings { return Generate(Clean, uint64(first+i), Links).Run(Log{}) }, func(i int, found Findings) {
		var refused error
		for _, f := range found {
			if f.Kind == Refusal {
				refused = fmt.Errorf("seed %d: %v", first+i, f)
			} else {
				t.Errorf("seed %d: %v", first+i, f)
			}
		}
		if refused != nil {
			shown = append(shown, refused)
		}
	})
	knownbug.AtMost(t, "k19-refusals-near-a-slow-gateway", knownbug.Rate{Most: count / 10, Of: count}, shown)
}

// refusedOffDefaults reports whether a request was refused from or about a gateway whose budget or round is not the default. No promise covers that.
func refusedOffDefaults(s *scenario.Scenario, f Finding) bool {
	if f.Kind != Refusal || f.violation == nil {
		return false
	}
	for request, err := range s.Requests() {
		if err == nil && request.Row+1 == f.violation.Request {
			return slices.ContainsFunc(s.Fleet, func(g scenario.Gateway) bool {
				return s.BudgetOf(g) != s.Budget() && (g.ID == request.Origin || request.Range.Contains(g.ID))
			})
		}
	}
	return false
}

func TestTheGravestFindingComesFirst(t *testing.T) {
	found := Findings{}.with(Refusal, errors.New("first")).with(Breakage, nil).with(BrokenRepair, errors.New("unrepaired")).
		with(BrokenRepair, failf(ForbiddenDenial, "denied")).with(Refusal, errors.New("second"))
	if got, want := found.String(), "forbidden denial: denied\nbroken repair: unrepaired\nrefusal: first\nrefusal: second"; got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestResultsComeInOrder(t *testing.T) {
	var order []int
	Search(t.Context(), 500, func(int) Findings { return nil }, func(index int, _ Findings) { order = append(order, index) })
	if len(order) != 500 || !slices.IsSorted(order) {
		t.Errorf("got %v", order)
	}
}

func TestEveryTinyStartGraphIsRepaired(t *testing.T) {
	const bitAssignments = 3
	for size := 2; size <= 4; size++ {
		graphs := Graphs(size)
		searchSeeds(t, bitAssignments*len(graphs), func(i int) Findings { return graphs[i%len(graphs)].Repair(uint64(i / len(graphs))) })
	}
}

func TestGraphsAreAllTheWeaklyConnectedOnes(t *testing.T) {
	// The numbers of weakly connected labeled digraphs.
	for size, want := range map[int]int{1: 1, 2: 3, 3: 54, 4: 3834} {
		if got := len(Graphs(size)); got != want {
			t.Errorf("%d gateways have %d graphs, want %d", size, got, want)
		}
	}
}

func TestADisconnectedGraphIsReported(t *testing.T) {
	twoPairs := Graph{Size: 4, Edges: 1<<(0*4+1) | 1<<(2*4+3)}
	if found := twoPairs.Repair(1); !strings.Contains(found.String(), "graph 0>1 2>3: not settled") {
		t.Errorf("got %v, want a report that it did not settle", found)
	}
}

func TestVarietiesStayWithinThePromises(t *testing.T) {
	var longest time.Duration
	for seed := range uint64(500) {
		p := Generate(Clean, seed, Varieties()...)
		s := p.scenario
		var ways []time.Duration
		for _, g := range s.Fleet {
			ways = append(ways, s.Links[g.Link].Delay+s.Links[g.Link].Jitter)
		}
		slices.Sort(ways)
		roundTrip := 2 * (ways[len(ways)-1] + ways[len(ways)-2])
		if longest = max(longest, roundTrip); roundTrip > 3*time.Second || roundTrip > p.stretch.Of(time.Second) {
			t.Errorf("seed %d has a round trip of %v, and stretches bounds by %v", seed, roundTrip, p.stretch)
		}
		if last := len(s.Faults) - 1; last >= 0 && s.Faults[last].At > p.mendedAt {
			t.Errorf("seed %d has a fault after %v", seed, p.mendedAt)
		}
	}
	if longest < 2900*time.Millisecond {
		t.Errorf("the longest round trip is only %v", longest)
	}
}

func TestPairsAloneLeaveFieldLinksAndDefaults(t *testing.T) {
	blocking := 0
	for seed := range uint64(100) {
		s := Generate(Clean, seed, Pairs).scenario
		for _, g := range s.Fleet {
			if s.Links[g.Link] != scenario.FieldLink() || s.BudgetOf(g) != s.Budget() {
				t.Fatalf("seed %d has %+v", seed, g)
			}
		}
		if slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Op == scenario.OpBlock }) {
			blocking++
		}
	}
	if blocking < 60 {
		t.Errorf("only %d of 100 runs block a pair", blocking)
	}
}

func TestARunWithGarbageMayNotLoop(t *testing.T) {
	if !Generate(Garbage, 1).demands(report.Violation{Promise: "P6", Kind: report.Detour}) {
		t.Error("it may")
	}
}
