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

// idsShown in each list keeps a report readable in the middle of a rollout.
const idsShown, idsPerLine = 100, 5

func (f *statusFlags) showHealth(cmd *cobra.Command, agent *client.Client, typed string) error {
	r, err := fernmoor.ParsePrefix(typed)
	if err != nil {
		return err
	}
	const noteEvery = 10 // lines of progress, which come one a second
	lines := 0
	report, err := agent.Health(cmd.Context(), r, func(answered int) {
		if lines++; lines%noteEvery == 0 && !f.json {
			fmt.Fprintf(cmd.ErrOrStderr(), "%d have answered so far.\n", answered)
		}
	})
	if err != nil && report.Err() == nil {
		return err
	}
	ending := cmp.Or(err, gapsOf(fernmoor.Caveats{Partitioned: report.Partitioned}))
	if f.json {
		return errors.Join(printJSON(cmd.OutOrStdout(), answer.Health(report, err)), ending)
	}
	return cmp.Or(printHealth(cmd.OutOrStdout(), report), ending)
}

func printHealth(w io.Writer, report fernmoor.Health) error {
	kinds := []struct {
		name   string
		groups []fernmoor.Group
	}{{"version", report.Versions}, {"keys", report.Keys}, {"warning", report.Warnings}}
	table := newTable(w)
	fmt.Fprintf(table, "%d\tanswered\n%d\tdid not answer\n", report.Answered, len(report.Unanswered))
	if len(report.Silent) > 0 {
		fmt.Fprintf(table, "%d\thave gone silent\n", len(report.Silent))
	}
	for _, kind := range kinds {
		for _, group := range kind.groups {
			fmt.Fprintf(table, "%d\t%s %s\n", group.Count, kind.name, printable(group.Value))
		}
	}
	for _, kind := range kinds {
		for _, group := range kind.groups {
			title := "With " + kind.name + " " + printable(group.Value)
			if len(group.Peers) > 0 {
				title += ", about " + strings.Trim(fmt.Sprint(group.Peers), "[]")
			}
			printIDs(table, title, group.IDs)
		}
	}
	printIDs(table, "Did not answer", report.Unanswered)
	printIDs(table, "Gone silent", report.Silent)
	for _, ids := range report.Unlisted {
		fmt.Fprintf(table, "\nNot complete: %s to %s could not be listed. Ask again.\n", ids.From, ids.To)
	}
	if report.Partitioned {
		fmt.Fprintf(table, "\n%s\n", cutOffText)
	}
	return table.Flush()
}

func printIDs(w io.Writer, title string, ids []fernmoor.ID) {
	if len(ids) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s:", title)
	for i, id := range ids[:min(len(ids), idsShown)] {
		if i%idsPerLine == 0 {
			fmt.Fprintln(w)
		}
		fmt.Fprintf(w, "  %s", id)
	}
	if more := len(ids) - idsShown; more > 0 {
		fmt.Fprintf(w, "\n  and %d more, which --json lists", more)
	}
	fmt.Fprintln(w)
}
