package cli

import (
	"cmp"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

func newWatchCommand() *cobra.Command {
	var flags connection
	var downAfter time.Duration
	var tags []string
	command := askingCommand(&cobra.Command{
		Use:   "watch {PREFIX... | FROM TO}",
		Short: "Follow the gateways of feeders as they come and go",
		Long: "List the gateways with some prefixes, or from one id to another, and then print each change until interrupted.\n" +
			"The list is complete from a line that says synced until one that says stale.",
		Example:           "  fernmoor watch 0101000000000000/16\n  fernmoor watch --json 0101000000000000/16 0102000000000000/16",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &flags, func(cmd *cobra.Command, agent *client.Client, args []string) error {
		ranges, typed, err := parseWatchArguments(args)
		if err = cmp.Or(err, checkTags(tags)); err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		advised := answer.Advised(typed...)
		for event, err := range fernmoor.Tagged(tags, fernmoor.DownAfter(downAfter, agent.Watch(ctx, ranges...))) {
			if err == nil {
				err = printEvent(cmd, advised(event), flags.json)
			}
			if err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
	command.Flags().Lookup("timeout").Usage = "how long to wait for an agent to take the watch, or for a second agent's list before saying stale"
	command.Flags().DurationVar(&downAfter, "down-after", 0, "hold each down back for so long, and drop it if the gateway returns")
	command.Flags().StringArrayVar(&tags, "tag", nil, "follow only the gateways with this `TAG` (repeatable: all must match)")
	return command
}

func parseWatchArguments(args []string) (ranges []fernmoor.Range, typed [][]string, err error) {
	groups := [][]string{args}
	if !slices.ContainsFunc(args, func(arg string) bool { return !strings.Contains(arg, "/") || strings.HasPrefix(arg, "/") }) {
		groups = slices.Collect(slices.Chunk(args, 1))
	}
	for _, group := range groups {
		words, r, err := answer.ParseRange(group)
		if err != nil {
			return nil, nil, err
		}
		ranges, typed = append(ranges, r), append(typed, words)
	}
	return ranges, typed, nil
}

func printEvent(cmd *cobra.Command, event answer.Event, asJSON bool) error {
	w := cmd.OutOrStdout()
	if asJSON {
		return printJSON(w, event)
	}
	if event.Kind == fernmoor.EventHeartbeat {
		return nil
	}
	parts := []string{cmp.Or(event.Time, time.Now()).Local().Format(time.DateTime + ".000"), fmt.Sprintf("%-7s", printable(string(event.Kind)))}
	if event.Gateway.Boot != 0 || event.Gateway.Address.IsValid() {
		parts = append(parts, recordLine(event.Gateway.Record))
	}
	if event.Reason != "" {
		parts = append(parts, "("+printable(event.Reason)+")")
	}
	if !event.After.IsZero() {
		parts = append(parts, "("+dateWords(fernmoor.Date{After: event.After, Time: event.Time})+")")
	}
	if event.Partitioned {
		parts = append(parts, "(cut off from most of the fleet)")
	}
	_, err := fmt.Fprintln(w, strings.TrimSpace(strings.Join(parts, "  ")))
	if event.Kind == fernmoor.EventUp || event.Kind == fernmoor.EventSynced {
		fmt.Fprint(cmd.ErrOrStderr(), remarks(fernmoor.Caveats{Conflict: event.Conflict, AddressMarks: event.AddressMarks}, event.Advice))
	}
	return err
}
