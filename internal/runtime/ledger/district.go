package ledger

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// MaxDistricts bounds the series that a scrape has.
const MaxDistricts = 256

// District is the gateways with one prefix.
type District struct {
	// ID is the prefix, filled with zeros.
	ID   skipplus.ID
	Bits int
	// Name is as for a [Feeder].
	Name string
	Counts
	Retired int
}

// Districts counts the gateways of some ranges by prefixes of a length, which is guessed if it is zero.
// If that makes over MaxDistricts, it takes fewer bits, so the counts always add up.
func (l *Ledger) Districts(ranges []skipplus.Range, bits int) (districts []District) {
	l.mu.Lock()
	defer l.mu.Unlock()
	asked := unionOf(ranges)
	members := slices.DeleteFunc(slices.Clone(l.members), func(m *member) bool { return !asked.has(m.ID) || !l.shows(m) })
	shape := shapeOf(members)
	for bits = shape.complete(Layout{District: bits}).District; shape.groups[bits] > MaxDistricts; {
		bits--
	}
	for id, group := range byPrefix(members, bits) {
		district := District{ID: id, Bits: bits, Name: nameOf(group)}
		for _, m := range group {
			if m.countIn(&district.Counts); m.phase == retired {
				district.Retired++
			}
		}
		districts = append(districts, district)
	}
	return districts
}
