package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

// idsShown in each list keeps a report readable in the middle of a rollout.
const idsShown, idsPerLine = 100, 5

// noteProgress returns what tells a person how far a long survey has come.
func (c *connection) noteProgress(cmd *cobra.Command) func(answered int) {
	const noteEvery = 10 * time.Second
	notedAt := time.Now()
	return func(answered int) {
		if time.Since(notedAt) >= noteEvery && !c.json {
			notedAt = time.Now()
			fmt.Fprintf(cmd.ErrOrStderr(), "%d have answered so far.\n", answered)
		}
	}
}

func (f *statusFlags) showHealth(cmd *cobra.Command, agent *client.Client, typed string) error {
	r, err := fernmoor.ParsePrefix(typed)
	if err != nil {
		return err
	}
	report, err := agent.Health(cmd.Context(), r, f.noteProgress(cmd))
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
	}{{"version", report.Versions}, {"keys", report.Keys}, {"issuer", report.Issuers}, {"settings", report.Settings}, {"warning", report.Warnings}}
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
	printSetups(table, report.Gateways)
	printUnlisted(table, report.Unlisted, report.Partitioned)
	return table.Flush()
}

// printSetups leaves a fleet with no certificates to the counts.
func printSetups(table io.Writer, gateways []fernmoor.GatewaySetup) {
	if !slices.ContainsFunc(gateways, func(g fernmoor.GatewaySetup) bool { return g.Issuer != "" }) {
		return
	}
	fmt.Fprintln(table, "\nGATEWAY\tISSUER\tSERIAL\tSETTINGS")
	for _, g := range gateways[:min(len(gateways), idsShown)] {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", g.ID, printable(cmp.Or(g.Issuer, "-")), printable(cmp.Or(g.Serial, "-")), printable(cmp.Or(g.Settings, "-")))
	}
	if more := len(gateways) - idsShown; more > 0 {
		fmt.Fprintf(table, "and %d more, which --json lists\n", more)
	}
}

func printUnlisted(w io.Writer, unlisted []fernmoor.Stretch, partitioned bool) {
	for _, ids := range unlisted {
		fmt.Fprintf(w, "\nNot complete: %s to %s could not be listed. Ask again.\n", ids.From, ids.To)
	}
	if partitioned {
		fmt.Fprintf(w, "\n%s\n", cutOffText)
	}
}

func (f *statusFlags) showTag(cmd *cobra.Command, agent *client.Client, typed string) error {
	if !strings.Contains(typed, "/") {
		return usageError(errors.New("--by counts the gateways of a prefix: give one, such as 0/0 for the whole fleet"))
	}
	r, err := fernmoor.ParsePrefix(typed)
	if err != nil {
		return err
	}
	ctx := cmd.Context()
	if !cmd.Flags().Changed("max-age") {
		ctx = directory.WithMaxAge(ctx, directory.LongestMaxAge)
	}
	counts, err := directory.CountByTag(ctx, agent, r, f.by, f.noteProgress(cmd))
	if errors.Is(err, fernmoor.ErrInvalid) { // An agent that knows no leaves takes no age.
		counts, err = directory.CountByTag(cmd.Context(), agent, r, f.by, f.noteProgress(cmd))
	}
	if err != nil && !errors.As(err, new(*fernmoor.RetryError)) {
		return err
	}
	ending := cmp.Or(err, gapsOf(fernmoor.Caveats{Partitioned: counts.Partitioned}))
	if f.json {
		return errors.Join(printJSON(cmd.OutOrStdout(), answer.Tags(counts, err)), ending)
	}
	return cmp.Or(printTagCounts(cmd.OutOrStdout(), counts), ending)
}

func printTagCounts(w io.Writer, counts fernmoor.TagCounts) error {
	tagOf := func(group fernmoor.Group) string {
		return printable(strings.TrimSuffix(counts.Tag+"="+group.Value, "="))
	}
	table := newTable(w)
	fmt.Fprintf(table, "%d\tanswered\n", counts.Answered)
	for _, group := range counts.Values {
		fmt.Fprintf(table, "%d\t%s\n", group.Count, tagOf(group))
	}
	fmt.Fprintf(table, "%d\twithout %s\n", len(counts.Without), printable(counts.Tag))
	for _, group := range counts.Values {
		printIDs(table, "With "+tagOf(group), group.IDs)
	}
	printIDs(table, "Without "+printable(counts.Tag), counts.Without)
	printUnlisted(table, counts.Unlisted, counts.Partitioned)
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
