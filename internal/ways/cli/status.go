package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

type statusFlags struct {
	connection
	neighbors bool
	by        string
}

func newStatusCommand() *cobra.Command {
	var f statusFlags
	command := askingCommand(&cobra.Command{
		Use:   "status [ID | PREFIX]",
		Short: "Show how the agent's gateway, or any other, is doing, and what to do about any trouble",
		Long: "Show how the agent's gateway, or any other, is doing, and what to do about any trouble.\n" +
			"With a prefix, count the versions, keys, issuers, settings and warnings of all its gateways, and name those that differ or do not answer.",
		Example:           "  fernmoor status\n  fernmoor status 0101000000000007\n  fernmoor status 0/0\n  fernmoor status 0/0 --by firmware",
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &f.connection, func(cmd *cobra.Command, agent *client.Client, args []string) error {
		if cmd.Flags().Changed("by") {
			return f.showTag(cmd, agent, strings.Join(args, " "))
		}
		if len(args) > 0 {
			return f.showFar(cmd, agent, strings.Join(args, " "))
		}
		status, err := agent.Status(cmd.Context())
		switch {
		case err != nil:
			return err
		case f.json:
			return printJSON(cmd.OutOrStdout(), status)
		}
		return printStatus(cmd.OutOrStdout(), status, f.neighbors)
	})
	command.Flags().BoolVar(&f.neighbors, "neighbors", false, "list the neighbors")
	command.Flags().StringVar(&f.by, "by", "", "with a prefix, count by the value of this `TAG`, such as firmware for firmware=2.1")
	command.MarkFlagsMutuallyExclusive("by", "neighbors")
	takeMaxAge(command)
	return command
}

func (f *statusFlags) showFar(cmd *cobra.Command, agent *client.Client, typed string) error {
	if f.neighbors {
		return usageError(errors.New("only the agent's own gateway lists its neighbors: leave out the id or --neighbors"))
	}
	if strings.Contains(typed, "/") {
		return f.showHealth(cmd, agent, typed)
	}
	id, err := fernmoor.ParseID(typed)
	if err != nil {
		return err
	}
	far, err := agent.StatusOf(cmd.Context(), id)
	if f.json {
		return cmp.Or(printJSON(cmd.OutOrStdout(), answer.Condition(typed, far, err)), missOf(far.Caveats, err))
	} else if answer.Failure(err) != nil {
		return explainMiss(typed, id, far.Caveats, err)
	}
	fmt.Fprint(cmd.ErrOrStderr(), remarks(far.Caveats, answer.Advice{}))
	table := newTable(cmd.OutOrStdout())
	printCondition(table, far)
	if len(far.Leaves) == 0 {
		fmt.Fprintf(table, "neighbors\t%d stable\n", far.Neighbors)
	}
	printKeptOut(table, far.KeptOut)
	printWarnings(table, far.Warnings)
	return cmp.Or(table.Flush(), err)
}

func printCondition(table io.Writer, c fernmoor.Condition) {
	fmt.Fprintf(table, "id\t%s\naddress\t%s\n", c.Gateway.ID, addressText(c.Gateway.Address))
	printRole(table, c.Caveats)
	printProfile(table, c.Gateway.Profile)
	fmt.Fprintf(table, "version\t%s\nstate\t%s\n", printable(c.Version), describeState(c))
	if c.Reach.Now > 0 {
		fmt.Fprintf(table, "reaches\tabout %d gateways, of the %d that it expects\n", c.Reach.Now, c.Reach.Before)
	}
	if len(c.Keys) > 0 { // A leaf with a certificate has none.
		fmt.Fprintf(table, "keys\t%s\n", strings.Join(c.Keys, ", "))
	}
	if c.Issuer != "" {
		fmt.Fprintf(table, "issuer\t%s\nserial\t%s\n", printable(c.Issuer), printable(c.Serial))
	}
	if c.Settings != "" {
		fmt.Fprintf(table, "settings\t%s\n", printable(c.Settings))
	}
}

func printReload(table io.Writer, r *fernmoor.Reload) {
	if !r.Time.IsZero() {
		fmt.Fprintf(table, "reloaded\t%s\n", r.Time.Local().Format(time.DateTime))
	}
	for _, line := range [...][2]string{
		{"cannot reload", r.Error},
		{"needs a reload", strings.Join(r.Waiting, ", ")},
		{"needs a restart", strings.Join(r.NeedsRestart, ", ")},
		{"overridden", strings.Join(r.Overridden, ", ")},
	} {
		if line[1] != "" {
			fmt.Fprintf(table, "%s\t%s\n", line[0], printable(line[1]))
		}
	}
}

func printStatus(w io.Writer, status fernmoor.Status, listNeighbors bool) error {
	table := newTable(w)
	printCondition(table, fernmoor.Condition{
		Gateway: fernmoor.Record{Peer: fernmoor.Peer{ID: status.ID, Address: status.Address}, Profile: status.Profile},
		Version: status.Version, Joined: status.Joined, Stable: status.Stable, Reach: status.Reach, Warnings: status.Warnings, Keys: status.Keys,
		Setup: status.Setup,
	})
	if status.Reload != nil {
		printReload(table, status.Reload)
	}
	fmt.Fprintf(table, "network\t%s\n", printable(status.Network))
	if status.Leaf != nil {
		printLeaf(table, status.Leaf)
	} else {
		fmt.Fprintf(table, "neighbors\t%d stable, %d temporary, %d lost\n", len(status.Neighbors), status.Temporary, status.Lost)
	}
	if status.Host != nil {
		printHost(table, status.Host)
	}
	fmt.Fprintf(table, "budget\t%d datagrams in %g ms; the busiest round sent %d\n",
		status.Budget.Datagrams, status.Budget.RoundMs, status.Budget.Peak)
	fmt.Fprintf(table, "sent\t%d datagrams, %d bytes\n", status.Sent.Datagrams, status.Sent.Bytes)
	fmt.Fprintf(table, "received\t%d datagrams, %d bytes\n", status.Received.Datagrams, status.Received.Bytes)
	if listNeighbors {
		fmt.Fprintln(table, "\nNEIGHBOR\tADDRESS\tLEVEL\tROUND TRIP")
		for _, n := range status.Neighbors {
			fmt.Fprintf(table, "%s\t%s\t%d\t%.1f ms\n", n.ID, n.Address, n.Level, n.RoundTripMs)
		}
	}
	printWarnings(table, status.Warnings)
	return table.Flush()
}

func printWarnings(w io.Writer, warnings []fernmoor.Warning) {
	for _, warning := range warnings {
		fmt.Fprintf(w, "\nWarning (%s): %s\nNext step: %s\n", printable(warning.Code), warning.Explanation, warning.NextStep)
	}
}

func describeState(status fernmoor.Condition) string {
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
