package main

import (
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/judge/failover"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
)

func newFailoverCommand() *cobra.Command {
	var plan failover.Plan
	command := &cobra.Command{
		Use:   "failover --out OUT",
		Short: "Judge a client with two agents through a storm, a cut between them and restarts, on real processes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if plan.Program, err = instance.FindAgent(); err != nil {
				return err
			}
			right, err := failover.Run(command.Context(), plan, command.OutOrStdout())
			if err == nil && !right {
				return errBroken
			}
			return err
		},
	}
	command.Flags().DurationVar(&plan.Rest, "rest", 5*time.Second, "how long the client is observed after each step, once its list is true")
	command.Flags().BoolVar(&plan.Brief, "brief", false, "stop after the storm, the cut and a restart of each agent")
	registerOut(command, &plan.Out, "for the gateways' data and log")
	registerFleet(command, &plan.Gateways, &plan.Seed, 200)
	return command
}
