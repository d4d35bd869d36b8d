package census

import (
	"iter"
	"math"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// In a small fleet, few gateways are out of sight, and an estimate from bits alone can be wrong by a third.
// The roster names them all. Each of its ids is in sight, is missed by a lookout that would notice it, or is hidden.
// Only the hidden are estimated, by those beside them, so a whole fleet is counted exactly.

const (
	// maxChecked is the longest roster that is gone through. Each id costs a hash, and in larger fleets the neighbors' votes even the noise out.
	maxChecked = 256
	// mostlyGone: a roster with so many ids for each running gateway says too little of where those are.
	mostlyGone = 3
	// A hidden id is judged by up to sampledBeside others on each side.
	sampledBeside = 2
)

// Roster is the fleet's ids as a census needs them.
type Roster interface {
	// Most returns how many gateways can run, which is very many if the roster may lack some.
	Most() int
	Within(ids skipplus.Range) iter.Seq[skipplus.ID]
}

// dropNoise corrects a size that was estimated before the roster was built, and is a little more than that allows.
// A size that is far more stays, since the roster may have been built anew in a part of the fleet.
func (c *Census) dropNoise() {
	most := c.roster.Most()
	slightly := !Reach{Now: most, Before: c.size}.fallen()
	if allInSight < most && most <= maxChecked && most < c.size && slightly {
		c.lowerSize(most)
	}
}

// lowerSize keeps earlier counts from bringing the old size back.
func (c *Census) lowerSize(size int) {
	for i := range c.counts {
		c.counts[i] = min(c.counts[i], size)
	}
	c.level = min(c.level, size)
	c.remember(size, c.sizeAt)
}

// checked is an id of the roster, or one in sight.
type checked struct {
	sighted
	// unseen: it is not in sight. hidden: nor would any lookout notice it.
	unseen, hidden bool
}

// countByRoster estimates how many of the roster's gateways are in the overlay, together with the others in sight.
func countByRoster(self *base.Self, roster Roster, sight []sighted) int {
	line := withUnseen(self, roster, sight)
	reveal(line)
	slices.Reverse(line)
	reveal(line)

	var runs []bool // of each that is not hidden
	var hiddenAt []int
	for _, g := range line {
		if g.hidden {
			hiddenAt = append(hiddenAt, len(runs))
		} else {
			runs = append(runs, !g.unseen && !g.gone)
		}
	}
	sum := float64(countTrue(runs))
	for _, at := range hiddenAt {
		beside := runs[max(at-sampledBeside, 0):min(at+sampledBeside, len(runs))]
		sum += float64(countTrue(beside)) / float64(len(beside))
	}
	return int(math.Round(sum))
}

// withUnseen adds the roster's other ids to those in sight, as hidden.
func withUnseen(self *base.Self, roster Roster, sight []sighted) []checked {
	line := make([]checked, 0, max(roster.Most(), len(sight)))
	for id := range roster.Within(skipplus.WholeLine) {
		for ; len(sight) > 0 && sight[0].id < id; sight = sight[1:] {
			line = append(line, checked{sighted: sight[0]})
		}
		if len(sight) == 0 || sight[0].id != id {
			line = append(line, checked{sighted{id: id, top: overlay.TopBits(self.BitsOf(id))}, true, true})
		}
	}
	for _, g := range sight {
		line = append(line, checked{sighted: g})
	}
	return line
}

// reveal finds the ids that a lookout would notice on its walk toward the end of the list.
func reveal(line []checked) {
	watching := make(lookouts, 0, maxLookouts)
	for i := range line {
		g := &line[i]
		if g.unseen {
			g.hidden = g.hidden && !slices.ContainsFunc(watching, func(l lookout) bool { return l.notices(g.top) })
			continue
		}
		watching.pass(g.top)
		if g.looks && len(watching) < maxLookouts {
			watching = watching.with(g.top)
		}
	}
}

func countTrue(all []bool) (count int) {
	for _, is := range all {
		if is {
			count++
		}
	}
	return count
}
