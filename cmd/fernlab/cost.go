package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/measure/cost"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
)

func newCostCommand() *cobra.Command {
	var (
		plan       cost.Plan
		floorsPath string
	)
	command := &cobra.Command{
		Use:     "cost [PROGRAM]...",
		Short:   "Measure an agent's CPU time when calm, in a storm and for each lookup, for any builds side by side",
		Example: "  fernlab cost old/fernmoor bin/fernmoor",
		RunE: func(command *cobra.Command, programs []string) (err error) {
			if plan.Programs, err = orOwnAgent(programs); err != nil {
				return err
			}
			plan.Progress = func(program, measurement string, w cost.Window) {
				fmt.Fprintf(command.ErrOrStderr(), "%s, %s: %.0f µs of CPU, %.1f wake-ups, %.1f datagrams and %.1f answers a second\n", program, measurement,
					w.MicrosPerSecond(), w.PerSecond(float64(w.Wakeups)), w.PerSecond(float64(w.Datagrams)), w.PerSecond(float64(w.Answered)))
			}
			return measureCost(command, plan, floorsPath)
		},
	}
	registerFleet(command, &plan.Gateways, &plan.Seed, 100)
	command.Flags().DurationVar(&plan.Window, "window", 30*time.Second, "how long each measurement under field load lasts")
	command.Flags().StringVar(&floorsPath, "floors", "", "set the figures beside the floors in this `file`, as 'make floors' does")
	command.Flags().BoolVar(&plan.Fleet, "fleet", true, "measure the mean agent under field load")
	command.Flags().BoolVar(&plan.Center, "center", false, "measure one agent that is kept busy with lookups through HTTP, batches and DNS")
	registerCertificates(command, &plan.Certificates)
	return command
}

// orOwnAgent returns the fernmoor program that goes with this one, if no other is named.
func orOwnAgent(programs []string) ([]string, error) {
	if len(programs) > 0 {
		return programs, nil
	}
	program, err := instance.FindAgent()
	return []string{program}, err
}

// brokenIfWrong gives a wrong answer the exit code of a broken promise.
func brokenIfWrong(command *cobra.Command, err error) error {
	if errors.Is(err, cost.ErrWrong) {
		fmt.Fprintln(command.ErrOrStderr(), err)
		return errBroken
	}
	return err
}

func measureCost(command *cobra.Command, plan cost.Plan, floorsPath string) error {
	report := cost.Print
	if floorsPath != "" {
		floors, err := cost.ReadFloors(floorsPath)
		if err != nil {
			return badInput(err)
		}
		report = floors.Print
	}
	figures, err := cost.Measure(command.Context(), plan)
	if err != nil {
		return err
	}
	return report(command.OutOrStdout(), figures)
}
