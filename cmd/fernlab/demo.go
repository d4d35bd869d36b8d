package main

import (
	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/run/demo"
)

const smallFleet = 100

func newUpCommand() *cobra.Command {
	var (
		gateways int
		seed     uint64
	)
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a local fleet, one process a gateway, until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Up(command.Context(), gateways, seed, command.OutOrStdout())
		},
	}
	registerFleet(command, &gateways, &seed, smallFleet)
	return command
}

func newDemoCommand() *cobra.Command {
	var (
		out      string
		gateways int
		seed     uint64
	)
	command := &cobra.Command{
		Use:   "demo --out OUT",
		Short: "Show lookups, a watch following a storm, and repair after that and after garbage",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := demo.Run(command.Context(), gateways, seed, out, command.OutOrStdout())
			return announce(command, result, err)
		},
	}
	registerOut(command, &out, "for the report and the record")
	registerFleet(command, &gateways, &seed, smallFleet)
	return command
}
