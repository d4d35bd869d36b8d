package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

// stream prints each line as it comes, and then the verdict.
func (f *rangeFlags) stream(cmd *cobra.Command, agent *client.Client, typed []string, r fernmoor.Range) (err error) {
	ctx := cmd.Context()
	// The default is too short for a whole fleet, so it bounds only a time with no progress.
	if cmd.Flags().Changed("timeout") {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	var line fernmoor.Line
	empty := true
	for line, err = range agent.Stream(ctx, fernmoor.StreamRequest{Range: r, Profiles: f.profiles, Tags: f.tags}) {
		if err != nil || line.State == fernmoor.StateComplete {
			break
		}
		if err := f.printLine(cmd, line); err != nil {
			return err
		}
		empty = false
	}
	switch {
	case f.json:
		return cmp.Or(printJSON(cmd.OutOrStdout(), answer.Verdict(typed, line, empty, err)), err, gapsOf(line.Caveats))
	case err != nil && line.Next > r.From && !line.Partitioned:
		err = fmt.Errorf("%w --stream", f.resumeAt(line.Next, r, err))
		fallthrough
	case err != nil:
		return withRemarks(err, remarks(line.Caveats, answer.Advice{}))
	}
	var advice answer.Advice
	if empty {
		advice = answer.ForAbsent(typed...)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), line.State)
	fmt.Fprint(cmd.ErrOrStderr(), remarks(line.Caveats, advice))
	return cmp.Or(err, gapsOf(line.Caveats))
}

func (f *rangeFlags) printLine(cmd *cobra.Command, line fernmoor.Line) error {
	if f.json {
		return printJSON(cmd.OutOrStdout(), answer.StreamLine(line))
	}
	text := fmt.Sprintf("%-8s  %s", line.State, recordLine(line.Gateway))
	if line.Partitioned {
		text += "  (cut off from most of the fleet)"
	}
	if len(line.Conflict) > 0 {
		text += "  (two gateways use this id)"
	}
	if len(line.Relayed) > 0 {
		text += "  (relayed)"
	}
	if len(line.Leaves) > 0 {
		text += "  (leaf)"
	} else if len(line.Translated) > 0 {
		text += "  (translated)"
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), text)
	return err
}
