package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/ways/audit"
)

// maxRowsShown keeps the text report readable after a storm. CSV and JSON have every row.
const maxRowsShown = 50

type auditFlags struct {
	connection
	audit.ReadOptions
	csv       bool
	timeLimit time.Duration
}

func newAuditCommand() *cobra.Command {
	f := auditFlags{connection: connection{timeout: client.DefaultTimeout}}
	command := askingCommand(&cobra.Command{
		Use:   "audit FILE",
		Short: "Report which gateways of an inventory are found, by feeder",
		Long: "Report which gateways of an inventory are found, not found or undecided, by feeder.\n\n" +
			"FILE is a CSV file with an id column and perhaps a feeder column, or a list with one id a line.\n" +
			"A FILE of - is standard input.\n\n" +
			"Exit codes: 0 all found, 1 some not found, 2 bad file, 3 some undecided, 4 any other failure.",
		Example: "  fernmoor audit inventory.csv\n  fernmoor audit inventory.csv --csv > report.csv",
		Args:    cobra.ExactArgs(1),
	}, &f.connection, f.run)
	flags := command.Flags()
	flags.BoolVar(&f.csv, "csv", false, "print CSV, with a line for each row")
	flags.StringVar(&f.IDColumn, "column", "", "`NAME` of the column of ids (default: gateway id, id or gateway)")
	flags.IntVar(&f.FeederBits, "feeder-bits", audit.DefaultFeederBits, "prefix length that groups rows which name no feeder")
	flags.BoolVar(&f.TrustIDs, "trust-ids", false, "accept ids of 16 decimal digits that only look rounded")
	flags.DurationVar(&f.timeLimit, "time-limit", 15*time.Minute, "stop after this long, and report the rest as undecided")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

func (f *auditFlags) run(cmd *cobra.Command, agent *client.Client, args []string) error {
	entries, err := f.readInventory(args[0], cmd.InOrStdin())
	if err != nil {
		return usageError(err)
	}
	ctx, cancel := context.WithTimeoutCause(cmd.Context(), f.timeLimit,
		&fernmoor.RetryError{Reason: fmt.Sprintf("the audit reached its --time-limit of %s", f.timeLimit)})
	defer cancel()
	progress, clearProgress := newProgress(cmd.ErrOrStderr())
	report, err := audit.Run(ctx, agent, entries, progress)
	clearProgress()
	if err != nil && report.Total.Undecided == report.Total.All() && !errors.As(err, new(*fernmoor.RetryError)) {
		return err // The agent never answered, so there is nothing to report.
	}
	return cmp.Or(f.print(cmd.OutOrStdout(), report), err, auditVerdict(report.Total))
}

func (f *auditFlags) readInventory(path string, file io.Reader) ([]audit.Entry, error) {
	switch {
	case f.FeederBits < 0 || f.FeederBits > 64:
		return nil, fmt.Errorf("--feeder-bits %d is not from 0 to 64", f.FeederBits)
	case f.timeLimit <= 0:
		return nil, fmt.Errorf("--time-limit %s must be above zero", f.timeLimit)
	case path != "-":
		opened, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer opened.Close()
		file = opened
	}
	entries, err := audit.Read(file, f.ReadOptions)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return entries, nil
}

// newProgress draws a bar on a terminal, and nothing in a log or a pipe.
func newProgress(w io.Writer) (update func(done, total int), remove func()) {
	if file, ok := w.(*os.File); !ok || !term.IsTerminal(int(file.Fd())) {
		return func(int, int) {}, func() {}
	}
	var bar *progressbar.ProgressBar
	update = func(done, total int) {
		if bar == nil {
			bar = progressbar.NewOptions(total, progressbar.OptionSetWriter(w), progressbar.OptionShowCount(),
				progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
		}
		_ = bar.Set(done)
	}
	return update, func() {
		if bar != nil {
			_ = bar.Clear()
		}
	}
}

func auditVerdict(total audit.Tally) error {
	switch {
	case total.Undecided > 0:
		return reported(&fernmoor.RetryError{Reason: "some gateways are undecided"})
	case total.NotFound > 0:
		return reported(fernmoor.ErrNotFound)
	}
	return nil
}

func (f *auditFlags) print(w io.Writer, report audit.Report) error {
	switch {
	case f.csv:
		return report.WriteCSV(w)
	case f.json:
		return printJSON(w, report)
	}
	table := newTable(w)
	fmt.Fprintln(table, "FEEDER\tFOUND\tNOT FOUND\tUNDECIDED")
	for _, feeder := range report.Feeders {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", printable(feeder.Name), feeder.Found, feeder.NotFound, feeder.Undecided)
	}
	printRowsToCheck(table, report.Gateways)
	total := report.Total
	fmt.Fprintf(table, "\n%d in all: %d found, %d not found, %d undecided.\n", total.All(), total.Found, total.NotFound, total.Undecided)
	return table.Flush()
}

func printRowsToCheck(table io.Writer, results []audit.Result) {
	count := 0
	for _, result := range results {
		remark := map[audit.Outcome]string{audit.NotFound: "not found", audit.Undecided: "undecided"}[result.Outcome]
		switch {
		case result.Repeats != 0:
			remark = fmt.Sprintf("repeats row %d", result.Repeats)
		case result.Outcome == audit.Found:
			continue
		case result.Note != "":
			remark += ": " + printable(result.Note)
		}
		if count++; count == 1 {
			fmt.Fprintln(table, "\nROW\tID\tFEEDER\tTO CHECK")
		}
		if count <= maxRowsShown {
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", result.Row, result.ID, printable(result.Feeder), remark)
		}
	}
	if count > maxRowsShown {
		fmt.Fprintf(table, "and %d more: use --csv or --json for all rows\n", count-maxRowsShown)
	}
}
