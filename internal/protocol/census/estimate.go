package census

import (
	"cmp"
	"math"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// allTops is how many values a hint's top bits can have. Beyond 260,000 gateways they are too few, and the count grows noisy.
	allTops = 1 << 16
	// maxLookouts bounds the work where junk has swollen the table.
	maxLookouts = 96
	// With no more than allInSight in sight, there is seldom another. An estimate could only add one too many.
	allInSight = safety.SiteSize / 2
	// The views of slow neighbors can be done without if they are one in slowOneIn at most.
	slowOneIn = 3
	// A span mostly narrows once three gateways have come into it. After mostDue, that is overdue.
	mostDue = 6
	// In a fleet of over dearAbove, a count takes as long as several datagrams.
	dearAbove = 1024
)

// latest is the last count, when it last held, and the fingerprint that the table had then.
type latest struct {
	count int
	at    base.Time
	table uint64
}

// Clear reports whether a large fleet has just been counted as well over half of what it was.
// Its views keep changing through a storm and a return, so only what an answer or a vote rests on is then worth another count.
func (c *Census) Clear() bool {
	last := c.latest.Get()
	if !c.counted || c.size <= dearAbove || (c.self.Now-last.at).Abs() >= clearFor {
		return false
	}
	return 3*last.count > 2*max(c.size, c.expected.size, c.heededSize())
}

// count counts again only if the table has changed, since every answer may ask.
func (c *Census) count() int {
	last := c.latest.Get()
	if table := fingerprint(c.table) + uint64(c.roster.Most()); table != last.table {
		last.count, last.table = c.countWithout(presumed), table
	}
	last.at = c.self.Now
	c.latest.Set(last)
	// A handful are marked below exactly half, where one too many matters. No more can run than the roster has.
	if listed := c.self.Listed; listed <= safety.SiteSize && 2*last.count <= 3*listed {
		return min(last.count, listed)
	}
	return last.count
}

// countWithout counts afresh, with the roster's help if that is short enough.
func (c *Census) countWithout(leftOut absence) int {
	estimate, listed := count(c.self, c.table, leftOut), c.roster.Most()
	if estimate <= allInSight || listed > min(maxChecked, mostlyGone*estimate) {
		return estimate
	}
	sight, _ := inSight(c.self, c.table, leftOut)
	byRoster := countByRoster(c.self, c.roster, sight)
	if leftOut == suspected {
		return max(byRoster, estimate) // views that are being repaired lack some of the living, whom the roster takes for gone
	}
	return byRoster
}

// fingerprint covers all that a count reads.
func fingerprint(table *overlay.Table) uint64 {
	const odd = 0x9e3779b97f4a7c15
	sum := uint64(odd)
	for i := range table.Hints.Entries {
		sum += uint64(table.Hints.Entries[i].ID) ^ uint64(table.Hints.Entries[i].TopBits)*odd
	}
	for _, n := range table.Neighbors {
		if sum = sum*odd + uint64(n.Bits); n.PresumedDead() {
			sum++
		} else if n.ViewCurrent() {
			sum--
		}
		if n.Joining {
			sum = ^sum
		}
	}
	return sum
}

// absence is how sure it must be that a gateway has gone, for it to be left out of a count.
type absence uint8

const (
	// presumed: it is a neighbor that is presumed dead, or no view lists it.
	presumed absence = iota
	// suspected: it is a neighbor that has been missed for longer than a fade, or another gateway has lately missed it.
	// Views that may be older than the first denials count for nothing.
	suspected
)

// silent reports whether a neighbor is gone, as far as that is sure.
func (a absence) silent(n *overlay.Neighbor, now base.Time) bool {
	return n.PresumedDead() || a == suspected && overdue(n, now) && now-n.HeardAt() > safety.LongestFade
}

// outdated returns the slots of the neighbors whose views may still list many who have gone.
// A slow gateway misses those only seconds after the quick have denied them.
func (a absence) outdated(table *overlay.Table, now base.Time) (slots []uint16) {
	if a != suspected {
		return nil
	}
	var slow []uint16
	for _, n := range table.Neighbors {
		if a.silent(n, now) {
			slots = append(slots, n.Slot)
		} else if table.PaceOf(n.ID) != overlay.Usual {
			slow = append(slow, n.Slot)
		}
	}
	if slowOneIn*len(slow) > len(table.Neighbors)-len(slots) {
		return slots // the other views are too few for a count
	}
	return append(slots, slow...)
}

