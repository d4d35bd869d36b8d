package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

func newLookupCommand() *cobra.Command {
	var flags connection
	var trace bool
	command := askingCommand(&cobra.Command{
		Use:               "lookup ID",
		Short:             "Find the gateway with an id",
		Example:           "  fernmoor lookup 0101000000000007\n  fernmoor lookup 0101:0000:0000:0007 --trace",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &flags, func(cmd *cobra.Command, agent *client.Client, args []string) error {
		id, err := fernmoor.ParseID(args[0])
		if err != nil {
			return err
		}
		lookup := agent.Lookup
		if trace {
			lookup = agent.Trace
		}
		found, err := lookup(cmd.Context(), id)
		switch {
		case flags.json:
			return cmp.Or(printFoundJSON(cmd.OutOrStdout(), found, err), err)
		case errors.Is(err, fernmoor.ErrNotFound):
			return fmt.Errorf("%s %w in this part of the network: it may be off, or only cut off", id, err)
		case err != nil:
			return err
		}
		return printFound(cmd.OutOrStdout(), found, trace)
	})
	command.Flags().BoolVar(&trace, "trace", false, "show the gateways that the lookup passed")
	return command
}

func printFoundJSON(w io.Writer, found fernmoor.Found, err error) error {
	body := struct {
		outcome
		*fernmoor.Found
	}{outcome: outcomeOf(err, "found")}
	if err == nil {
		body.Found = &found
	}
	return printJSON(w, body)
}

func printFound(w io.Writer, found fernmoor.Found, trace bool) error {
	table := newTable(w)
	fmt.Fprintf(table, "id\t%s\naddress\t%s\n", found.Gateway.ID, found.Gateway.Address)
	printProfile(table, found.Gateway.Profile)
	fmt.Fprintf(table, "hops\t%d\n", found.Hops)
	if trace && found.Hops == 0 {
		fmt.Fprintln(table, "path\tnone: it is the agent's own gateway")
	}
	for i, id := range found.Path {
		fmt.Fprintf(table, "hop %d\t%s\n", i+1, id)
	}
	return table.Flush()
}
