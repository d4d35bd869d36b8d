package cli

import (
	"cmp"
	"fmt"
	"io"
	"math/bits"
	"strings"

	"github.com/spf13/cobra"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/ways/answer"
)

func newWhyCommand() *cobra.Command {
	var flags connection
	var request fernmoor.WhyRequest
	command := askingCommand(&cobra.Command{
		Use:   "why ID",
		Short: "Say what the fleet knows of a gateway's absence",
		Long: "Ask a gateway's neighbors, hosts and seeds what they last saw of it. A cause is named only if the evidence shows it.\n" +
			"Most causes say how its last known run ended: a later run that nobody hears would not show.\n" +
			"The exit code is 1 if the fleet has no record of the id, and 3 if it cannot tell whether the gateway runs.",
		Example:           "  fernmoor why 0101000000000007",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, &flags, func(cmd *cobra.Command, agent *client.Client, args []string) (err error) {
		if request.ID, err = fernmoor.ParseID(strings.Join(args, " ")); err != nil {
			return err
		}
		why, err := agent.Why(cmd.Context(), request)
		if err != nil {
			return err
		}
		if flags.json {
			return cmp.Or(printJSON(cmd.OutOrStdout(), why), outcomeOfWhy(why))
		}
		return cmp.Or(printWhy(cmd.OutOrStdout(), why), outcomeOfWhy(why))
	})
	command.Flags().IntVar(&request.FeederBits, "feeder", 0, "the length of a feeder's prefix in `BITS`; by default it is guessed from the ids")
	command.Flags().Lookup("timeout").Usage = "how long to try"
	return command
}

func outcomeOfWhy(why fernmoor.Why) error {
	switch {
	case why.State == directory.PresenceNeverSeen:
		return reported(fernmoor.ErrNotFound)
	case why.State == directory.PresenceUndecided, why.Partitioned && why.Cause == directory.CauseUnknown:
		return reported(&fernmoor.RetryError{Reason: why.Summary})
	}
	return nil
}

func printWhy(w io.Writer, why fernmoor.Why) error {
	table := newTable(w)
	fmt.Fprintf(table, "id\t%s\n", why.Gateway.ID)
	if why.Gateway.Name != "" {
		fmt.Fprintf(table, "name\t%s\n", printable(why.Gateway.Name))
	}
	if why.Gateway.Address.IsValid() {
		fmt.Fprintf(table, "address\t%s\n", why.Gateway.Address)
	}
	fmt.Fprintf(table, "state\t%s\n", wordsOf(why.State))
	if why.CauseOf == directory.OfLastKnownRun {
		fmt.Fprintf(table, "cause\t%s (of its last known run)\n", wordsOf(why.Cause))
	} else if why.Cause != "" {
		fmt.Fprintf(table, "cause\t%s\n", wordsOf(why.Cause))
	}
	fmt.Fprintf(table, "\n%s\n", printable(why.Summary))
	fmt.Fprint(table, remarks(fernmoor.Caveats{Conflict: why.Conflict}, answer.Advice{}))
	if len(why.Evidence) > 0 || why.Feeder != nil {
		fmt.Fprintln(table, "\nEvidence:")
	}
	for _, evidence := range why.Evidence {
		printEvidence(table, evidence)
	}
	if why.Feeder != nil {
		fmt.Fprintf(table, "  now\t%s\n", feederWords(*why.Feeder))
	}
	if len(why.Guesses) > 0 {
		fmt.Fprintln(table, "\nGuesses, which are not proved:")
	}
	for _, guess := range why.Guesses {
		fmt.Fprintf(table, "  %s?\t%s\n", wordsOf(guess.Cause), printable(guess.Reason))
	}
	if why.Asked > 0 {
		fmt.Fprintf(table, "\nOf %d gateways that were asked, %d told what they remember.\n", why.Asked, why.Answered)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	printWarnings(w, why.Warnings)
	return nil
}

func wordsOf[Code ~string](code Code) string {
	return printable(strings.ReplaceAll(string(code), "_", " "))
}

func printEvidence(table io.Writer, evidence directory.Evidence) {
	when, text := "undated", printable(evidence.Text)
	if !evidence.Time.IsZero() {
		when = localTime(evidence.Time)
	}
	if evidence.Claim {
		text = "Only a claim: " + text
	}
	var source []string
	if evidence.Address.IsValid() {
		source = append(source, "from "+evidence.Address.String())
	}
	if evidence.By != nil {
		source = append(source, "heard by "+evidence.By.String())
	}
	if len(source) > 0 {
		text += " (" + strings.Join(source, ", ") + ")"
	}
	fmt.Fprintf(table, "  %s\t%s\n", when, text)
}

func feederWords(feeder directory.FeederLoss) string {
	text := fmt.Sprintf("Others on its feeder %s/%d: %d running, %d dark",
		feeder.From, bits.LeadingZeros64(uint64(feeder.From^feeder.To)), feeder.Running, feeder.Dark)
	if !feeder.Complete {
		text += ", and some may be missing"
	}
	if feeder.Dark > 0 {
		text += fmt.Sprintf(". Fell silent with it: %d", feeder.WithIt)
	}
	if feeder.Undated > 0 {
		text += fmt.Sprintf(", and perhaps %d more", feeder.Undated)
	}
	if feeder.SilentSince > 0 {
		text += fmt.Sprintf(". Outlived it, and then fell silent: %d", feeder.SilentSince)
	}
	return text + "."
}
