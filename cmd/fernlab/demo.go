package main

import (
	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/run/demo"
)

const (
	smallFleet  = 100
	leavesUsage = "add so many leaves to one feeder, behind NAT and on a private APN, and two hosts"
)

func newUpCommand() *cobra.Command {
	var (
		gateways, leaves int
		seed             uint64
	)
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a local fleet, one process a gateway, until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Up(command.Context(), gateways, leaves, seed, command.OutOrStdout())
		},
	}
	registerFleet(command, &gateways, &seed, smallFleet)
	command.Flags().IntVar(&leaves, "leaves", 0, leavesUsage)
	return command
}

func newDemoCommand() *cobra.Command {
	var (
		out              string
		gateways, leaves int
		seed             uint64
	)
	command := &cobra.Command{
		Use:   "demo --out OUT",
		Short: "Show lookups, a watch following a storm, and repair after that and after garbage",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := demo.Run(command.Context(), gateways, leaves, seed, out, command.OutOrStdout())
			return announce(command, result, err)
		},
	}
	registerOut(command, &out, "for the report and the record")
	registerFleet(command, &gateways, &seed, smallFleet)
	command.Flags().IntVar(&leaves, "leaves", 0, leavesUsage)
	return command
}
