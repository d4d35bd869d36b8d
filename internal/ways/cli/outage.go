package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

type outageFlags struct {
	connection
	retire bool
}

func newOutageCommand() *cobra.Command {
	var f outageFlags
	command := askingCommand(&cobra.Command{
		Use:   "outage {ID | PREFIX | FROM TO}",
		Short: "List the gateways that are dark, and since when",
		Long: "List the dark gateways of a range, and have the agent go on watching it.\n" +
			"The list is complete only if the exit code is 0. A whole fleet's takes some minutes at first.",
		Example:           "  fernmoor outage 0/0\n  fernmoor outage --retire 0101000000000007",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &f.connection, f.run)
	command.Flags().BoolVar(&f.retire, "retire", false, "stop counting those that are dark, as they were removed on purpose")
	command.Flags().Lookup("timeout").Usage = "how long to wait for a complete list"
	return command
}

func (f *outageFlags) run(cmd *cobra.Command, agent *client.Client, args []string) error {
	question, err := answer.ParseQuestion(strings.Join(args, " "))
	if err != nil {
		return err
	}
	ids := fernmoor.Range(question.Range)
	if f.retire {
		return f.retireDark(cmd, agent, ids)
	}
	picture, err := f.awaitPicture(cmd.Context(), agent, ids)
	if err != nil {
		return err
	}
	outage, err := agent.Outage(cmd.Context(), ids)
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

func (f *outageFlags) retireDark(cmd *cobra.Command, agent *client.Client, ids fernmoor.Range) error {
	count, err := agent.Retire(cmd.Context(), ids)
	if f.json && err == nil {
		return printJSON(cmd.OutOrStdout(), answer.Retired{Count: count})
	}
	if count > 0 || err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Dark gateways retired: %d.\n", count)
	}
	return err
}

// awaitPicture returns the picture once it is complete, or else the last before the timeout.
func (f *outageFlags) awaitPicture(ctx context.Context, agent *client.Client, ids fernmoor.Range) (picture fernmoor.Picture, err error) {
	for deadline := time.Now().Add(f.timeout); ; time.Sleep(fernmoor.HeartbeatEvery / 4) {
		picture, err = agent.Picture(ctx, fernmoor.PictureRequest{Range: ids, Cursor: picture.Cursor})
		if err != nil || picture.Status == fernmoor.PictureLive && picture.Searched || time.Now().After(deadline) {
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
	default:
		cause = cmp.Or(picture.Reason, "it is still filling, and the agent goes on with that")
	}
	return &fernmoor.RetryError{Reason: "the list may be wrong: " + cause}
}

func printOutage(w io.Writer, outage fernmoor.Outage) error {
	lines := bufio.NewWriter(w)
	for _, dark := range outage.Dark {
		fmt.Fprintf(lines, "%s  (%s %s)\n", recordLine(dark.Gateway.Record), printable(dark.Reason), dateWords(dark.Date))
	}
	if outage.Since.IsZero() {
		fmt.Fprintf(lines, "%d dark when last known.\n", len(outage.Dark))
	} else {
		fmt.Fprintf(lines, "%d dark. Watching since %s.\n", len(outage.Dark), localTime(outage.Since))
	}
	return lines.Flush()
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
