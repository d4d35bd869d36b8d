package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

type recordPage = fernmoor.PageOf[fernmoor.Record]

type rangeFlags struct {
	connection
	profiles, streamed bool
	tags               []string
}

func newRangeCommand() *cobra.Command {
	var f rangeFlags
	command := askingCommand(&cobra.Command{
		Use:   "range {PREFIX | FROM TO}",
		Short: "List the gateways of a feeder, or of any stretch of ids",
		Long: "List the gateways with a prefix, written ID/BITS, or from one id to another, both included.\n" +
			"The list is complete only if the exit code is 0.",
		Example: "  fernmoor range 0101000000000000/16\n  fernmoor range 0101000000000001 01010000000000ff\n" +
			"  fernmoor range 0101000000000000/16 --tag recloser",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &f.connection, f.run)
	command.Flags().BoolVar(&f.profiles, "profile", false, "show each gateway's name, ports and tags")
	command.Flags().BoolVar(&f.streamed, "stream", false, "print each gateway as it answers, then those that are waited for or down, and last the verdict")
	command.Flags().StringArrayVar(&f.tags, "tag", nil, "list only the gateways with this `TAG`, with their profiles (repeatable: all must match)")
	takeMaxAge(command)
	return command
}

func (f *rangeFlags) run(cmd *cobra.Command, agent *client.Client, args []string) error {
	typed, r, err := answer.ParseRange(args)
	if err = cmp.Or(err, checkTags(f.tags)); err != nil {
		return err
	}
	if f.streamed {
		return f.stream(cmd, agent, typed, r)
	}
	pages := resumable(r.From, f.pages(cmd.Context(), agent, r))
	if !f.json {
		return f.print(cmd, pages, typed, r)
	}
	var all recordPage
	for page, pageErr := range pages {
		all.Gateways, all.Next, err = append(all.Gateways, page.Gateways...), page.Next, pageErr
		addCaveats(&all.Caveats, page.Caveats)
	}
	return cmp.Or(printJSON(cmd.OutOrStdout(), answer.Page(typed, all, err)), err, gapsOf(all.Caveats))
}

func (f *rangeFlags) pages(ctx context.Context, agent *client.Client, r fernmoor.Range) iter.Seq2[recordPage, error] {
	if f.profiles || len(f.tags) > 0 {
		return directory.FollowAhead(ctx, r, func(ctx context.Context, rest fernmoor.Range) (recordPage, error) {
			return agent.Records(ctx, rest, 0, f.tags...)
		})
	}
	return func(yield func(recordPage, error) bool) {
		for page, err := range fernmoor.Pages(ctx, agent, r) {
			records := recordPage{Next: page.Next, Caveats: page.Caveats}
			for _, peer := range page.Gateways {
				records.Gateways = append(records.Gateways, fernmoor.Record{Peer: peer})
			}
			if !yield(records, err) {
				return
			}
		}
	}
}

func checkTags(tags []string) error {
	if slices.Contains(tags, "") {
		return usageError(errors.New("--tag is empty: leave it out to list every gateway"))
	}
	return nil
}

// resumable has the Next of a page that fails go back to the first page that was cut off, since that may lack gateways too.
func resumable(from fernmoor.ID, pages iter.Seq2[recordPage, error]) iter.Seq2[recordPage, error] {
	return func(yield func(recordPage, error) bool) {
		whole := true
		for page, err := range pages {
			if whole = whole && !page.Partitioned; err != nil {
				page.Next = &from
			} else if whole && page.Next != nil {
				from = *page.Next
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

func addCaveats(all *fernmoor.Caveats, more fernmoor.Caveats) {
	all.Silent = append(all.Silent, more.Silent...)
	all.Unconfirmed = append(all.Unconfirmed, more.Unconfirmed...)
	all.Conflict = append(all.Conflict, more.Conflict...)
	all.Partitioned = all.Partitioned || more.Partitioned
	all.AddressMarks = directory.JoinMarks(all.AddressMarks, more.AddressMarks)
}

func (f *rangeFlags) print(cmd *cobra.Command, pages iter.Seq2[recordPage, error], typed []string, r fernmoor.Range) error {
	lines, count := bufio.NewWriter(cmd.OutOrStdout()), 0
	var caveats fernmoor.Caveats
	for page, err := range pages {
		for _, record := range page.Gateways {
			fmt.Fprintln(lines, recordLine(record))
		}
		count += len(page.Gateways)
		addCaveats(&caveats, page.Caveats)
		if err != nil && count > 0 {
			err = f.resumeAt(*page.Next, r, err)
		}
		if err := cmp.Or(lines.Flush(), err); err != nil {
			return withRemarks(err, remarks(caveats, answer.Advice{}))
		}
	}
	var advice answer.Advice
	if count == 0 {
		tagged, link := "", "with"
		for _, tag := range f.tags {
			tagged, link = fmt.Sprintf("%s %s tag %q", tagged, link, tag), "and"
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "There is no gateway%s from %s to %s in this part of the network.\n", tagged, r.From, r.To)
		advice = answer.ForAbsent(typed...)
	}
	fmt.Fprint(cmd.ErrOrStderr(), remarks(caveats, advice))
	return gapsOf(caveats)
}

func (f *rangeFlags) resumeAt(next fernmoor.ID, r fernmoor.Range, err error) error {
	return fmt.Errorf("%w\nThe list may lack gateways from %s on. Go on with: fernmoor range %[2]s %s%s", err, next, r.To, f.filter())
}

// filter returns the flags that ask the same of another range.
func (f *rangeFlags) filter() (flags string) {
	for _, tag := range f.tags {
		flags += " --tag '" + strings.ReplaceAll(tag, "'", `'\''`) + "'"
	}
	if flags == "" && f.profiles {
		return " --profile"
	}
	return flags
}

func recordLine(record fernmoor.Record) string {
	parts := []string{record.ID.String(), "-"}
	if record.Address.IsValid() {
		parts[1] = record.Address.String()
	}
	if record.Name != "" {
		parts = append(parts, printable(record.Name))
	}
	for _, service := range slices.Sorted(maps.Keys(record.Ports)) {
		parts = append(parts, fmt.Sprintf("%s=%d", printable(service), record.Ports[service]))
	}
	for _, tag := range record.Tags {
		parts = append(parts, "#"+printable(tag))
	}
	return strings.Join(parts, "  ")
}
