package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The sightings file is sealed. Its second line has the machine's boot number, the timeline, and when that began, in nanoseconds after the boot.
// Each later line has an id, and the timeline and second at which that gateway last ran. It needs no network's name, since no other fleet has that timeline.
// The unended come first, then endOfUnended, and then all. Release 0.6.1 takes that line for a sighting that shows nothing, and skips the repeats.
// So it does with the lines of facts, which come next. It takes the last line for the latest sighting, so that one is repeated after them.
const (
	sightingsName   = "sightings"
	sightingsHeader = "fernmoor sightings 1\n"
	timelineFormat  = "timeline %08x %08x %d\n"
	sightingFormat  = "%016x %08x %d\n"
)

// endOfUnended is on no timeline, and has the highest second less those until the next save.
func endOfUnended(nextSave time.Duration) register.Sighting {
	return register.Sighting{Moment: register.Moment{Seconds: math.MaxUint32 - uint32(nextSave/time.Second)}}
}

func isEndOfUnended(s register.Sighting) bool { return s.Timeline == 0 && s.Seconds > math.MaxInt32 }

// A line of facts is on no timeline either. In place of a second it has these bits, and above them the seconds of a carried sighting.
const (
	sawEndBit = 1 << iota
	spentBit
	answeringBit
	carriedBit
	apartBit
	leftBit
	// overByBit only sees to it that a line of facts comes before the second line.
	overByBit
	carriedShift = 8
)

func flagsOf(f *register.Facts) map[uint32]*bool {
	return map[uint32]*bool{sawEndBit: &f.SawEnd, spentBit: &f.Spent, answeringBit: &f.Answering, carriedBit: &f.Carried, apartBit: &f.Apart, leftBit: &f.Left}
}

// factsLines has a second line if the sighting has an OverBy. That looks like one more repeat.
func factsLines(s register.Sighting) (lines []register.Sighting) {
	bits := uint32(s.CarriedNextSave) << carriedShift
	for bit, set := range flagsOf(&s.Facts) {
		if *set {
			bits |= bit
		}
	}
	if s.OverBy.Timeline != 0 {
		bits |= overByBit
	}
	if bits != 0 {
		lines = append(lines, register.Sighting{ID: s.ID, Moment: register.Moment{Seconds: bits}})
	}
	if s.OverBy.Timeline != 0 {
		lines = append(lines, register.Sighting{ID: s.ID, Moment: s.OverBy})
	}
	return lines
}

// withLine adds what one line says.
func withLine(f register.Facts, line register.Sighting) register.Facts {
	if !isFactsLine(line) {
		f.OverBy = line.Moment
		return f
	}
	for bit, set := range flagsOf(&f) {
		*set = line.Seconds&bit != 0
	}
	f.CarriedNextSave = uint16(line.Seconds >> carriedShift)
	return f
}

func isFactsLine(s register.Sighting) bool {
	return s.Timeline == 0 && s.Seconds != 0 && !isEndOfUnended(s)
}

// withFacts takes those lines out, and gives the others what they say.
func withFacts(lines []register.Sighting) []register.Sighting {
	first := slices.IndexFunc(lines, isFactsLine)
	if first < 0 {
		return lines
	}
	facts := map[skipplus.ID]register.Facts{}
	for _, line := range lines[first : len(lines)-1] {
		facts[line.ID] = withLine(facts[line.ID], line)
	}
	for i, line := range lines[:first] {
		lines[i].Facts = facts[line.ID]
	}
	return lines[:first]
}

// MachineClock is a steady clock that outlasts the process.
type MachineClock struct {
	// Boot is zero if there is none.
	Boot uint32
	// Origin is what it read when the core's read zero.
	Origin time.Duration
}

// LoadSightings returns none if the file is missing or damaged, and no timeline if the machine has been off since.
func (f *Folder) LoadSightings(clock MachineClock) (w register.Witnessed) {
	stored, _ := f.read(sightingsName)
	var boot uint32
	for line := range strings.Lines(stored) {
		var s register.Sighting
		if _, err := fmt.Sscanf(line, sightingFormat, (*uint64)(&s.ID), &s.Timeline, &s.Seconds); err == nil {
			w.Sightings = append(w.Sightings, s)
		} else {
			_, _ = fmt.Sscanf(line, timelineFormat, &boot, &w.Timeline, (*int64)(&w.Began)) // The comparison finds any fault.
		}
	}
	if stored != string(formatSightings(w, MachineClock{Boot: boot})) {
		return register.Witnessed{}
	}
	w.Sightings = withFacts(w.Sightings)
	if end := slices.IndexFunc(w.Sightings, isEndOfUnended); end >= 0 {
		w.NextSave = time.Duration(math.MaxUint32-w.Sightings[end].Seconds) * time.Second
		// Release 0.6.1 writes the file again with no repeats.
		w.Unended, w.Sightings = w.Sightings[:end], w.Sightings[end+1:]
		unrepeated := slices.DeleteFunc(slices.Clone(w.Unended), func(s register.Sighting) bool { return slices.Contains(w.Sightings, s) })
		w.Sightings = append(unrepeated, w.Sightings...)
	}
	w.Began, w.Past, w.Handovers = w.Began-clock.Origin, f.loadPast(w.Timeline), f.loadHandovers()
	w.Leases, w.EarlierLeases = f.loadLeased()
	if boot == 0 || boot != clock.Boot {
		w.Timeline, w.Began = 0, 0
	}
	return w
}

// SaveSightings replaces them, atomically and durably.
func (f *Folder) SaveSightings(w register.Witnessed, clock MachineClock) error {
	return errors.Join(
		f.replace(sightingsName, formatSightings(w, clock)), f.savePast(w.Timeline, w.Past),
		f.saveHandovers(w.Handovers), f.saveLeased(w.Leases, w.EarlierLeases),
	)
}

func formatSightings(w register.Witnessed, clock MachineClock) []byte {
	text := fmt.Appendf([]byte(sightingsHeader), timelineFormat, clock.Boot, w.Timeline, w.Began+clock.Origin)
	lines := w.Sightings
	if len(w.Unended) > 0 {
		lines = slices.Concat(w.Unended, []register.Sighting{endOfUnended(w.NextSave)}, w.Sightings)
	}
	var facts []register.Sighting
	for _, s := range w.Sightings {
		facts = append(facts, factsLines(s)...)
	}
	if len(facts) > 0 {
		lines = slices.Concat(lines, facts, lines[len(lines)-1:])
	}
	for _, s := range lines {
		text = fmt.Appendf(text, sightingFormat, uint64(s.ID), s.Timeline, s.Seconds)
	}
	return seal(string(text))
}
