package main

import (
	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/measure/cost"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func newWaitsCommand() *cobra.Command {
	var (
		plan cost.WaitPlan
		bare bool
	)
	command := &cobra.Command{
		Use:   "waits",
		Short: "Time lookups, ranges, batches, watches and crashes through Go, HTTP, DNS and the commands, on real processes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if plan.Program, err = instance.FindAgent(); err != nil {
				return err
			}
			if !bare {
				plan.Link = scenario.FieldLink()
			}
			return brokenIfWrong(command, cost.Waits(command.Context(), plan, command.OutOrStdout()))
		},
	}
	registerFleet(command, &plan.Gateways, &plan.Seed, defaultGateways)
	command.Flags().IntVar(&plan.Samples, "samples", 200, "how many lookups each way makes; larger requests are made less often")
	command.Flags().BoolVar(&bare, "bare", false, "use bare loopback in place of field links")
	return command
}
