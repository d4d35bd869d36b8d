package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"fernmoor.example/fernmoor/internal/ways/audit"
)

// maxRowsShown keeps the text report readable after a storm. CSV and JSON have every row.
const maxRowsShown = 50

func printAuditNotes(w io.Writer, report audit.Report) (printed bool) {
	if report.Partitioned {
		fmt.Fprintln(w, cutOffText)
	}
	for _, note := range report.Notes {
		fmt.Fprintln(w, printable(note))
	}
	return report.Partitioned || len(report.Notes) > 0
}

func printAudit(w io.Writer, report audit.Report) error {
	if printAuditNotes(w, report) {
		fmt.Fprintln(w)
	}
	table := newTable(w)
	fmt.Fprintln(table, "FEEDER\tFOUND\tNOT FOUND\tUNDECIDED")
	for _, feeder := range report.Feeders {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", printable(feeder.Name), feeder.Found, feeder.NotFound, feeder.Undecided)
	}
	toCheck := slices.DeleteFunc(slices.Clone(report.Gateways), func(r audit.Result) bool { return remarkOn(r) == "" })
	printSome(table, "ROW\tID\tFEEDER\tTO CHECK", len(toCheck), func(i int) string {
		return fmt.Sprintf("%d\t%s\t%s\t%s", toCheck[i].Row, toCheck[i].ID, printable(toCheck[i].Feeder), printable(remarkOn(toCheck[i])))
	})
	printSome(table, "ROW\tNOT AUDITED", len(report.BadRows), func(i int) string {
		return fmt.Sprintf("%d\t%s", report.BadRows[i].Row, printable(report.BadRows[i].Problem))
	})
	printSome(table, "LIVE, NOT IN THE FILE\tADDRESS", len(report.Unlisted), func(i int) string {
		return fmt.Sprintf("%s\t%s", report.Unlisted[i].ID, addressText(report.Unlisted[i].Address))
	})
	total := report.Total
	fmt.Fprintf(table, "\n%d in all: %d found, %d not found, %d undecided.", total.All(), total.Found, total.NotFound, total.Undecided)
	if total.Conflicts > 0 {
		fmt.Fprintf(table, " Found, but in conflict: %d.", total.Conflicts)
	}
	if count := len(report.BadRows); count > 0 {
		fmt.Fprintf(table, " Bad rows: %d.", count)
	}
	if count := len(report.Unlisted); count > 0 {
		fmt.Fprintf(table, " Live, but not in the file: %d.", count)
	}
	fmt.Fprintln(table)
	return table.Flush()
}

// remarkOn is empty for a row that needs no attention.
func remarkOn(result audit.Result) string {
	outcome := map[audit.Outcome]string{audit.NotFound: "not found", audit.Undecided: "undecided"}[result.Outcome]
	switch {
	case result.Repeats != 0:
		return fmt.Sprintf("repeats row %d", result.Repeats)
	case outcome != "" && result.Note != "":
		return outcome + ": " + result.Note
	}
	return cmp.Or(outcome, result.Note)
}

func printSome(table io.Writer, heading string, count int, line func(int) string) {
	if count > 0 {
		fmt.Fprintln(table, "\n"+heading)
	}
	for i := range min(count, maxRowsShown) {
		fmt.Fprintln(table, line(i))
	}
	if count > maxRowsShown {
		fmt.Fprintf(table, "and %d more: use --csv or --json for all rows\n", count-maxRowsShown)
	}
}
