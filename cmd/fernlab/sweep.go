package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/measure/study"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

const (
	// freshSeeds keeps a drawn seed short enough to type.
	freshSeeds   = 1_000_000
	maxMemoryGiB = 1024
)

// trialFlags choose the sizes and seeds of a study.
type trialFlags struct {
	sizes     []int
	seeds     int
	seed      uint64
	memoryGiB int
}

func (f *trialFlags) register(command *cobra.Command, sizes []int, seeds int) {
	flags := command.Flags()
	flags.IntSliceVar(&f.sizes, "gateways", sizes, "fleet sizes, separated by commas")
	flags.IntVar(&f.seeds, "seeds", seeds, "how many seeds for each scenario and size")
	flags.Uint64Var(&f.seed, "seed", 0, "the first seed (default: a fresh one)")
	flags.IntVar(&f.memoryGiB, "memory", runtime.GOMAXPROCS(0), "about how many `GiB` the runs may take together, unless one alone needs more")
}

func (f *trialFlags) memoryBytes() int64 { return int64(f.memoryGiB) << 30 }

func (f *trialFlags) trials(command *cobra.Command, scenarios []string) ([]study.Trial, error) {
	if f.seeds < 1 {
		return nil, badInput(errors.New("--seeds must be at least 1"))
	}
	if f.memoryGiB < 1 || f.memoryGiB > maxMemoryGiB {
		return nil, badInput(fmt.Errorf("--memory must be from 1 to %d, not %d", maxMemoryGiB, f.memoryGiB))
	}
	for _, name := range scenarios {
		if _, err := generate.New(name, generate.MinGateways, 0); err != nil {
			return nil, badInput(err)
		}
	}
	for _, size := range f.sizes {
		if size < generate.MinGateways || size > generate.MaxGateways {
			return nil, badInput(fmt.Errorf("--gateways must be from %d to %d, not %d", generate.MinGateways, generate.MaxGateways, size))
		}
	}
	if !command.Flags().Changed("seed") {
		f.seed = rand.Uint64N(freshSeeds)
	}
	sim.PrepareHeap(f.memoryBytes())
	fmt.Fprintf(command.OutOrStdout(), "seeds %d to %d\n", f.seed, f.seed+uint64(f.seeds)-1)
	trials := study.Trials(scenarios, f.sizes, f.seed, f.seeds)
	for i := range trials {
		trials[i].Progress = command.ErrOrStderr()
	}
	return trials, nil
}

// sweepFlags are the options of sweep.
type sweepFlags struct {
	trialFlags
	variant  generate.Variant
	attempt  attemptFlag
	table    study.Table
	each     bool
	roofline bool
	dir      string
}

func newSweepCommand() *cobra.Command {
	var f sweepFlags
	command := &cobra.Command{
		Use:   "sweep [SCENARIO]...",
		Short: "Simulate and check generated scenarios, all by default, and show the worst figures",
		Long: "Simulate and check generated scenarios, all by default, and show a line for each.\n" +
			"Times are in seconds: the worst seed's storm, damaged, live and join p99, and its slowest repair.\n" +
			"Counts are summed over the seeds: requests given up, false and excused denials, and evictions of the living.",
		RunE: func(command *cobra.Command, scenarios []string) error {
			if len(scenarios) == 0 {
				for _, kind := range generate.Kinds() {
					scenarios = append(scenarios, kind.Name)
				}
			}
			trials, err := f.trials(command, scenarios)
			if err != nil {
				return err
			}
			for i := range trials {
				trials[i].Variant, trials[i].Attempt, trials[i].Roofline = f.variant, f.attempt.longest, f.roofline
			}
			return f.sweep(command, trials)
		},
	}
	f.register(command, []int{1000}, 1)
	f.attempt.register(command)
	registerVariant(command, &f.variant)
	registerRoofline(command, &f.roofline)
	command.Flags().BoolVar(&f.each, "each", false, "also show a line for each seed as it ends, with each phase's storm p99")
	command.Flags().BoolVar(&f.table.Wide, "wide", false, "show more figures")
	command.Flags().StringVar(&f.dir, "out", "", "keep each run's report in a folder under this one")
	return command
}

func (f *sweepFlags) sweep(command *cobra.Command, trials []study.Trial) error {
	var verdict, saveErr error
	out, log := command.OutOrStdout(), command.ErrOrStderr()
	outcomes, err := study.Sweep(command.Context(), trials, f.memoryBytes(), func(o study.Outcome) {
		if f.dir != "" && saveErr == nil {
			saveErr = o.Report.Save(filepath.Join(f.dir, fmt.Sprintf("%s-%d-%d", o.Scenario, o.Gateways, o.Seed)))
		}
		if f.each {
			fmt.Fprintln(out, f.table.Line(o))
		}
		if o.Report.Watches != nil {
			fmt.Fprintf(out, "%v: %s\n", o.Trial, strings.Join(o.Report.Watches.Lines(), "\n    "))
		}
		if o.Report.Roofline != nil {
			fmt.Fprintf(out, "\nRoofline of %v\n%v\n", o.Trial, o.Report.Roofline)
		}
		if o.Report.OK {
			fmt.Fprintln(log, "passed:", o.Trial)
			return
		}
		verdict = errBroken
		first := o.Report.Violations[0]
		fmt.Fprintf(log, "FAILED: %v: %s at %.0f ms: %s\n    replay: fernlab sweep %s --gateways %d --seed %d%s --out DIR\n",
			o.Trial, first.Promise, first.TimeMS, first.Detail, o.Scenario, o.Gateways, o.Seed, givenFlags(command, "watchers", "last-gasp", "attempt"))
	})
	if err != nil {
		return err
	}
	return errors.Join(f.table.Write(out, outcomes), saveErr, verdict)
}

// givenFlags spells those of the named flags that the user set.
func givenFlags(command *cobra.Command, names ...string) string {
	var text strings.Builder
	for _, name := range names {
		if flag := command.Flags().Lookup(name); flag.Changed {
			fmt.Fprintf(&text, " --%s=%s", name, flag.Value)
		}
	}
	return text.String()
}