// overdue reports whether a neighbor's echo is. A slow one becomes a suspect only after the quick are denied.
func overdue(n *overlay.Neighbor, now base.Time) bool {
	return n.Doubted() || n.Probing() && !n.Lagging() && now-n.Challenge().FirstAt > max(safety.LongestFade, n.EchoTakes()*5/4)
}

// count estimates how many gateways the overlay has, this one included. It costs no message.
//
// This gateway and its neighbors are lookouts: at each place on the line, each would know of a gateway whose bits begin as its own do,
// and the farther off, the more bits that takes. Bits are hashes, so the share of all bits that some lookout would notice there is the chance
// of being in sight. Each gateway in sight stands for one over that chance. So a few dozen are mostly counted exactly, and any fleet with a standard error of about 8%.
func count(self *base.Self, table *overlay.Table, leftOut absence) int {
	sight, own := inSight(self, table, leftOut)
	living := 0
	for _, g := range sight {
		if !g.gone {
			living++
		}
	}
	if living <= allInSight {
		return living
	}
	large := self.Listed > maxChecked
	right := countBeyond(sight, own, large)
	slices.Reverse(sight)
	return max(living, int(math.Round(1+right+countBeyond(sight, len(sight)-1-own, large))))
}

// sighted is a gateway that this one knows of.
type sighted struct {
	id  skipplus.ID
	top uint16
	// gone: it is left out. looks: all its neighbors are in sight too.
	gone, looks bool
}

// inSight lists this gateway, its neighbors and theirs in id order, and says where this one is.
func inSight(self *base.Self, table *overlay.Table, leftOut absence) (sight []sighted, own int) {
	hints, tick, looksOut := table.Hints.Entries, overlay.TickOf(self.Now), lookingOut(table)
	outdated := leftOut.outdated(table, self.Now)
	if len(outdated) > 0 {
		hints = slices.DeleteFunc(slices.Clone(hints), func(h overlay.Hint) bool {
			return slices.Contains(outdated, h.Holder) && !h.Shunned(tick)
		})
	}
	hinted := func(h *overlay.Hint) sighted {
		return sighted{id: h.ID, top: h.TopBits, gone: leftOut == suspected && h.Shunned(tick)}
	}
	sight = make([]sighted, 0, len(hints)+len(table.Neighbors)+1)
	addHintsBefore := func(id skipplus.ID) {
		for ; len(hints) > 0 && hints[0].ID <= id; hints = hints[1:] {
			if h := hints[0]; h.ID != id && (len(hints) == 1 || hints[1].ID != h.ID) {
				sight = append(sight, hinted(&h))
			}
		}
	}
	addNeighbors := func(neighbors overlay.Neighbors) {
		for _, n := range neighbors {
			addHintsBefore(n.ID)
			gone := leftOut.silent(n, self.Now)
			looks := !gone && looksOut(n) && !slices.Contains(outdated, n.Slot)
			sight = append(sight, sighted{n.ID, overlay.TopBits(n.Bits), gone, looks})
		}
	}
	lower, _ := slices.BinarySearchFunc(table.Neighbors, self.ID, func(n *overlay.Neighbor, id skipplus.ID) int { return cmp.Compare(n.ID, id) })
	addNeighbors(table.Neighbors[:lower])
	addHintsBefore(self.ID)
	sight, own = append(sight, sighted{id: self.ID, top: overlay.TopBits(self.Bits), looks: true}), len(sight)
	addNeighbors(table.Neighbors[lower:])
	for i, h := range hints {
		if i == 0 || hints[i-1].ID != h.ID {
			sight = append(sight, hinted(&h))
		}
	}
	return sight, own
}

