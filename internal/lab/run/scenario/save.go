package scenario

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// Save writes the scenario into a folder, replacing any scenario there. That
// must not be the folder it was loaded from, where its trace still lives.
func (s *Scenario) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return errors.Join(
		s.writeManifest(filepath.Join(dir, manifestFile)),
		writeTable(filepath.Join(dir, fleetFile), s.savedFleetColumns(), s.fleetRows),
		writeTable(filepath.Join(dir, groupsFile), groupsColumns, s.groupRows),
		s.writePointers(filepath.Join(dir, pointersFile)),
		s.writeWatches(filepath.Join(dir, watchesFile)),
		s.writeFaults(filepath.Join(dir, faultsFile)),
		s.writeTrace(filepath.Join(dir, traceFile)),
	)
}

// savedFleetColumns leaves out the last, leaf, unless it is used. Scripts that edit other fleets then see the file that they know.
func (s *Scenario) savedFleetColumns() []string {
	if s.HasLeaves() {
		return fleetColumns
	}
	return fleetColumns[:len(fleetColumns)-1]
}

func (s *Scenario) fleetRows(yield func([]string) bool) {
	columns := len(s.savedFleetColumns())
	for _, g := range s.Fleet {
		bits, slot := strconv.Itoa(g.PrefixBits), strconv.Itoa(int(g.Slot))
		round, budget := optionalCell(Millis(g.Round)), optionalCell(float64(g.RoundDatagrams))
		row := []string{g.ID.String(), g.District, g.Feeder.String(), bits, g.Link, slot, upWords.of(g.Up), round, budget, string(g.Role)}
		if !yield(row[:columns]) {
			return
		}
	}
}

func optionalCell(value float64) string {
	if value == 0 {
		return ""
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

func (s *Scenario) groupRows(yield func([]string) bool) {
	for _, group := range slices.Sorted(maps.Keys(s.Groups)) {
		for _, id := range s.Groups[group] {
			if !yield([]string{group, id.String()}) {
				return
			}
		}
	}
}

func removeIfThere(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Scenario) writePointers(path string) error {
	if !s.Cold {
		// The mere presence of an earlier scenario's file would make this one cold.
		return removeIfThere(path)
	}
	return writeTable(path, pointersColumns, func(yield func([]string) bool) {
		for _, p := range s.Pointers {
			if !yield([]string{p.Holder.String(), p.ID.String(), strconv.Itoa(int(p.Slot))}) {
				return
			}
		}
	})
}

func (s *Scenario) writeTrace(path string) error {
	var traceErr error
	err := writeTable(path, traceColumns, func(yield func([]string) bool) {
		for request, err := range s.Requests() {
			if traceErr = err; err != nil || !yield(request.cells()) {
				return
			}
		}
	})
	return errors.Join(traceErr, err)
}

func (r Request) cells() []string {
	hi := ""
	if r.IsRange {
		hi = r.Range.To.String()
	}
	at := strconv.FormatFloat(Millis(r.At), 'f', -1, 64)
	return []string{at, r.Origin.String(), requestWords.of(r.IsRange), r.Range.From.String(), hi, r.Tag}
}
