package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/run/generate"
)

const defaultGateways = 1000

func newGenerateCommand() *cobra.Command {
	var (
		out      string
		variant  generate.Variant
		gateways int
		seed     uint64
		names    []string
		help     strings.Builder
	)
	for _, kind := range generate.Kinds() {
		names = append(names, kind.Name)
		fmt.Fprintf(&help, "\n  %-22s %s", kind.Name, kind.Description)
	}
	command := &cobra.Command{
		Use:       "generate NAME --out DIR",
		Short:     "Write a scenario folder",
		Long:      "Write a scenario folder. The same name, size and seed give the same files. The names are:\n" + help.String(),
		Args:      cobra.ExactArgs(1),
		ValidArgs: names,
		RunE: func(command *cobra.Command, args []string) error {
			s, err := generate.New(args[0], gateways, seed)
			if err == nil {
				err = variant.Apply(s)
			}
			if err != nil {
				return badInput(err)
			}
			if err := s.Save(out); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s: %d gateways, %d faults, %v\n", out, len(s.Fleet), len(s.Faults), s.Length)
			return nil
		},
	}
	registerOut(command, &out, "to write")
	registerFleet(command, &gateways, &seed, defaultGateways)
	registerVariant(command, &variant)
	return command
}

func registerVariant(command *cobra.Command, variant *generate.Variant) {
	command.Flags().BoolVar(&variant.LastGasp, "last-gasp", false, "warn each gateway 100 ms before its power is cut")
	command.Flags().StringVar(&variant.Watchers, "watchers", "none", generate.WatchersHelp)
}

func registerFleet(command *cobra.Command, gateways *int, seed *uint64, defaultSize int) {
	command.Flags().IntVar(gateways, "gateways", defaultSize, "the fleet's size")
	command.Flags().Uint64Var(seed, "seed", 1, "decides the ids, the faults and the requests")
}
