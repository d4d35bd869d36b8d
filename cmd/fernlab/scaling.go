package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/measure/study"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
)

func newScalingCommand() *cobra.Command {
	var (
		flags    trialFlags
		plotPath string
	)
	command := &cobra.Command{
		Use:   "scaling [START]...",
		Short: "Time repair against fleet size for each kind of start, beside the published rules",
		RunE: func(command *cobra.Command, names []string) error {
			starts, err := chooseStarts(names)
			if err != nil {
				return badInput(err)
			}
			trials, err := flags.trials(command, starts)
			if err != nil {
				return err
			}
			return scaling(command, trials, flags.memoryBytes(), plotPath)
		},
	}
	flags.register(command, []int{125, 250, 500, 1000, 2000, 4000, 8000, 16000, 32000, 60000}, 1)
	command.Flags().StringVar(&plotPath, "plot", "scaling.svg", "the `file` for the plot")
	return command
}

// chooseStarts returns the named start scenarios, or all of them.
func chooseStarts(names []string) ([]string, error) {
	var all []string
	for _, kind := range generate.Kinds() {
		if strings.HasPrefix(kind.Name, "start-") {
			all = append(all, kind.Name)
		}
	}
	for _, name := range names {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("there is no start %.40q: choose from %s", name, strings.Join(all, ", "))
		}
	}
	if len(names) == 0 {
		return all, nil
	}
	return names, nil
}

func scaling(command *cobra.Command, trials []study.Trial, memoryBytes int64, plotPath string) (verdict error) {
	// Opened first, so that a bad path costs no run; emptied last, so that a failed run costs no plot.
	plot, err := os.OpenFile(plotPath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return badInput(err)
	}
	defer func() { verdict = errors.Join(verdict, plot.Close()) }()
	repairs, err := study.Scaling(command.Context(), trials, memoryBytes, func(r study.Repair) {
		fmt.Fprintf(command.ErrOrStderr(), "%v: repaired in %.1f s\n", r.Trial, r.Seconds)
		if math.IsInf(r.Seconds, 0) {
			verdict = errBroken
		}
	})
	if err != nil {
		return err
	}
	return errors.Join(study.WriteScaling(command.OutOrStdout(), repairs), plot.Truncate(0), study.WritePlot(plot, repairs), verdict)
}
