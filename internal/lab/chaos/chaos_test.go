package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/scenario"
)

func search(t *testing.T, count int, trial func(int) error) {
	t.Helper()
	Search(t.Context(), count, trial, func(index int, err error) {
		if err != nil {
			t.Errorf("trial %d: %v", index, err)
		}
	})
}

func TestRandomFaultsAreSurvived(t *testing.T) {
	for _, mode := range []Mode{Garbage, Clean} {
		t.Run(string(mode), func(t *testing.T) {
			search(t, 100, func(seed int) error { return Run(mode, uint64(seed), nil) })
		})
	}
}

func TestBlockedPairsAreSurvived(t *testing.T) {
	search(t, 50, func(seed int) error { return Run(Clean, uint64(seed), nil, Pairs) })
}

func TestVariedLinksAndBudgetsAreRepairedAndDenyNobody(t *testing.T) {
	search(t, 40, func(seed int) error {
		if err := Run(Clean, uint64(seed), nil, Links, Budgets); GravityOf(err) != Refusal {
			return err
		}
		return nil
	})
}

func TestTheGravestFindingComesFirst(t *testing.T) {
	refused, unrepaired := finding{errors.New("refused"), Refusal}, errors.New("unrepaired")
	denied := fmt.Errorf("P4: %w", finding{errors.New("denied"), FalseDenial})
	for want, err := range map[Gravity]error{
		Refusal: gravestFirst(nil, refused), Breakage: gravestFirst(refused, unrepaired), FalseDenial: gravestFirst(unrepaired, refused, denied),
	} {
		if got := GravityOf(err); got != want {
			t.Errorf("%q is a %v, want a %v", err, got, want)
		}
	}
}

// In this run, junk in a queue of gathered ranges once reached a client as a gateway's address.
func TestJunkAmongGatheredQueriesReachesNoClient(t *testing.T) {
	if err := Run(Garbage, 8574, nil); err != nil {
		t.Error(err)
	}
}

// In each of these runs a gateway restarts at t=0, and then stands at an end of the line.
func TestARestartAtTimeZeroForgetsTheRecordedTable(t *testing.T) {
	for _, seed := range []uint64{2002021, 2055781, 2057213} {
		if err := Run(Clean, seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestEveryTinyStartGraphIsRepaired(t *testing.T) {
	const bitAssignments = 3
	for size := 2; size <= 4; size++ {
		graphs := Graphs(size)
		search(t, bitAssignments*len(graphs), func(i int) error { return graphs[i%len(graphs)].Repair(uint64(i / len(graphs))) })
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
	if err := twoPairs.Repair(1); err == nil || !strings.Contains(err.Error(), "graph 0>1 2>3: not settled") {
		t.Errorf("got %v, want a report that it did not settle", err)
	}
}

func TestASeedReplaysTheSameStory(t *testing.T) {
	var first, second strings.Builder
	firstErr, secondErr := Run(Garbage, 7, &first), Run(Garbage, 7, &second)
	if first.String() != second.String() || (firstErr == nil) != (secondErr == nil) {
		t.Error("two runs of one seed differ")
	}
	if !strings.Contains(first.String(), "FAULT") {
		t.Errorf("the story has no fault:\n%s", &first)
	}
}

func TestVarietiesStayWithinThePromises(t *testing.T) {
	var longest time.Duration
	for seed := range uint64(500) {
		p := newPlan(Clean, Varieties(), seed)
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
		s := newPlan(Clean, []Variety{Pairs}, seed).scenario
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
