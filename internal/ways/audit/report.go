package audit

import (
	"cmp"
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/fernmoor"
)

// Report is the result of an audit. It marshals as the command's JSON output.
type Report struct {
	// Total and Feeders count an id once, however many rows repeat it.
	Total Tally `json:"total"`
	// Feeders are in the order of their lowest ids.
	Feeders []Feeder `json:"feeders"`
	// Gateways has an item for each row of the inventory, in its order.
	Gateways []Result `json:"gateways"`
}

// Tally counts gateways by outcome.
type Tally struct {
	Found     int `json:"found"`
	NotFound  int `json:"not_found"`
	Undecided int `json:"undecided"`
}

// Feeder is the tally of one feeder.
type Feeder struct {
	Name string `json:"feeder"`
	Tally
	lowestID fernmoor.ID
}

// Result is the finding for one row of the inventory.
type Result struct {
	Row    int         `json:"row"`
	ID     fernmoor.ID `json:"id"`
	Feeder string      `json:"feeder"`
	Finding
	// Repeats is the first row with the same id, if that is another.
	Repeats int `json:"repeats_row,omitempty"`
}

// All returns the number of gateways counted.
func (t Tally) All() int { return t.Found + t.NotFound + t.Undecided }

func (t *Tally) add(outcome Outcome) {
	switch outcome {
	case Found:
		t.Found++
	case NotFound:
		t.NotFound++
	case Undecided:
		t.Undecided++
	}
}

func newReport(entries []Entry, findings map[fernmoor.ID]Finding) Report {
	report := Report{Gateways: make([]Result, len(entries))}
	firstRows := make(map[fernmoor.ID]int, len(entries))
	feederIndex := map[string]int{}
	for i, entry := range entries {
		finding := findings[entry.ID]
		if finding.Outcome == NotFound {
			finding.Note = entry.Doubt
		}
		report.Gateways[i] = Result{entry.Row, entry.ID, entry.Feeder, finding, firstRows[entry.ID]}
		if firstRows[entry.ID] != 0 {
			continue
		}
		firstRows[entry.ID] = entry.Row
		if _, known := feederIndex[entry.Feeder]; !known {
			feederIndex[entry.Feeder] = len(report.Feeders)
			report.Feeders = append(report.Feeders, Feeder{Name: entry.Feeder, lowestID: entry.ID})
		}
		feeder := &report.Feeders[feederIndex[entry.Feeder]]
		feeder.lowestID = min(feeder.lowestID, entry.ID)
		feeder.add(finding.Outcome)
		report.Total.add(finding.Outcome)
	}
	slices.SortFunc(report.Feeders, func(a, b Feeder) int { return cmp.Compare(a.lowestID, b.lowestID) })
	return report
}

// WriteCSV writes a line for each row of the inventory. The file survives a
// spreadsheet: a byte order mark declares UTF-8, ids carry 0x so that they are
// not taken for numbers, and no cell is a formula. Read accepts it in turn.
func (r Report) WriteCSV(w io.Writer) error {
	if _, err := io.WriteString(w, "\ufeff"); err != nil {
		return err
	}
	lines := [][]string{{"row", "id", "feeder", "status", "address", "note", "repeats_row"}}
	for _, result := range r.Gateways {
		address, repeats := "", ""
		if result.Address.IsValid() {
			address = result.Address.String()
		}
		if result.Repeats != 0 {
			repeats = strconv.Itoa(result.Repeats)
		}
		lines = append(lines, []string{
			strconv.Itoa(result.Row), "0x" + result.ID.String(), asText(result.Feeder),
			string(result.Outcome), address, asText(result.Note), repeats,
		})
	}
	return csv.NewWriter(w).WriteAll(lines)
}

// asText puts an apostrophe wherever a spreadsheet could start a formula: at the
// start of the cell, and after a semicolon, where some locales split cells. It
// does the same for a name that would be read as a number and lose digits.
func asText(cell string) string {
	parts := strings.Split(cell, ";")
	for i, part := range parts {
		bare := strings.TrimLeft(part, " \t\r\n\"")
		if strings.IndexAny(bare, "=+-@") == 0 || (i == 0 && len(part) >= idDigits-1 && isDecimal(strings.Replace(part, "e", "", 1))) {
			parts[i] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}
