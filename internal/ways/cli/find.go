package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
)

// findPage is how many matches are asked for at a time.
const findPage = 1024

func newFindCommand() *cobra.Command {
	var flags connection
	var within string
	command := askingCommand(&cobra.Command{
		Use:   "find TEXT",
		Short: "Find gateways by part of a name, a tag or an address",
		Long: "Search an agent's picture, in which the dark gateways are too. Case and accents do not count.\n" +
			"The exit code is 1 if there is none, and 3 if the picture is not complete, so that more may match.",
		Example:           "  fernmoor find \"st mary's road\"\n  fernmoor find 10.0.3. --within 0100000000000000/8",
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &flags, func(cmd *cobra.Command, agent *client.Client, args []string) error {
		if len(args) == 0 {
			return usageError(errors.New("give part of a name, a tag or an address"))
		}
		request := fernmoor.FindRequest{Text: strings.Join(args, " "), Limit: findPage}
		if cmd.Flags().Changed("within") {
			ids, err := fernmoor.ParsePrefix(within)
			if err != nil {
				return err
			}
			request.Range = &ids
		}
		matches, err := findAll(cmd.Context(), agent, request)
		if err != nil {
			return err
		}
		if flags.json {
			err = printJSON(cmd.OutOrStdout(), matches)
		} else {
			err = printMatches(cmd.OutOrStdout(), matches)
			fmt.Fprint(cmd.ErrOrStderr(), remarksOnMatches(matches))
		}
		return cmp.Or(err, outcomeOf(matches))
	})
	command.Flags().StringVar(&within, "within", "", "search only the ids with this `PREFIX`")
	command.Flags().Lookup("timeout").Usage = "how long to wait for the agent"
	return command
}

// findAll joins the pages.
func findAll(ctx context.Context, agent *client.Client, request fernmoor.FindRequest) (fernmoor.Matches, error) {
	all, err := agent.Find(ctx, request)
	for err == nil && all.Next != nil {
		// The range may be a token's, of which only the answer tells.
		request.Range = &fernmoor.Range{From: *all.Next, To: all.Searched[len(all.Searched)-1].To}
		var page fernmoor.Matches
		page, err = agent.Find(ctx, request)
		all.Gateways, all.Next = append(all.Gateways, page.Gateways...), page.Next
		all.Complete, all.Reason = all.Complete && page.Complete, cmp.Or(all.Reason, page.Reason)
		all.NeverSeen, all.Partitioned = all.NeverSeen+page.NeverSeen, all.Partitioned || page.Partitioned
	}
	return all, err
}

func outcomeOf(matches fernmoor.Matches) error {
	switch {
	case !matches.Complete:
		return reported(&fernmoor.RetryError{Reason: matches.Reason})
	case len(matches.Gateways) == 0:
		return reported(fernmoor.ErrNotFound)
	}
	return nil
}

func printMatches(w io.Writer, matches fernmoor.Matches) error {
	table := newTable(w)
	for _, m := range matches.Gateways {
		words := []string{printable(m.Name)}
		if len(m.Tags) > 0 {
			words = append(words, "["+printable(strings.Join(m.Tags, ", "))+"]")
		}
		if m.Twin.IsValid() {
			words = append(words, fmt.Sprintf("(another gateway uses its id, at %s)", m.Twin))
		}
		if m.State == directory.MemberDark {
			words = append(words, fmt.Sprintf("(%s %s)", printable(m.Reason), dateWords(m.Date)))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", m.ID, addressText(m.Address), printable(string(m.State)), strings.TrimSpace(strings.Join(words, "  ")))
	}
	return table.Flush()
}

func remarksOnMatches(matches fernmoor.Matches) string {
	var lines strings.Builder
	if len(matches.Gateways) == 0 && matches.Complete {
		fmt.Fprintln(&lines, "No gateway has that in its name, tags or address.")
	}
	if !matches.Complete {
		fmt.Fprintf(&lines, "The search is not complete: %s.\n", printable(matches.Reason))
	}
	if matches.NeverSeen > 0 {
		fmt.Fprintf(&lines, "Dark gateways that the agent has never seen, and so cannot find: %d.\n", matches.NeverSeen)
	}
	return lines.String()
}
