package main

import (
	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/judge/verdict"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func newHistoryCommand() *cobra.Command {
	var scenarioDir string
	command := &cobra.Command{
		Use:   "history OUT...",
		Short: "Print a run's joins and requests as JSON Lines, to judge with other tools",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, dirs []string) (err error) {
			var s *scenario.Scenario
			if scenarioDir != "" {
				if s, err = generate.Open(scenarioDir); err != nil {
					return badInput(err)
				}
			}
			return verdict.WriteHistory(command.OutOrStdout(), s, dirs...)
		},
	}
	command.Flags().StringVar(&scenarioDir, "scenario", "", "the scenario `folder`, needed for the packed records of 'fernlab play'")
	return command
}
