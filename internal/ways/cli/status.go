package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

func newStatusCommand() *cobra.Command {
	var flags connection
	var listNeighbors bool
	command := askingCommand(&cobra.Command{
		Use:               "status",
		Short:             "Show how the agent's gateway is doing, and what to do about any trouble",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &flags, func(cmd *cobra.Command, agent *client.Client, _ []string) error {
		status, err := agent.Status(cmd.Context())
		switch {
		case err != nil:
			return err
		case flags.json:
			return printJSON(cmd.OutOrStdout(), status)
		}
		return printStatus(cmd.OutOrStdout(), status, listNeighbors)
	})
	command.Flags().BoolVar(&listNeighbors, "neighbors", false, "list the neighbors")
	return command
}

func printStatus(w io.Writer, status fernmoor.Status, listNeighbors bool) error {
	table := newTable(w)
	fmt.Fprintf(table, "id\t%s\naddress\t%s\nnetwork\t%s\nversion\t%s\n", status.ID, status.Address, printable(status.Network), printable(status.Version))
	printProfile(table, status.Profile)
	fmt.Fprintf(table, "state\t%s\n", describeState(status))
	fmt.Fprintf(table, "neighbors\t%d stable, %d temporary, %d lost\n", len(status.Neighbors), status.Temporary, status.Lost)
	fmt.Fprintf(table, "budget\t%d datagrams in %g ms; the busiest round sent %d\n",
		status.Budget.Datagrams, status.Budget.RoundMs, status.Budget.Peak)
	fmt.Fprintf(table, "keys\t%s\n", strings.Join(status.Keys, ", "))
	fmt.Fprintf(table, "sent\t%d datagrams, %d bytes\n", status.Sent.Datagrams, status.Sent.Bytes)
	fmt.Fprintf(table, "received\t%d datagrams, %d bytes\n", status.Received.Datagrams, status.Received.Bytes)
	if listNeighbors {
		fmt.Fprintln(table, "\nNEIGHBOR\tADDRESS\tLEVEL\tROUND TRIP")
		for _, n := range status.Neighbors {
			fmt.Fprintf(table, "%s\t%s\t%d\t%.1f ms\n", n.ID, n.Address, n.Level, n.RoundTripMs)
		}
	}
	for _, warning := range status.Warnings {
		fmt.Fprintf(table, "\nWarning (%s): %s\nNext step: %s\n", warning.Code, warning.Explanation, warning.NextStep)
	}
	return table.Flush()
}

func describeState(status fernmoor.Status) string {
	switch {
	case !status.Joined && len(status.Warnings) > 0:
		return "not joined: others cannot find this gateway, see below"
	case !status.Joined:
		return "joining: this takes a few seconds, so ask again"
	case len(status.Warnings) > 0:
		return "joined, with warnings below"
	case !status.Stable:
		return "joined, and repairing: its neighbors are changing, which needs no action"
	}
	return "healthy: joined and stable"
}
