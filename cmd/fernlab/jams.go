package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/lab/judge/jam"
)

// jamsFlags are the options of jams.
type jamsFlags struct {
	seed     uint64
	runs     int
	capacity float64
	each     bool
	course   bool
	dir      string
}

func newJamsCommand() *cobra.Command {
	var f jamsFlags
	command := &cobra.Command{
		Use:   "jams",
		Short: "Search small simulated fleets under heavy load for traffic that feeds on itself",
		Long: "Search small simulated fleets under heavy load for traffic that feeds on itself, on all cores.\n\n" +
			"Each seed draws a fleet of 30 to 150, a mix of lookups, ranges and watches, and a fault: a storm, an outage,\n" +
			"a cut, a flapping district or a surge. The load is 50 to 80% of what the calm fleet is measured to carry.\n" +
			"30 s after the fault, the fleet must be back at its earlier traffic, and answer everything.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch {
			case f.runs < 1:
				return badInput(errors.New("--runs must be at least 1"))
			case f.runs > 1 && (f.dir != "" || f.capacity != 0):
				return badInput(errors.New("--write and --capacity need --runs 1"))
			}
			return f.search(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&f.seed, "seed", 1, "the first seed")
	flags.IntVar(&f.runs, "runs", 50, "how many seeds to try")
	registerCapacity(command, &f.capacity)
	flags.BoolVar(&f.each, "each", false, "also show the seeds that pass")
	flags.BoolVar(&f.course, "course", false, "also show each second of the runs")
	flags.StringVar(&f.dir, "write", "", "save the run as a scenario in this `folder`")
	return command
}

func registerCapacity(command *cobra.Command, capacity *float64) {
	command.Flags().Float64Var(capacity, "capacity", 0, "take the fleet to carry so many requests a second, to replay another build's load (default: measured)")
}

// capacityOf measures a case's fleet, unless its capacity is given.
func capacityOf(ctx context.Context, c jam.Case, given float64) (float64, error) {
	switch {
	case given == 0:
		return jam.Capacity(ctx, c)
	case given >= 1 && given <= jam.MaxCapacity:
		return given, nil
	}
	return 0, badInput(fmt.Errorf("--capacity must be from 1 to %d, not %g", jam.MaxCapacity, given))
}

func (f *jamsFlags) search(ctx context.Context, out io.Writer) error {
	var (
		reporting sync.Mutex
		tally     jam.Tally
	)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < f.runs && ctx.Err() == nil; i++ {
		group.Go(func() error {
			o, err := f.run(ctx, jam.Draw(f.seed+uint64(i)))
			if err == nil {
				reporting.Lock()
				defer reporting.Unlock()
				tally.Add(o)
				f.show(out, o)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if fmt.Fprintln(out, &tally); tally.Failed > 0 {
		return errBroken
	}
	return nil
}

func (f *jamsFlags) run(ctx context.Context, c jam.Case) (o jam.Outcome, err error) {
	capacity, err := capacityOf(ctx, c, f.capacity)
	if err == nil && f.dir != "" {
		err = c.Scenario(capacity).Save(f.dir)
	}
	if err != nil {
		return o, err
	}
	return jam.Run(ctx, c, capacity)
}

func (f *jamsFlags) show(out io.Writer, o jam.Outcome) {
	if f.each || f.course || len(o.Failures) > 0 {
		fmt.Fprintln(out, o)
	}
	for i := 0; f.course && i < len(o.Course); i++ {
		s := o.Course[i]
		fmt.Fprintf(out, "    %3d s: sent %3.0f, %5d answers, p99 %6v, %4d gave up, %4d of them healthy\n",
			i, s.Sent, s.Answers, o.Course[i:i+1].P99().Round(10*time.Millisecond), s.GaveUp, s.HealthyGaveUp)
	}
}
