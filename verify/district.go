//go:build linux

package main

import (
	"slices"
	"time"
)

// districtBlockTime outlasts repair and every lease by far.
const districtBlockTime = 90 * time.Second

// blockDistrict leaves a district one healthy pair of neighbors as its only way to the fleet. Each side asks about the other.
func (s *schedule) blockDistrict() {
	d, neighbors := s.draft(s.random), skipPlus(s.liveIDs(), bitsOf)
	town := d.adjacent(max(12, s.percent(2)))
	inTown := func(i id) bool { return slices.Contains(town, i) }
	rest := slices.DeleteFunc(s.liveIDs(), inTown)
	var pairs [][2]id
	for _, i := range town {
		for _, other := range slices.DeleteFunc(slices.Clone(neighbors[i]), inTown) {
			pairs = append(pairs, [2]id{i, other})
		}
	}
	tie := pairs[s.random.IntN(len(pairs))]
	for _, i := range town {
		s.bar(i, slices.DeleteFunc(slices.Clone(rest), func(other id) bool { return tie == [2]id{i, other} }), true, true, districtBlockTime)
	}
	for _, sides := range [][2][]id{{town, rest}, {rest, town}} {
		s.scan(200*time.Millisecond, districtBlockTime, func() func() {
			return s.asking("district", sides[0], []question{lookup, listFeeder}[s.random.IntN(2)], s.oneOf(sides[1]))
		})
	}
}
