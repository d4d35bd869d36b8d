package why

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// So many are asked on each side, who heard a gateway most often, and so many of its kin, who are far from a storm that it was in.
	nearestAsked, kinAsked = 2, 6
)

// Witnesses picks some of the ids that would be a gateway's neighbors if all of these ran. They must be in order.
// Leaving ids out never parts two neighbors, so each was its neighbor whenever the two ran and reached each other.
func Witnesses(network string, id skipplus.ID, ids []skipplus.ID) (chosen []skipplus.ID) {
	own := skipplus.BitsOf(network, id)
	at, found := slices.BinarySearch(ids, id)
	left, right := slices.Clone(ids[:at]), ids[at:]
	if slices.Reverse(left); found {
		right = right[1:]
	}
	var further []skipplus.ID
	for _, side := range [...][]skipplus.ID{left, right} {
		walk := skipplus.NewWalk(own)
		var neighbors []skipplus.ID
		for _, other := range side {
			if walk.Pass(skipplus.BitsOf(network, other)) {
				neighbors = append(neighbors, other)
			}
		}
		nearest := min(len(neighbors), nearestAsked)
		chosen, further = append(chosen, neighbors[:nearest]...), append(further, neighbors[nearest:]...)
	}
	level := func(other skipplus.ID) int { return skipplus.Level(own, skipplus.BitsOf(network, other)) }
	slices.SortStableFunc(further, func(a, b skipplus.ID) int { return level(b) - level(a) })
	return append(chosen, further[:min(len(further), kinAsked)]...)
}
