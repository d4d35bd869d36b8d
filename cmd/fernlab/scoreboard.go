package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/measure/scoreboard"
)

func newScoreboardCommand() *cobra.Command {
	var (
		plan       scoreboard.Plan
		base, next string
	)
	command := &cobra.Command{
		Use:   "scoreboard [ROW]...",
		Short: "Simulate the same storms and searches for denials on two builds",
		Long: "Simulate the same storms and searches for denials on two builds, and show each figure as BASE>NEW, or once if they agree.\n" +
			"Storms show the mean over the seeds: counts of requests, 99th percentiles and repair in seconds, and megabytes sent.\n" +
			"Searches show how many runs had each kind of finding, and their seeds for fernlab chaos.\n\n" +
			"The rows are " + strings.Join(scoreboard.Names(), ", ") + ".",
		RunE: func(command *cobra.Command, rows []string) (err error) {
			if plan.Seeds < 1 {
				return badInput(errors.New("--seeds must be at least 1"))
			}
			if plan.Runs < 1 || plan.Runs > scoreboard.MaxRuns {
				return badInput(fmt.Errorf("--runs must be from 1 to %d, not %d", scoreboard.MaxRuns, plan.Runs))
			}
			if !command.Flags().Changed("seed") {
				plan.FirstSeed = rand.Uint64N(freshSeeds)
			}
			if next == "" {
				if next, err = os.Executable(); err != nil {
					return err
				}
			}
			if base != "" {
				plan.Programs = []string{base}
			}
			plan.Programs, plan.Only, plan.Progress = append(plan.Programs, next), rows, command.ErrOrStderr()
			out := command.OutOrStdout()
			fmt.Fprintf(out, "%d gateways, seeds %d to %d\n", plan.Gateways, plan.FirstSeed, plan.FirstSeed+uint64(plan.Seeds)-1)
			played, err := plan.Play(command.Context())
			if err != nil {
				return err
			}
			return scoreboard.Write(out, played)
		},
	}
	flags := command.Flags()
	flags.StringVar(&base, "base", "", "the fernlab `program` to compare with")
	flags.StringVar(&next, "new", "", "the fernlab `program` to score (default: this one)")
	flags.IntVar(&plan.Gateways, "gateways", 1000, "the size of the storms' fleets")
	flags.IntVar(&plan.Runs, "runs", 100, "wide runs for each seed; the other searches keep in proportion")
	flags.IntVar(&plan.Seeds, "seeds", 1, "how many seeds")
	flags.Uint64Var(&plan.FirstSeed, "seed", 0, "the first seed (default: a fresh one)")
	flags.StringVar(&plan.Cases, "cases", "internal/lab/judge/chaos/testdata", "the `folder` of saved scripts")
	flags.StringVar(&plan.Keep, "keep", "out/scores", "the `folder` that keeps results, so that no build plays anything twice")
	return command
}
