package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor/internal/lab/measure/cost"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func newCenterCommand() *cobra.Command {
	var (
		plan       cost.CenterPlan
		fieldLinks bool
	)
	command := &cobra.Command{
		Use:     "center [PROGRAM]...",
		Short:   "Load one control center through each way in, check every answer, and compare any builds",
		Example: "  fernlab center --cores 2 --loads field,storm --rates 20000,33000 --repeats 3 old/fernmoor bin/fernmoor",
		RunE: func(command *cobra.Command, programs []string) (err error) {
			if plan.Programs, err = orOwnAgent(programs); err != nil {
				return err
			}
			if fieldLinks {
				plan.Link = scenario.FieldLink()
			}
			fmt.Fprintln(command.OutOrStdout(), cost.CenterHeading)
			plan.Told = func(r cost.CenterResult) { fmt.Fprintln(command.OutOrStdout(), r) }
			return brokenIfWrong(command, cost.MeasureCenters(command.Context(), plan))
		},
	}
	registerFleet(command, &plan.Gateways, &plan.Seed, 2000)
	registerCertificates(command, &plan.Certificates)
	flags := command.Flags()
	flags.StringSliceVar(&plan.Loads, "loads", []string{"http", "field"}, "any of these `names`: "+strings.Join(cost.CenterLoads(), ", "))
	flags.IntSliceVar(&plan.Rates, "rates", []int{20_000}, "`requests` a second, for even, field, storm and restart")
	flags.DurationVar(&plan.Window, "window", 5*time.Second, "how long each load lasts")
	flags.IntVar(&plan.Cores, "cores", 1, "how many the center has; the fleet and the clients have the rest")
	flags.IntVar(&plan.Connections, "connections", 0, "how many the clients may open (default: by the load)")
	flags.IntVar(&plan.Repeats, "repeats", 1, "how many turns each program has")
	flags.BoolVar(&fieldLinks, "field-links", false, "give the other gateways field links, in place of bare loopback")
	return command
}
