package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/cost"
	"fernmoor.example/fernmoor/internal/lab/instance"
)

func newCostCommand() *cobra.Command {
	var plan cost.Plan
	command := &cobra.Command{
		Use:     "cost [PROGRAM]...",
		Short:   "Measure an agent's CPU time when calm, in a storm and for each lookup, for any builds side by side",
		Example: "  fernlab cost old/fernmoor bin/fernmoor",
		RunE: func(command *cobra.Command, programs []string) error {
			if plan.Programs = programs; len(programs) == 0 {
				program, err := instance.FindAgent()
				if err != nil {
					return err
				}
				plan.Programs = []string{program}
			}
			plan.Progress = func(program, measurement string, w cost.Window) {
				fmt.Fprintf(command.ErrOrStderr(), "%s, %s: %.0f µs of CPU, %.1f wake-ups, %.1f datagrams and %.1f answers a second\n", program, measurement,
					w.MicrosPerSecond(), w.PerSecond(float64(w.Wakeups)), w.PerSecond(float64(w.Datagrams)), w.PerSecond(float64(w.Answered)))
			}
			figures, err := cost.Measure(command.Context(), plan)
			if err != nil {
				return err
			}
			return cost.Print(command.OutOrStdout(), figures)
		},
	}
	registerFleet(command, &plan.Gateways, &plan.Seed, 100)
	command.Flags().DurationVar(&plan.Window, "window", 30*time.Second, "how long each measurement under field load lasts")
	command.Flags().BoolVar(&plan.Center, "center", false, "also measure one agent that is kept busy with lookups through HTTP, batches and DNS")
	return command
}
