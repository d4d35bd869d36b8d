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

type auditFlags struct {
	connection
	audit.ReadOptions
	csv       bool
	timeLimit time.Duration
}

func newAuditCommand() *cobra.Command {
	var f auditFlags
	command := askingCommand(&cobra.Command{
		Use:   "audit FILE",
		Short: "Report which gateways of an inventory are found, by feeder",
		Long: "Report which gateways of an inventory are found, not found or undecided, by feeder.\n\n" +
			"FILE is a CSV file with an id column and perhaps a feeder column, or a list with one id a line.\n" +
			"A FILE of - is standard input.\n\n" +
			"Exit codes: 0 all found, 1 some not found, 2 bad file or rows, 3 some undecided or in conflict, or the agent cut off, 4 any other failure.",
		Example: "  fernmoor audit inventory.csv\n  fernmoor audit inventory.csv --csv > report.csv",
		Args:    cobra.ExactArgs(1),
	}, &f.connection, f.run)
	flags := command.Flags()
	flags.BoolVar(&f.csv, "csv", false, "print CSV, with a line for each row")
	flags.StringVar(&f.IDColumn, "column", "", "`NAME` of the column of ids (default: found by its name and content)")
	flags.StringVar(&f.FeederColumn, "feeder-column", "", "`NAME` of the column of feeders (default: feeder, feeder name, feeder no. and the like)")
	flags.IntVar(&f.FeederBits, "feeder-bits", audit.DefaultFeederBits, "prefix length that groups rows which name no feeder")
	flags.BoolVar(&f.TrustIDs, "trust-ids", false, "accept ids of 16 decimal digits that only look rounded")
	flags.DurationVar(&f.timeLimit, "time-limit", 15*time.Minute, "stop after this long, and report the rest as undecided")
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return command
}

func (f *auditFlags) run(cmd *cobra.Command, agent *client.Client, args []string) error {
	inventory, err := f.readInventory(args[0], cmd.InOrStdin())
	if err != nil {
		return usageError(err)
	}
	ctx, cancel := context.WithTimeoutCause(cmd.Context(), f.timeLimit,
		&fernmoor.RetryError{Reason: fmt.Sprintf("the audit reached its --time-limit of %s", f.timeLimit)})
	defer cancel()
	progress, clearProgress := newProgress(cmd.ErrOrStderr())
	report, err := audit.Run(ctx, agent, inventory, progress)
	clearProgress()
	if err != nil && !errors.As(err, new(*fernmoor.RetryError)) {
		if report.Total.Undecided == report.Total.All() {
			return err // The agent never answered, so there is nothing to report.
		}
		err = &fernmoor.RetryError{Reason: "the audit ended early: " + err.Error()}
	}
	return cmp.Or(f.print(cmd, inventory, report), err, auditVerdict(report))
}

func (f *auditFlags) readInventory(path string, file io.Reader) (*audit.Inventory, error) {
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
	inventory, err := audit.Read(file, f.ReadOptions)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return inventory, nil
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

func auditVerdict(report audit.Report) error {
	switch {
	case report.Total.Undecided > 0 || report.Total.Conflicts > 0 || report.Partitioned:
		return reported(&fernmoor.RetryError{Reason: "some gateways are undecided"})
	case report.Total.NotFound > 0:
		return reported(fernmoor.ErrNotFound)
	case len(report.BadRows) > 0:
		return reported(fernmoor.ErrInvalid)
	}
	return nil
}

func (f *auditFlags) print(cmd *cobra.Command, inventory *audit.Inventory, report audit.Report) error {
	switch {
	case f.csv:
		printAuditNotes(cmd.ErrOrStderr(), report)
		return inventory.WriteCSV(cmd.OutOrStdout(), report)
	case f.json:
		return printJSON(cmd.OutOrStdout(), report)
	}
	return printAudit(cmd.OutOrStdout(), report)
}
