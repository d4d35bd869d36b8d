package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

func newLookupCommand() *cobra.Command {
	var flags connection
	var trace bool
	command := askingCommand(&cobra.Command{
		Use:               "lookup ID",
		Short:             "Find the gateway with an id",
		Example:           "  fernmoor lookup 0101000000000007\n  fernmoor lookup 0101:0000:0000:0007 --trace",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &flags, func(cmd *cobra.Command, agent *client.Client, args []string) error {
		typed := strings.Join(args, " ") // An id may be written in groups.
		id, err := fernmoor.ParseID(typed)
		if err != nil {
			return err
		}
		lookup := agent.Lookup
		if trace {
			lookup = agent.Trace
		}
		found, err := lookup(cmd.Context(), id)
		if flags.json {
			return cmp.Or(printJSON(cmd.OutOrStdout(), answer.Lookup(typed, found, err)), missOf(found.Caveats, err))
		} else if answer.Failure(err) != nil {
			if trace && answer.OutcomeOf(err, "").Status != "error" {
				printProgress(cmd.ErrOrStderr(), found.Path)
			}
			return explainMiss(typed, id, found.Caveats, err)
		}
		fmt.Fprint(cmd.ErrOrStderr(), remarks(found.Caveats, answer.Advice{}))
		return cmp.Or(printFound(cmd.OutOrStdout(), found, trace), err)
	})
	command.Flags().BoolVar(&trace, "trace", false, "show the gateways that the lookup passed")
	takeMaxAge(command)
	return command
}

func explainMiss(typed string, id fernmoor.ID, caveats fernmoor.Caveats, err error) error {
	if !errors.Is(err, fernmoor.ErrNotFound) {
		return withRemarks(err, remarks(caveats, answer.Advice{}))
	}
	err = fmt.Errorf("%s %w in this part of the network: it may be off, or only cut off", id, err)
	return missOf(caveats, withRemarks(err, remarks(caveats, answer.ForAbsent(typed))+nextStepFor(id, caveats)))
}

func nextStepFor(id fernmoor.ID, caveats fernmoor.Caveats) string {
	if len(caveats.Silent) == 0 {
		return ""
	}
	return fmt.Sprintf("For what the fleet knows of it: fernmoor why %s\n", id)
}

func printProgress(w io.Writer, path []fernmoor.ID) {
	if len(path) == 0 {
		fmt.Fprintln(w, "No other gateway said that the lookup had reached it.")
	}
	for i, id := range path {
		fmt.Fprintf(w, "hop %d  %s\n", i+1, id)
	}
}

func printFound(w io.Writer, found fernmoor.Found, trace bool) error {
	table := newTable(w)
	fmt.Fprintf(table, "id\t%s\naddress\t%s\n", found.Gateway.ID, addressText(found.Gateway.Address))
	printRole(table, found.Caveats)
	printProfile(table, found.Gateway.Profile)
	fmt.Fprintf(table, "hops\t%d\n", found.Hops)
	if trace && found.Hops == 0 {
		fmt.Fprintln(table, "path\tnone: it is the agent's own gateway")
	}
	for i, id := range found.Path {
		if len(found.Path) < found.Hops { // A token's prefix hides the others.
			fmt.Fprintf(table, "hop\t%s\n", id)
		} else {
			fmt.Fprintf(table, "hop %d\t%s\n", i+1, id)
		}
	}
	return table.Flush()
}
