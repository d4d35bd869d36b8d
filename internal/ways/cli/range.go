package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
)

func newRangeCommand() *cobra.Command {
	// A long list has many pages, so each gets time for several tries.
	flags := connection{timeout: client.DefaultTimeout}
	return askingCommand(&cobra.Command{
		Use:   "range {PREFIX | FROM TO}",
		Short: "List the gateways of a feeder, or of any stretch of ids",
		Long: "List the gateways with a prefix, written ID/BITS, or from one id to another, both included.\n" +
			"The list is complete only if the exit code is 0.",
		Example:           "  fernmoor range 0101000000000000/16\n  fernmoor range 0101000000000001 01010000000000ff",
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &flags, func(cmd *cobra.Command, agent *client.Client, args []string) error {
		r, err := parseRangeArguments(args)
		if err != nil {
			return err
		}
		if flags.json {
			return printRangeJSON(cmd.Context(), cmd.OutOrStdout(), agent, r)
		}
		return printRange(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr(), agent, r)
	})
}

func parseRangeArguments(args []string) (fernmoor.Range, error) {
	if len(args) == 1 {
		return fernmoor.ParsePrefix(args[0])
	}
	return fernmoor.ParseRange(args[0], args[1])
}

func printRange(ctx context.Context, stdout, stderr io.Writer, pager fernmoor.Pager, r fernmoor.Range) error {
	lines, count := bufio.NewWriter(stdout), 0
	for page, err := range fernmoor.Pages(ctx, pager, r) {
		for _, peer := range page.Gateways {
			fmt.Fprintf(lines, "%s  %s\n", peer.ID, peer.Address)
		}
		count += len(page.Gateways)
		if err != nil && count > 0 {
			err = fmt.Errorf("%w\nThe list may lack gateways from %s on. Go on with: fernmoor range %[2]s %s", err, *page.Next, r.To)
		}
		if err := cmp.Or(lines.Flush(), err); err != nil {
			return err
		}
	}
	if count == 0 {
		fmt.Fprintf(stderr, "There is no gateway from %s to %s in this part of the network.\n", r.From, r.To)
	}
	return nil
}

func printRangeJSON(ctx context.Context, w io.Writer, pager fernmoor.Pager, r fernmoor.Range) (err error) {
	all := fernmoor.Page{Gateways: []fernmoor.Peer{}}
	for page, pageErr := range fernmoor.Pages(ctx, pager, r) {
		all.Gateways, all.Next, err = append(all.Gateways, page.Gateways...), page.Next, pageErr
	}
	return cmp.Or(printJSON(w, struct {
		outcome
		fernmoor.Page
	}{outcomeOf(err, "complete"), all}), err)
}
