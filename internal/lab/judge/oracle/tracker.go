package oracle

import "slices"

const maxLevels = 64

// Absent is the overlay of a gateway that is in none.
const Absent = -1

// Tracker follows SKIP+ as gateways come, go and split into separate overlays.
// A gateway is known by its place in id order.
type Tracker struct {
	bits      []uint64
	levels    []level
	overlays  []int32
	neighbors [][]int32
	scratch   []int32
}

// level lays the whole fleet out for one level: those that share that many
// bits stand together, in id order.
type level struct{ line, place []int32 }

// NewTracker takes the bits of a fleet in id order. All start out absent.
func NewTracker(bits []uint64) *Tracker {
	t := &Tracker{bits: bits, overlays: slices.Repeat([]int32{Absent}, len(bits)), neighbors: make([][]int32, len(bits))}
	line := make([]int32, len(bits))
	for i := range line {
		line[i] = int32(i)
	}
	for shared := true; shared && len(t.levels) < maxLevels; {
		place := make([]int32, len(line))
		for i, gateway := range line {
			place[gateway] = int32(i)
		}
		t.levels = append(t.levels, level{line, place})
		line, shared = t.split(line, len(t.levels)-1)
	}
	return t
}

// split lays out the level above depth, and reports whether anyone has company there.
func (t *Tracker) split(line []int32, depth int) (above []int32, shared bool) {
	var halves [2][]int32
	for _, gateway := range line {
		half := &halves[t.nextBit(gateway, depth)]
		shared = shared || len(*half) > 0 && t.share(gateway, (*half)[len(*half)-1], depth)
		*half = append(*half, gateway)
	}
	return append(halves[0], halves[1]...), shared
}

func (t *Tracker) nextBit(gateway int32, depth int) uint64 {
	return t.bits[gateway] >> (maxLevels - 1 - depth) & 1
}

func (t *Tracker) share(a, b int32, depth int) bool {
	return (t.bits[a]^t.bits[b])>>(maxLevels-depth) == 0
}

// Neighbors returns a gateway's neighbors in id order. The caller must not change them.
func (t *Tracker) Neighbors(gateway int32) []int32 { return t.neighbors[gateway] }

// Regroup gives each gateway's overlay: a number below the fleet's size, or
// Absent. It calls changed for each gateway whose neighbors are no longer old.
//
// The cost follows the change. Two walks first differ at a gateway that moved,
// and the relation is symmetric, so only the movers' neighbors need a new walk.
func (t *Tracker) Regroup(overlays []int32, changed func(gateway int32, old []int32)) {
	before := t.overlays
	t.overlays = slices.Clone(overlays)
	extents := extentsOf(overlays)
	rewalk := func(gateway int32) {
		var found []int32
		if overlay := overlays[gateway]; overlay != Absent {
			found = t.walk(gateway, extents[overlay])
		}
		if old := t.neighbors[gateway]; !slices.Equal(old, found) {
			t.neighbors[gateway] = slices.Clone(found)
			changed(gateway, old)
		}
	}
	touched := make([]bool, len(overlays))
	touch := func(gateway int32) {
		for _, neighbor := range t.neighbors[gateway] {
			touched[neighbor] = true
		}
	}
	for gateway := range int32(len(overlays)) {
		if overlays[gateway] != before[gateway] {
			touch(gateway)
			rewalk(gateway)
			touch(gateway)
		}
	}
	for gateway := range int32(len(overlays)) {
		if touched[gateway] && overlays[gateway] == before[gateway] {
			rewalk(gateway)
		}
	}
}

// extent bounds an overlay on the line, so that walks in a small one end early.
type extent struct{ from, past int32 }

func extentsOf(overlays []int32) []extent {
	extents := make([]extent, len(overlays))
	for gateway, overlay := range overlays {
		if overlay == Absent {
			continue
		}
		if extents[overlay].past == 0 {
			extents[overlay].from = int32(gateway)
		}
		extents[overlay].past = int32(gateway) + 1
	}
	return extents
}

// walk is the definition. At each level, among those that share that many bits,
// go each way until both values of the next bit have been seen. All that are
// passed are neighbors. The result is valid until the next walk.
func (t *Tracker) walk(gateway int32, within extent) []int32 {
	found := t.scratch[:0]
	for depth, level := range t.levels {
		below := len(found)
		for _, step := range [...]int{-1, +1} {
			var seen [2]bool
			for at := int(level.place[gateway]) + step; at >= 0 && at < len(level.line) && seen != [2]bool{true, true}; at += step {
				other := level.line[at]
				if !t.share(gateway, other, depth) || other < within.from || other >= within.past {
					break
				}
				if t.overlays[other] == t.overlays[gateway] {
					seen[t.nextBit(other, depth)] = true
					found = append(found, other)
				}
			}
		}
		if len(found) == below {
			break
		}
	}
	t.scratch = found
	slices.Sort(found)
	return slices.Compact(found)
}
