package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/chaos"
	"fernmoor.example/fernmoor/internal/lab/sim"
)

const chaosProgressPause = 30 * time.Second

func newChaosCommand() *cobra.Command {
	var (
		runs int
		seed uint64
		mode string
		log  bool
		vary string
	)
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Search small simulated fleets for a broken promise",
		Long: "Search small simulated fleets for a broken promise, on all cores.\n\n" +
			"Each seed is one run of random faults and then quiet. Mode garbage has every fault and\n" +
			"scrambled state; mode clean has only joins, restarts, crashes and pauses, and demands more.\n" +
			"Gateways differ as --vary allows. With --vary pairs, a clean run has field links only, and blocked pairs.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			modes := map[string][]chaos.Mode{
				"both": {chaos.Garbage, chaos.Clean}, string(chaos.Garbage): {chaos.Garbage}, string(chaos.Clean): {chaos.Clean},
			}[mode]
			varieties, err := parseVarieties(vary)
			switch {
			case err != nil:
				return badInput(err)
			case modes == nil:
				return badInput(fmt.Errorf("--mode must be garbage, clean or both, not %q", mode))
			case runs < 1:
				return badInput(errors.New("--runs must be at least 1"))
			}
			// A seed has the same mode in any search, whatever the first seed was.
			modeOf := func(seed uint64) chaos.Mode { return modes[seed%uint64(len(modes))] }
			if log {
				return searchAll(command, 1, func(int) error { return chaos.Run(modeOf(seed), seed, command.OutOrStdout(), varieties...) }, nil)
			}
			return searchAll(command, runs,
				func(i int) error { return chaos.Run(modeOf(seed+uint64(i)), seed+uint64(i), nil, varieties...) },
				func(i int) string {
					return fmt.Sprintf("fernlab chaos --mode %s --vary %s --seed %d --log", modeOf(seed+uint64(i)), vary, seed+uint64(i))
				})
		},
	}
	flags := command.Flags()
	flags.IntVar(&runs, "runs", 1000, "how many seeds to try")
	flags.Uint64Var(&seed, "seed", 1, "the first seed")
	flags.StringVar(&mode, "mode", "both", "garbage, clean, or both in turn")
	flags.StringVar(&vary, "vary", "links,budgets,pairs,watchers", "what may differ from gateway to gateway: any of links, budgets, pairs and watchers, or none")
	flags.BoolVar(&log, "log", false, "replay one seed and print all that happens")
	command.MarkFlagsMutuallyExclusive("log", "runs")
	return command
}

func parseVarieties(list string) (varieties []chaos.Variety, err error) {
	if list == "none" {
		return nil, nil
	}
	for name := range strings.SplitSeq(list, ",") {
		if !slices.Contains(chaos.Varieties(), chaos.Variety(name)) {
			return nil, fmt.Errorf("--vary must be none, or any of %v with commas between, not %q", chaos.Varieties(), name)
		}
		varieties = append(varieties, chaos.Variety(name))
	}
	return varieties, nil
}

func newGraphsCommand() *cobra.Command {
	var (
		size, assignments int
		seed              uint64
	)
	command := &cobra.Command{
		Use:   "graphs",
		Short: "Repair every weakly connected start graph of a tiny fleet",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if size < 2 || size > chaos.MaxGraphSize {
				return badInput(fmt.Errorf("--gateways must be from 2 to %d, not %d", chaos.MaxGraphSize, size))
			}
			if assignments < 1 {
				return badInput(errors.New("--assignments must be at least 1"))
			}
			graphs := chaos.Graphs(size)
			seedOf := func(i int) uint64 { return seed + uint64(i/len(graphs)) }
			return searchAll(command, assignments*len(graphs),
				func(i int) error { return graphs[i%len(graphs)].Repair(seedOf(i)) },
				func(i int) string {
					return fmt.Sprintf("fernlab graphs --gateways %d --seed %d --assignments 1", size, seedOf(i))
				})
		},
	}
	flags := command.Flags()
	flags.IntVar(&size, "gateways", 4, "the fleet's size; 5 has a million graphs")
	flags.IntVar(&assignments, "assignments", 8, "how many assignments of ids and bits to try with each graph")
	flags.Uint64Var(&seed, "seed", 1, "the seed of the first assignment")
	return command
}

// searchAll prints each failure: its first line and how to replay it or, with no replay, all of it.
func searchAll(command *cobra.Command, count int, trial func(int) error, replay func(int) string) error {
	sim.PrepareHeap(0)
	out, lastProgress, made, failed := command.OutOrStdout(), time.Now(), 0, 0
	var byGravity [chaos.Gravities]int
	chaos.Search(command.Context(), count, trial, func(index int, err error) {
		if made++; err != nil {
			failed++
			gravity := chaos.GravityOf(err)
			byGravity[gravity]++
			if headline, _, _ := strings.Cut(err.Error(), "\n"); replay != nil {
				fmt.Fprintf(out, "FAILED: %v: %s\n    replay: %s\n", gravity, headline, replay(index))
			} else {
				fmt.Fprintln(out, "FAILED:", err)
			}
		}
		if time.Since(lastProgress) >= chaosProgressPause {
			lastProgress = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d runs, %d failed\n", made, count, failed)
		}
	})
	fmt.Fprintf(out, "%d runs, %d failed: %d with a wrong answer, %d with a false denial, %d with breakage, %d with refusals alone\n",
		made, failed, byGravity[chaos.WrongAnswer], byGravity[chaos.FalseDenial], byGravity[chaos.Breakage], byGravity[chaos.Refusal])
	if failed > 0 {
		return errBroken
	}
	return command.Context().Err()
}
