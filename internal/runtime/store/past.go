package store

import (
	"fmt"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// This sealed file names a timeline, and then has a line for each that came before it. It is apart from the sightings, which release 0.6.0 reads.
const (
	pastName      = sightingsName + ".past"
	pastHeader    = "fernmoor past 1 %08x\n"
	pastEndFormat = "%08x %d\n"
)

// loadPast returns none if the file is missing, damaged or of another timeline.
func (f *Folder) loadPast(timeline uint32) (past wire.Past) {
	stored, _ := f.read(pastName)
	content, _ := unseal(stored)
	lines := strings.NewReader(strings.TrimPrefix(content, fmt.Sprintf(pastHeader, timeline)))
	for i := range past {
		_, _ = fmt.Fscanf(lines, pastEndFormat, &past[i].Timeline, &past[i].Seconds) // The comparison finds any fault.
	}
	if stored != string(formatPast(timeline, past)) {
		return wire.Past{}
	}
	return past
}

func (f *Folder) savePast(timeline uint32, past wire.Past) error {
	if past == f.loadPast(timeline) {
		return nil
	}
	return f.replace(pastName, formatPast(timeline, past))
}

func formatPast(timeline uint32, past wire.Past) []byte {
	text := fmt.Appendf(nil, pastHeader, timeline)
	for _, end := range past {
		text = fmt.Appendf(text, pastEndFormat, end.Timeline, end.Seconds)
	}
	return seal(string(text))
}
