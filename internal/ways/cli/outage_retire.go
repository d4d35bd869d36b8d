package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

// unchangedError says why a decision about one id has done nothing. It exits as a not-found.
type unchangedError struct {
	id  fernmoor.ID
	why string
}

func (e unchangedError) Error() string { return fmt.Sprintf("nothing is changed: %s %s", e.id, e.why) }

func (unchangedError) Unwrap() error { return fernmoor.ErrNotFound }

func (f *outageFlags) retireDark(cmd *cobra.Command, agent *client.Client, ids fernmoor.Range) error {
	single := ids.From == ids.To
	if !single && !f.yes {
		return usageError(fmt.Errorf("this would retire every gateway from %s to %s that is dark now: add --yes if that is meant", ids.From, ids.To))
	}
	count, err := agent.Retire(cmd.Context(), ids)
	err = f.printChange(cmd, "Dark gateways retired", count, answer.Retired{Failed: answer.FailureOf(count, err), Count: count}, err)
	switch {
	case count > 0 || err != nil:
		return err
	case single:
		return checkRetired(cmd.Context(), agent, ids)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Only a gateway that 'fernmoor outage' lists as dark can be retired.")
	return nil
}

// checkRetired fails unless one id is.
func checkRetired(ctx context.Context, agent *client.Client, only fernmoor.Range) error {
	retired, err := agent.Retired(ctx, only)
	if len(retired) > 0 {
		return nil
	}
	return cmp.Or[error](err, unchangedError{only.From, "is not dark. Only a gateway that 'fernmoor outage' lists can be retired"})
}

func (f *outageFlags) undoRetirements(cmd *cobra.Command, agent *client.Client, ids fernmoor.Range) error {
	count, err := agent.Unretire(cmd.Context(), ids)
	err = f.printChange(cmd, "Retired gateways that count as dark again", count, answer.Unretired{Failed: answer.FailureOf(count, err), Count: count}, err)
	if count > 0 || err != nil || ids.From != ids.To {
		return err
	}
	return f.checkCounted(cmd.Context(), agent, ids)
}

// checkCounted fails unless one id runs or is listed as dark.
func (f *outageFlags) checkCounted(ctx context.Context, agent *client.Client, only fernmoor.Range) error {
	if _, err := agent.Lookup(ctx, only.From); err == nil {
		return nil
	}
	outage, picture, err := f.awaitOutage(ctx, agent, only)
	if err != nil || len(outage.Dark) > 0 || picture.Up+picture.Suspect > 0 {
		return err
	}
	return cmp.Or[error](doubtOf(outage, picture), unchangedError{only.From, "is not retired, dark or running. Check the id"})
}

// printChange also tells of one that is not confirmed, or that only some agents have made.
func (f *outageFlags) printChange(cmd *cobra.Command, title string, count int, body any, err error) error {
	_, isRetry := errors.AsType[*fernmoor.RetryError](err)
	switch {
	case count == 0 && err != nil && !isRetry:
	case f.json:
		return cmp.Or(err, printJSON(cmd.OutOrStdout(), body))
	case count > 0 || err == nil:
		fmt.Fprintf(cmd.OutOrStdout(), "%s: %d.\n", title, count)
	}
	return err
}
