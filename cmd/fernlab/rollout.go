package main

import (
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/judge/rollout"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
)

func newRolloutCommand() *cobra.Command {
	var plan rollout.Plan
	command := &cobra.Command{
		Use:   "rollout [--previous PROGRAM] [--next PROGRAM] --out OUT",
		Short: "Rehearse upgrades and a rollback on real processes under load, and judge every answer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if plan.Current, err = instance.FindAgent(); err != nil {
				return err
			}
			tallies, err := rollout.Run(command.Context(), plan, command.ErrOrStderr())
			if len(tallies) > 0 && !rollout.Report(command.OutOrStdout(), tallies) && err == nil {
				return errBroken
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&plan.Previous, "previous", "", "the fernmoor `program` of the release before, to upgrade from and go back to")
	flags.StringVar(&plan.Next, "next", "", "a later fernmoor `program`, to roll out and back")
	flags.IntVar(&plan.Leaves, "leaves", 0, "how many of the gateways become leaves, and members again if the previous release has none")
	flags.IntVar(&plan.AtOnce, "at-once", 8, "how many gateways restart at the same time")
	flags.DurationVar(&plan.Rest, "rest", 10*time.Second, "how long the load goes on after each step")
	registerOut(command, &plan.Out, "for the gateways' settings, data and logs")
	registerFleet(command, &plan.Gateways, &plan.Seed, 200)
	return command
}
