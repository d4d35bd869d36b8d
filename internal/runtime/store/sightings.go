package store

import (
	"fmt"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/register"
)

// The sightings file is sealed. Each later line has an id, and the timeline and second at which that gateway last ran.
// It needs no network's name, since no other fleet has that timeline.
const (
	sightingsName   = "sightings"
	sightingsHeader = "fernmoor sightings 1\n"
	sightingFormat  = "%016x %08x %d\n"
)

// LoadSightings returns none if the file is missing or damaged.
func (f *Folder) LoadSightings() (sightings []register.Sighting) {
	stored, _ := f.read(sightingsName)
	for line := range strings.Lines(stored) {
		var s register.Sighting
		if _, err := fmt.Sscanf(line, sightingFormat, (*uint64)(&s.ID), &s.Timeline, &s.Seconds); err == nil {
			sightings = append(sightings, s)
		}
	}
	if stored != string(formatSightings(sightings)) {
		return nil
	}
	return sightings
}

// SaveSightings replaces them, atomically and durably.
func (f *Folder) SaveSightings(sightings []register.Sighting) error {
	return f.replace(sightingsName, formatSightings(sightings))
}

func formatSightings(sightings []register.Sighting) []byte {
	text := []byte(sightingsHeader)
	for _, s := range sightings {
		text = fmt.Appendf(text, sightingFormat, uint64(s.ID), s.Timeline, s.Seconds)
	}
	return seal(string(text))
}
