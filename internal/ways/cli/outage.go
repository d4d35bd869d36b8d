package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

type outageFlags struct {
	connection
	retire, unretire, retired, yes bool
	history, csv                   bool
	since                          string
}

func newOutageCommand() *cobra.Command {
	var f outageFlags
	command := askingCommand(&cobra.Command{
		Use:   "outage {ID | PREFIX | FROM TO}",
		Short: "List the gateways that are dark, and since when",
		Long: "List the dark gateways of a range, and have the agent go on watching it.\n" +
			"The list is complete only if the exit code is 0. A whole fleet's takes some minutes at first.\n" +
			"Retiring and undoing it need the agent's token, or the right to write its data folder.\n" +
			"They exit 0 once another machine has stored the decision. With exit 3, the message says whether the agent has taken it.\n" +
			"They exit 1 if they can do nothing for one id, unless that is already as asked.",
		Example:           "  fernmoor outage 0/0\n  fernmoor outage --retire 0101000000000007\n  fernmoor outage --retired 0/0\n  fernmoor outage --history --since 48h --csv 0/0",
		Args:              f.checkArguments,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &f.connection, f.run)
	command.Flags().BoolVar(&f.retire, "retire", false, "stop counting those that are dark, as they were removed on purpose")
	command.Flags().BoolVar(&f.yes, "yes", false, "with --retire, allow a range, and not just one id")
	command.Flags().BoolVar(&f.unretire, "unretire", false, "count those that were retired as dark again")
	command.Flags().BoolVar(&f.retired, "retired", false, "list those that are retired")
	command.Flags().BoolVar(&f.history, "history", false, "list each outage that the first agent has stored, with its start, end and length")
	command.Flags().StringVar(&f.since, "since", "", "with --history, leave out those that ended before this `TIME`, such as 48h or 2027-01-08")
	command.Flags().BoolVar(&f.csv, "csv", false, "with --history, print CSV")
	command.MarkFlagsMutuallyExclusive("retire", "unretire", "retired", "history")
	command.MarkFlagsMutuallyExclusive("history", "yes")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	command.Flags().Lookup("timeout").Usage = "how long to wait for a complete list"
	return command
}

func (f *outageFlags) checkArguments(_ *cobra.Command, args []string) error {
	switch {
	case f.history:
		return nil
	case f.csv || f.since != "":
		return errors.New("--csv and --since go with --history")
	case len(args) == 0:
		return errors.New("give a prefix or a range, such as 0/0 for the whole fleet")
	}
	return nil
}

func (f *outageFlags) run(cmd *cobra.Command, agent *client.Client, args []string) error {
	if len(args) == 0 {
		return f.listHistory(cmd, agent)
	}
	question, err := answer.ParseArguments(args)
	if (f.retire || f.unretire) && !f.yes {
		question, err = answer.ParseQuestion(strings.Join(args, " ")) // A change is mostly of one id, which may be written in two groups.
	}
	if err != nil {
		return err
	}
	ids := fernmoor.Range(question.Range)
	switch {
	case f.yes && !f.retire && !f.unretire:
		return usageError(errors.New("--yes goes with --retire"))
	case f.retire:
		return f.retireDark(cmd, agent, ids)
	case f.unretire:
		return f.undoRetirements(cmd, agent, ids)
	case f.history:
		return f.listHistory(cmd, agent, ids)
	case f.retired:
		return f.listRetired(cmd, agent, ids)
	}
	outage, picture, err := f.awaitOutage(cmd.Context(), agent, ids)
	if err != nil {
		return err
	}
	if f.json {
		err = printJSON(cmd.OutOrStdout(), outage)
	} else {
		err = printOutage(cmd.OutOrStdout(), outage)
	}
	fmt.Fprint(cmd.ErrOrStderr(), remarks(fernmoor.Caveats{Partitioned: outage.Partitioned}, answer.Picture(question.Typed(), picture).Advice))
	return cmp.Or(err, doubtOf(outage, picture))
}

func (f *outageFlags) listRetired(cmd *cobra.Command, agent *client.Client, ids fernmoor.Range) error {
	retired, err := agent.Retired(cmd.Context(), ids)
	if err != nil && len(retired) == 0 {
		return err
	}
	if f.json {
		return cmp.Or(printJSON(cmd.OutOrStdout(), fernmoor.Retirements{Retired: retired}), err)
	}
	lines := bufio.NewWriter(cmd.OutOrStdout())
	for _, gateway := range retired {
		fmt.Fprintln(lines, darkLine(gateway))
	}
	fmt.Fprintf(lines, "%d retired.\n", len(retired))
	return cmp.Or(lines.Flush(), err)
}

// awaitOutage has a range watched, and returns its list once that is complete, or else the last before the timeout.
func (f *outageFlags) awaitOutage(ctx context.Context, agent *client.Client, ids fernmoor.Range) (fernmoor.Outage, fernmoor.Picture, error) {
	deadline := time.Now().Add(f.timeout)
	picture, err := f.awaitPicture(ctx, agent, ids, deadline)
	if err != nil {
		return fernmoor.Outage{}, picture, err
	}
	outage, err := agent.Outage(ctx, ids)
	// That picture was one agent's, and another's may still be filling.
	for err == nil && !outage.Complete && outage.Lost.IsZero() && len(f.addresses) > 1 && time.Until(deadline) > fernmoor.HeartbeatEvery {
		time.Sleep(fernmoor.HeartbeatEvery)
		outage, err = agent.Outage(ctx, ids)
	}
	return outage, picture, err
}

// awaitPicture returns the picture once it is complete, or else the last before the deadline.
func (f *connection) awaitPicture(ctx context.Context, agent *client.Client, ids fernmoor.Range, deadline time.Time) (picture fernmoor.Picture, err error) {
	for ; ; time.Sleep(fernmoor.HeartbeatEvery / 4) {
		picture, err = agent.Picture(ctx, fernmoor.PictureRequest{Range: ids, Cursor: picture.Cursor})
		// Beside an agent that is cut off, another's picture may still be filling.
		ready := picture.Status == fernmoor.PictureLive && picture.Searched && (!picture.Partitioned || len(f.addresses) == 1)
		if err != nil || ready || time.Now().After(deadline) {
			return picture, err
		}
	}
}

// doubtOf returns why more may be dark, or fewer, than an outage lists.
func doubtOf(outage fernmoor.Outage, picture fernmoor.Picture) error {
	var cause string
	switch {
	case outage.Complete:
		return nil
	case outage.Partitioned:
		cause = "the agent is cut off"
	case !outage.Lost.IsZero():
		cause = "part of the agent's record was lost at " + localTime(outage.Lost)
	case !outage.Since.IsZero() && picture.Searched:
		cause = "some of them may be running where only another agent reaches them, or the watch has just had a break"
	default:
		cause = cmp.Or(picture.Reason, "it is still filling, and the agent goes on with that")
	}
	return &fernmoor.RetryError{Reason: "the list may be wrong: " + cause}
}

func printOutage(w io.Writer, outage fernmoor.Outage) error {
	lines := bufio.NewWriter(w)
	isNeverSeen := func(dark fernmoor.Dark) bool { return dark.Gateway.NeverSeen }
	seen := slices.DeleteFunc(slices.Clone(outage.Dark), isNeverSeen)
	neverSeen := slices.DeleteFunc(slices.Clone(outage.Dark), func(dark fernmoor.Dark) bool { return !isNeverSeen(dark) })
	for _, dark := range slices.Concat(seen, neverSeen) {
		fmt.Fprintln(lines, darkLine(dark))
	}
	if outage.Since.IsZero() {
		fmt.Fprintf(lines, "%d dark when last known.\n", len(outage.Dark))
	} else {
		fmt.Fprintf(lines, "%d dark. Watching since %s.\n", len(outage.Dark), localTime(outage.Since))
	}
	if len(neverSeen) > 0 {
		fmt.Fprintf(lines, "Never seen: %d of those. Each went dark before it was watched, or was never in this fleet.\n", len(neverSeen))
	}
	for _, gap := range outage.Gaps {
		switch {
		case gap.From.IsZero() && gap.To.Equal(outage.Since): // That has just been said.
		case gap.From.IsZero():
			fmt.Fprintf(lines, "No record of watching before %s.\n", localTime(gap.To))
		default:
			fmt.Fprintf(lines, "Not watched from %s to %s.\n", localTime(gap.From), localTime(gap.To))
		}
	}
	return lines.Flush()
}

func darkLine(dark fernmoor.Dark) string {
	facts := printable(dark.Reason) + " " + dateWords(dark.Date)
	if first := dark.First; first != nil {
		facts += fmt.Sprintf("; first seen dark %s, %s", localTime(first.Time), printable(first.Reason))
	}
	if !dark.RetiredAt.IsZero() {
		facts += "; retired " + localTime(dark.RetiredAt)
	}
	if dark.OrderUnknown {
		facts += "; it was retired, but no clock shows that this came last"
	}
	if dark.Gateway.NeverSeen {
		return fmt.Sprintf("%s  never seen  (%s)", recordLine(dark.Gateway.Record), facts)
	}
	return fmt.Sprintf("%s  (%s)", recordLine(dark.Gateway.Record), facts)
}

func dateWords(date fernmoor.Date) string {
	switch {
	case date.Witnessed:
		return "at " + localTime(date.Time)
	case date.After.IsZero():
		return "before " + localTime(date.Time)
	}
	return "between " + localTime(date.After) + " and " + localTime(date.Time)
}

func localTime(t time.Time) string { return t.Local().Format(time.DateTime) }
