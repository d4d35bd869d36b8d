package store

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Only a host has this sealed file. It has a line for the leases of its last run, and then one for each earlier run's.
// A line has a moment, whether it was apart, the seconds until the next save, a second moment, and then the steps from each id to the next, in hex.
const (
	leasedName   = sightingsName + ".leased"
	leasedHeader = "fernmoor leased 1\n"
	leasedFormat = "%08x %d %t %d %08x %d"
	leasedFields = 6
)

// loadLeased returns none if the file is missing or damaged.
func (f *Folder) loadLeased() (last register.Leases, earlier []register.Leases) {
	stored, _ := f.read(leasedName)
	content, _ := unseal(stored)
	var all []register.Leases
	for line := range strings.Lines(strings.TrimPrefix(content, leasedHeader)) {
		all = append(all, parseLeased(line))
	}
	if len(all) == 0 || stored != string(formatLeased(all)) {
		return register.Leases{}, nil
	}
	return all[0], append(earlier, all[1:]...)
}

// parseLeased leaves faults to a comparison.
func parseLeased(line string) (l register.Leases) {
	var nextSave int64
	_, _ = fmt.Sscanf(line, leasedFormat, &l.Timeline, &l.Seconds, &l.Apart, &nextSave, &l.OverBy.Timeline, &l.OverBy.Seconds)
	l.NextSave = time.Duration(nextSave) * time.Second
	fields, id := strings.Fields(line), skipplus.ID(0)
	for _, field := range fields[min(len(fields), leasedFields):] {
		step, _ := strconv.ParseUint(field, 16, 64)
		id += skipplus.ID(step)
		l.IDs = append(l.IDs, id)
	}
	return l
}

func (f *Folder) saveLeased(last register.Leases, earlier []register.Leases) error {
	if len(last.IDs) == 0 && len(earlier) == 0 {
		if _, err := f.read(leasedName); err != nil {
			return nil //nolint:nilerr // There is nothing to take back.
		}
	}
	return f.replace(leasedName, formatLeased(slices.Concat([]register.Leases{last}, earlier)))
}

func formatLeased(all []register.Leases) []byte {
	text := []byte(leasedHeader)
	for _, l := range all {
		text = fmt.Appendf(text, leasedFormat, l.Timeline, l.Seconds, l.Apart, int64(l.NextSave/time.Second), l.OverBy.Timeline, l.OverBy.Seconds)
		last := skipplus.ID(0)
		for _, id := range l.IDs {
			text, last = strconv.AppendUint(append(text, ' '), uint64(id-last), 16), id
		}
		text = append(text, '\n')
	}
	return seal(string(text))
}
