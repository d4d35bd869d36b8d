package audit

import (
	"cmp"
	"slices"

	"fernmoor.example/fernmoor"
)

// Report is the result of an audit. It marshals as the command's JSON output.
type Report struct {
	// Partitioned says that the agent is cut off from most of the fleet. What it does not find is then undecided.
	Partitioned bool `json:"partitioned,omitempty"`
	// Total and Feeders count an id once, however many rows repeat it.
	Total Tally `json:"total"`
	// Feeders are in the order of their lowest ids.
	Feeders []Feeder `json:"feeders"`
	// Gateways has an item for each good row of the inventory, in its order.
	Gateways []Result `json:"gateways"`
	BadRows  []BadRow `json:"bad_rows,omitempty"`
	// Unlisted are live gateways that the inventory lacks, in id order.
	Unlisted []fernmoor.Peer `json:"unlisted,omitempty"`
	// Notes say how the file was read, and where Unlisted may fall short.
	Notes []string `json:"notes,omitempty"`
}

// Tally counts gateways by outcome.
type Tally struct {
	Found     int `json:"found"`
	NotFound  int `json:"not_found"`
	Undecided int `json:"undecided"`
	// Conflicts counts those of the found whose id two gateways use.
	Conflicts int `json:"conflicts,omitempty"`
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

func (t *Tally) add(finding Finding) {
	if len(finding.Conflict) > 0 {
		t.Conflicts++
	}
	switch finding.Outcome {
	case Found:
		t.Found++
	case NotFound:
		t.NotFound++
	case Undecided:
		t.Undecided++
	}
}

func newReport(inventory *Inventory, findings map[fernmoor.ID]Finding) Report {
	entries := inventory.Entries
	report := Report{Gateways: make([]Result, len(entries)), BadRows: inventory.BadRows, Notes: slices.Clone(inventory.Notes)}
	firstRows := make(map[fernmoor.ID]int, len(entries))
	feederIndex := map[string]int{}
	for i, entry := range entries {
		finding := findings[entry.ID]
		if finding.Outcome == NotFound {
			finding.Note = cmp.Or(finding.Note, entry.Doubt)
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
		feeder.add(finding)
		report.Total.add(finding)
	}
	slices.SortFunc(report.Feeders, func(a, b Feeder) int { return cmp.Compare(a.lowestID, b.lowestID) })
	return report
}
