package outages

import (
	"encoding/csv"
	"io"
	"regexp"
	"strconv"
	"time"

	"fernmoor.example/fernmoor/internal/ways/audit"
)

var columns = []string{"id", "name", "address", "reason", "start", "end", "seconds", "ended_by", "exact", "start_after", "partitioned", "kept_running", "outage"}

// WriteCSV writes a line for each outage, in a form that survives a spreadsheet as [audit.Inventory.WriteCSV]'s does.
func (r *Report) WriteCSV(w io.Writer) error {
	if _, err := io.WriteString(w, "\ufeff"); err != nil {
		return err
	}
	out := csv.NewWriter(w)
	_ = out.Write(columns) // The writer keeps its first error.
	for _, o := range r.Outages {
		address, _ := o.Gateway.Address.MarshalText() // It is empty if unknown.
		_ = out.Write([]string{
			audit.HexCell(o.Gateway.ID), nameCell(o.Gateway.Name), string(address), o.Reason, timeCell(o.Start.Time), timeCell(o.End.Time),
			strconv.FormatFloat(o.Seconds, 'f', -1, 64), string(o.EndedBy), strconv.FormatBool(o.Exact), timeCell(o.Start.After),
			strconv.FormatBool(o.Partitioned), strconv.FormatBool(o.KeptRunning), audit.AsText(o.ID),
		})
	}
	out.Flush()
	return out.Error()
}

// numeral matches what a spreadsheet would take for a number, a date or a time.
var numeral = regexp.MustCompile(`^\.?\d[\d.,:/%eE+-]*$`)

func nameCell(name string) string {
	if numeral.MatchString(name) {
		return "'" + name
	}
	return audit.AsText(name)
}

func timeCell(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format("2006-01-02T15:04:05.000Z")
}
