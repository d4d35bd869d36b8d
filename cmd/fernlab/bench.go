package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/measure/bench"
)

func newBenchCommand() *cobra.Command {
	var (
		out                  string
		gateways             int
		seed                 uint64
		withMixed, certified bool
	)
	command := &cobra.Command{
		Use:   "bench --out OUT",
		Short: "Time two storms on real processes, idle traffic and the cost of a lookup",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			figures, err := bench.Run(command.Context(), gateways, seed, certified, out, command.ErrOrStderr())
			verdictErr := announce(command, figures.Storm, err)
			if err != nil {
				return verdictErr
			}
			// The mixed storm comes last, so that the other figures are taken as earlier commits took them.
			var mixed bench.Mixed
			if withMixed {
				fmt.Fprintln(command.OutOrStdout())
				mixed, err = bench.RunMixed(command.Context(), gateways, seed, certified, out, command.ErrOrStderr())
				verdictErr = errors.Join(verdictErr, announce(command, mixed.Result, err))
			}
			fmt.Fprint(command.OutOrStdout(), "\n", mixed.Figures(), figures)
			return verdictErr
		},
	}
	registerOut(command, &out, "for the storms' reports and records")
	command.Flags().BoolVar(&withMixed, "mixed", true, "also play mixed-storm, which takes about three minutes")
	registerCertificates(command, &certified)
	registerFleet(command, &gateways, &seed, defaultGateways)
	return command
}
