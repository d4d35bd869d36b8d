package census

import (
	"math"
	"math/bits"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
)

const (
	// mates is how many gateways share a neighbor's cell at the depth that is counted.
	// With fewer the count is noisy, and with more the views begin to miss some.
	mates = 4
	// overlooked makes up for those that the views miss even so, as measured in the simulator.
	overlooked = 1.14
	// maxDepth is the length of a hint's top bits. Beyond 260,000 gateways the count grows noisy.
	maxDepth = 16
)

// count estimates how many gateways the overlay has, this one included.
//
// Bits are hashes, so the first d of them sort the fleet evenly into 2^d cells.
// A gateway's top levels link it to all of its own cell, if that is small enough,
// wherever their ids lie. So the neighbors' views are a head count of a few dozen
// cells from all over the fleet, and cost no message.
func count(table *overlay.Table) int {
	// One that is presumed dead has no view any more, and others may have given their verdicts on it.
	living := slices.DeleteFunc(slices.Clone(table.Neighbors), (*overlay.Neighbor).PresumedDead)
	return countAmong(living, table.Hints.Entries)
}

func countAmong(living overlay.Neighbors, hints []overlay.Hint) int {
	if len(living) == 0 {
		return 1
	}
	s := sampleOf(living, hints)
	depth := 0
	for depth < maxDepth && s.matesAt(depth+1) >= mates {
		depth++
	}
	estimate := s.fleetAt(depth)
	if above := s.matesAt(depth); above >= mates && depth < maxDepth {
		// Blending two depths keeps the estimate from jumping where the choice does.
		deeper := (above - mates) / (above - s.matesAt(depth+1))
		estimate += deeper * (s.fleetAt(depth+1) - estimate)
	}
	return max(int(math.Round(estimate)), 1+len(living))
}

// sample holds, for each depth, the cells that have a neighbor and the gateways known in them.
type sample struct {
	cells, known [maxDepth + 1]int
	// quarters says which cells at depth 2 have any gateway. The views name one in each that has.
	quarters [4]bool
}

func sampleOf(neighbors overlay.Neighbors, hints []overlay.Hint) (s sample) {
	tops := make([]uint16, len(neighbors))
	for i, n := range neighbors {
		tops[i] = overlay.TopBits(n.Bits)
		s.quarters[tops[i]>>(maxDepth-2)] = true
	}
	slices.Sort(tops)
	s.cells[0] = 1
	for i := 1; i < len(tops); i++ {
		if parted := shared(tops[i-1], tops[i]) + 1; parted <= maxDepth {
			s.cells[parted]++
		}
	}
	s.known[maxDepth] = len(tops)
	for i, hint := range hints {
		for len(neighbors) > 0 && neighbors[0].ID < hint.ID {
			neighbors = neighbors[1:]
		}
		if i > 0 && hints[i-1].ID == hint.ID || len(neighbors) > 0 && neighbors[0].ID == hint.ID {
			continue
		}
		s.quarters[hint.TopBits>>(maxDepth-2)] = true
		s.known[mostShared(tops, hint.TopBits)]++
	}
	for depth := range maxDepth {
		s.cells[depth+1] += s.cells[depth]
		s.known[maxDepth-1-depth] += s.known[maxDepth-depth]
	}
	return s
}

// mostShared returns the most leading bits that any of the sorted tops shares with another.
// Bits are random, so it bisects by arithmetic: the processor would guess half of any branches wrong.
func mostShared(tops []uint16, other uint16) int {
	at := 0
	for left := len(tops); left > 1; left -= left / 2 {
		below := (int(tops[at+left/2]) - int(other)) >> (bits.UintSize - 1)
		at += left / 2 & below
	}
	return max(shared(tops[at], other), shared(tops[min(at+1, len(tops)-1)], other))
}

func shared(a, b uint16) int { return bits.LeadingZeros16(a ^ b) }

// matesAt leaves out one gateway a cell, since the cells were chosen for having one.
func (s *sample) matesAt(depth int) float64 {
	return float64(s.known[depth]-s.cells[depth]) / float64(s.cells[depth])
}

func (s *sample) fleetAt(depth int) float64 {
	return float64(s.known[depth]) + overlooked*s.matesAt(depth)*float64(s.cellsAt(depth)-s.cells[depth])
}

// cellsAt leaves out those that are known to be empty. A handful whose bits begin alike would otherwise count as dozens.
func (s *sample) cellsAt(depth int) int {
	if depth < 2 {
		return s.cells[depth] // there is a neighbor in each half that has anyone else
	}
	cells := 0
	for _, occupied := range s.quarters {
		if occupied {
			cells += 1 << (depth - 2)
		}
	}
	return cells
}
