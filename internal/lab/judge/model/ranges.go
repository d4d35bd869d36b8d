package model

import (
	"maps"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// maxGateways is more than a search can finish.
const maxGateways = 6

// ranges is all that a fleet's bits decide: whom each gateway wants as neighbors, for each set of others that end its ranges.
type ranges [maxGateways][1 << maxGateways]set

func rangesOf(bits []skipplus.Bits) (r ranges) {
	for own := range bits {
		for ending := range 1 << len(bits) {
			for _, side := range [...]int{-1, 1} {
				walk := skipplus.NewWalk(bits[own])
				for g := own + side; g >= 0 && g < len(bits); g += side {
					if r[own][ending].put(g, walk.Wants(bits[g])); set(ending).has(g) {
						walk.Pass(bits[g])
					}
				}
			}
		}
	}
	return r
}

// patterns returns bits for a fleet, one choice for each way in which its ranges can differ.
func patterns(size int) [][]skipplus.Bits {
	distinct, bits := map[ranges][]skipplus.Bits{}, make([]skipplus.Bits, size)
	// A group that shares its bits so far either splits at the next, or shares all the rest. A level at which it does not split
	// makes all its members neighbors, whatever follows. A group of up to three are all neighbors anyway.
	var assign func(groups []set, levels []int)
	assign = func(groups []set, levels []int) {
		if len(groups) == 0 {
			if r := rangesOf(bits); distinct[r] == nil {
				distinct[r] = slices.Clone(bits)
			}
			return
		}
		group, level := groups[0], levels[0]
		assign(groups[1:], levels[1:])
		// Which half has the ones makes no difference, so the first member keeps a zero.
		rest := group & (group - 1)
		for ones := rest; ones != 0 && group.len() > 3; ones = (ones - 1) & rest {
			flip := func() {
				for g := range ones.all() {
					bits[g] ^= 1 << (63 - level)
				}
			}
			flip()
			assign(append([]set{ones, group &^ ones}, groups[1:]...), append([]int{level + 1, level + 1}, levels[1:]...))
			flip()
		}
	}
	assign([]set{only(size) - 1}, []int{0})
	return slices.SortedFunc(maps.Values(distinct), slices.Compare)
}
