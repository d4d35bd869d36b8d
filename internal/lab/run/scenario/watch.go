package scenario

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

const watchesFile = "watches.csv"

var watchesColumns = []string{"origin", "lo", "hi"}

// maxWatchedRanges is what a gateway allows.
const maxWatchedRanges = 256

func (f *fields) readWatches(path string) error {
	return readTable(path, watchesColumns, func(cells []string) error {
		if f.scenario.Watches == nil {
			f.scenario.Watches = map[skipplus.ID][]skipplus.Range{}
		}
		origin, r := f.gateway("origin", cells[0]), f.idRange(cells[1], cells[2])
		if f.scenario.Watches[origin] = append(f.scenario.Watches[origin], r); len(f.scenario.Watches[origin]) > maxWatchedRanges {
			f.failf("origin", "%s watches more than %d ranges", origin, maxWatchedRanges)
		}
		return f.err
	})
}

func (f *fields) idRange(lo, hi string) skipplus.Range {
	r := skipplus.Range{From: f.id("lo", lo), To: f.id("hi", hi)}
	if r.To < r.From {
		f.failf("hi", "%s is below lo, %s", r.To, r.From)
	}
	return r
}

func (s *Scenario) writeWatches(path string) error {
	if len(s.Watches) == 0 {
		return removeIfThere(path)
	}
	return writeTable(path, watchesColumns, func(yield func([]string) bool) {
		for _, g := range s.Fleet {
			for _, r := range s.Watches[g.ID] {
				if !yield([]string{g.ID.String(), r.From.String(), r.To.String()}) {
					return
				}
			}
		}
	})
}
