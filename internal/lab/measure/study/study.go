// Package study plays many generated scenarios in the simulator and sums them up.
package study

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// gatewaysPerWorker gives a large trial more workers than its share of the cores, to fill the others' serial stretches.
const gatewaysPerWorker = 2000

// Trial is one generated scenario. Its seed also seeds the simulator.
type Trial struct {
	Scenario string
	Gateways int
	Seed     uint64
	Variant  generate.Variant
	// Attempt is for sim.Options.
	Attempt time.Duration
	// Progress, if set, gets a line now and then while a long trial runs.
	Progress io.Writer
	// Roofline adds one to a sweep's report.
	Roofline bool
}

func (t Trial) String() string {
	return fmt.Sprintf("%s at %d gateways, seed %d", t.Scenario, t.Gateways, t.Seed)
}

// Trials returns each scenario at each size, with seeds from firstSeed up.
func Trials(scenarios []string, sizes []int, firstSeed uint64, seeds int) (trials []Trial) {
	for _, name := range scenarios {
		for _, size := range sizes {
			for i := range seeds {
				trials = append(trials, Trial{Scenario: name, Gateways: size, Seed: firstSeed + uint64(i)})
			}
		}
	}
	return trials
}

// runAll plays the trials largest first, as many at once as there are cores and as fit in memoryBytes, but at
// least one. It returns their results in the order given, and shows each to done, one at a time, as it ends.
func runAll[R any](ctx context.Context, trials []Trial, memoryBytes int64,
	run func(context.Context, Trial, *scenario.Scenario, sim.Options) (R, error), done func(R),
) ([]R, error) {
	order, gateways := make([]int, len(trials)), 0
	for i, t := range trials {
		order[i], gateways = i, gateways+t.Gateways
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(trials[b].Gateways, trials[a].Gateways) })

	cores := runtime.GOMAXPROCS(0)
	freeMemory, results := semaphore.NewWeighted(memoryBytes), make([]R, len(trials))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(cores)
	var reporting sync.Mutex
	for _, i := range order {
		t := trials[i]
		workers := min(cores, max(1, cores*t.Gateways/gateways, t.Gateways/gatewaysPerWorker))
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			s, err := generate.New(t.Scenario, t.Gateways, t.Seed)
			if err == nil {
				err = t.Variant.Apply(s)
			}
			if err != nil {
				return fmt.Errorf("%v: %w", t, err)
			}
			needed := min(sim.MemoryBytes(s), memoryBytes)
			if err := freeMemory.Acquire(groupCtx, needed); err != nil {
				return err
			}
			defer freeMemory.Release(needed)
			options := sim.Options{Settings: sim.Settings{Seed: t.Seed, Workers: workers}, Attempt: t.Attempt}
			if t.Progress != nil {
				options.Progress = func(text string) {
					reporting.Lock()
					defer reporting.Unlock()
					fmt.Fprintf(t.Progress, "%v: %s\n", t, text)
				}
			}
			if results[i], err = run(groupCtx, t, s, options); err != nil {
				return fmt.Errorf("%v: %w", t, err)
			}
			reporting.Lock()
			defer reporting.Unlock()
			done(results[i])
			return nil
		})
	}
	return results, cmp.Or(group.Wait(), ctx.Err())
}

// bySeeds splits results, in the order of Trials, into runs that differ only in their seed.
func bySeeds[R any](results []R, trialOf func(R) Trial) (groups [][]R) {
	var last Trial
	for _, result := range results {
		t := trialOf(result)
		if t.Scenario != last.Scenario || t.Gateways != last.Gateways {
			groups = append(groups, nil)
		}
		groups[len(groups)-1], last = append(groups[len(groups)-1], result), t
	}
	return groups
}

// worst returns the highest value among results.
func worst[R any](results []R, value func(R) float64) (highest float64) {
	for _, result := range results {
		highest = max(highest, value(result))
	}
	return highest
}
