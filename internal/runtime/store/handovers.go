package store

import (
	"fmt"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/register"
)

// This sealed file has a line for each timeline that was given up: its name, that of the other, and the seconds between their starts.
const (
	handoversName   = sightingsName + ".handovers"
	handoversHeader = "fernmoor handovers 1\n"
	handoverFormat  = "%08x %08x %d\n"
)

// loadHandovers returns none if the file is missing or damaged.
func (f *Folder) loadHandovers() (all register.Handovers) {
	stored, _ := f.read(handoversName)
	content, _ := unseal(stored)
	lines := strings.NewReader(strings.TrimPrefix(content, handoversHeader))
	for i := range all {
		_, _ = fmt.Fscanf(lines, handoverFormat, &all[i].From, &all[i].To, &all[i].Later) // The comparison finds any fault.
	}
	if stored != string(formatHandovers(all)) {
		return register.Handovers{}
	}
	return all
}

func (f *Folder) saveHandovers(all register.Handovers) error {
	if all == f.loadHandovers() {
		return nil
	}
	return f.replace(handoversName, formatHandovers(all))
}

func formatHandovers(all register.Handovers) []byte {
	text := []byte(handoversHeader)
	for _, h := range all {
		text = fmt.Appendf(text, handoverFormat, h.From, h.To, h.Later)
	}
	return seal(string(text))
}
