package store

import (
	"fmt"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// sampledIDs are all that most benches have.
const sampledIDs = 32

// Sample is a roster's size, and ids from all along it.
type Sample struct {
	size int
	ids  [sampledIDs]skipplus.ID
}

// SampleOf is zero for an empty roster.
func SampleOf(roster gateway.Roster) Sample {
	s := Sample{size: roster.Known.Len()}
	for part := range s.taken() {
		s.ids[part] = roster.Known.At(((part+1)*s.size - 1) / s.taken()) // the last of each
	}
	return s
}

func (s Sample) taken() int { return min(max(s.size, 0), sampledIDs) }

// shares returns how many of its roster's ids another has. Where that is a guess, it errs upward. The sample must not be zero.
func (s Sample) shares(other gateway.Roster) int {
	found := 0
	if s.size > sampledIDs {
		found++
	}
	for _, id := range s.ids[:s.taken()] {
		if other.Known.Has(id) {
			found++
		}
	}
	return s.size * found / s.taken()
}

func (s Sample) line() string {
	line := fmt.Appendf(nil, "%x", s.size)
	for _, id := range s.ids[:s.taken()] {
		line = fmt.Appendf(line, " %x", uint64(id))
	}
	return string(line) + "\n"
}

func parseSample(line string) (s Sample) {
	words := strings.NewReader(line)
	_, _ = fmt.Fscanf(words, "%x", &s.size) // The comparison finds any fault.
	for i := range s.taken() {
		_, _ = fmt.Fscanf(words, "%x", (*uint64)(&s.ids[i]))
	}
	if s.size <= 0 || s.line() != line {
		return Sample{}
	}
	return s
}