// lookingOut returns the test of whether a neighbor's view shows all that its walk passes. A joiner's is at first so short that it would
// hide its part of the line. Its word alone does not tell, since a far one is heard so seldom that it seems to be joining for minutes.
func lookingOut(table *overlay.Table) func(*overlay.Neighbor) bool {
	var sizes [1 << 8]int
	for i := range table.Hints.Entries {
		sizes[uint8(table.Hints.Entries[i].Holder)]++
	}
	return func(n *overlay.Neighbor) bool {
		short := 4*sizes[uint8(n.Slot)]*len(table.Neighbors) < 3*len(table.Hints.Entries)
		return n.ViewCurrent() && (!n.Joining || !short)
	}
}

// countBeyond estimates how many gateways lie past the one at a place in a list.
// In a large fleet, it allows for gaps in the views.
func countBeyond(sight []sighted, own int, large bool) (sum float64) {
	watching := make(lookouts, 0, maxLookouts)
	chance := uint32(0) // zero while it is out of date
	for i, g := range sight {
		counts := i > own && !g.gone
		if counts && chance == 0 {
			chance = watching.covered()
		}
		noticed, narrowed := watching.pass(g.top)
		if noticed && counts {
			sum += allTops / float64(chance)
			narrowed = large && watching.closeGaps(chance) || narrowed
		}
		if narrowed {
			chance = 0
		}
		if g.looks && (len(watching) < maxLookouts || i == own) {
			watching, chance = watching.with(g.top), 0
		}
	}
	return sum
}

// lookout is one gateway's SKIP+ walk. It would notice, next, the span of top bits that has its own.
type lookout struct {
	top, span uint32
	// from is where the first span begins, of this lookout's and the later ones'.
	from uint32
	// due is how many gateways should have come into the span, by the estimate.
	due  float32
	walk skipplus.Walk
}

// pass reports whether the span has narrowed.
func (l *lookout) pass(top uint16) bool {
	l.walk.Pass(bitsOf(top))
	span := uint32(overlay.TopBits(l.walk.Spread())) + 1
	if span == l.span {
		return false
	}
	l.span, l.due = span, 0
	return true
}

func (l *lookout) notices(top uint16) bool { return l.top^uint32(top) < l.span }

// lookouts are in the order of their bits.
type lookouts []lookout

func bitsOf(top uint16) skipplus.Bits { return skipplus.Bits(top) << 48 }

func (ls lookouts) with(top uint16) lookouts {
	at, _ := slices.BinarySearchFunc(ls, uint32(top), func(l lookout, top uint32) int { return cmp.Compare(l.top, top) })
	return slices.Insert(ls, at, lookout{top: uint32(top), span: allTops, walk: skipplus.NewWalk(bitsOf(top))})
}

// pass moves all walks past a gateway, and reports whether any has noticed it, and whether any span has narrowed.
func (ls lookouts) pass(top uint16) (noticed, narrowed bool) {
	for i := range ls {
		if l := &ls[i]; l.notices(top) {
			noticed, narrowed = true, l.pass(top) || narrowed
		}
	}
	return noticed, narrowed
}

// closeGaps follows a gateway that was counted with this chance. It halves each span that is overdue, as if a gateway
// had come into either half, and reports whether there was one.
//
// A lookout that has dropped a dead neighbor, and has yet to find the next, seems to watch a wide span for the rest of
// the line. One such can take two thirds off the count. To rely on it for less leaves the estimate fair in any case.
func (ls lookouts) closeGaps(chance uint32) (narrowed bool) {
	share := 1 / float32(chance)
	for i := range ls {
		l := &ls[i]
		if l.due += float32(float32(l.span) * share); l.due > mostDue {
			top, span := l.top, l.span
			l.pass(uint16(top ^ span/2))
			l.pass(uint16(top ^ span/4))
			narrowed = true
		}
	}
	return narrowed
}

// covered is how many top bits some lookout would notice. Of two spans, either one holds the other or they do not overlap.
// So each adds what lies past the earlier ones, if it is taken to begin with the first of the later ones. That needs no branch.
func (ls lookouts) covered() (sum uint32) {
	from := uint32(allTops)
	for i := len(ls) - 1; i >= 0; i-- {
		l := &ls[i]
		from = min(from, l.top&^(l.span-1))
		l.from = from
	}
	end := uint32(0)
	for i := range ls {
		l := &ls[i]
		from, end = max(l.from, end), max(end, (l.top|(l.span-1))+1)
		sum += end - from
	}
	return sum
}
