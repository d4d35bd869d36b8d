package main

import (
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/cost"
	"fernmoor.example/fernmoor/internal/lab/instance"
)

func newCostCommand() *cobra.Command {
	var (
		gateways int
		seed     uint64
		window   time.Duration
	)
	command := &cobra.Command{
		Use:     "cost [PROGRAM]...",
		Short:   "Measure an agent's CPU time when calm and for each HTTP lookup, for any builds side by side",
		Example: "  fernlab cost old/fernmoor bin/fernmoor",
		RunE: func(command *cobra.Command, programs []string) error {
			if len(programs) == 0 {
				program, err := instance.FindAgent()
				if err != nil {
					return err
				}
				programs = []string{program}
			}
			figures, err := cost.Measure(command.Context(), programs, gateways, seed, window)
			if err != nil {
				return err
			}
			return cost.Print(command.OutOrStdout(), figures)
		},
	}
	registerFleet(command, &gateways, &seed, 100)
	command.Flags().DurationVar(&window, "window", 30*time.Second, "how long each calm measurement lasts")
	return command
}
