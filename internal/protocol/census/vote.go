package census

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// A gateway that counts about half of its fleet, or less, tells its neighbors how large that was.
//
// One count can be a quarter too high, so a side of just under half may take itself for the large one.
// The middle one of the neighbors' counts is within an eighth, and it is near half if most of them speak.
// And a newcomer to a side that is cut off, or one with an old disk, has only their word for the rest of the fleet.

const (
	// voteEvery is the least time between two counts for a vote.
	voteEvery = time.Second / 2
	// clearFor is the same while the count is over two thirds and all neighbors answer. Counts are the dearest part of a large storm.
	clearFor = 2 * time.Second
	// voteFor is how long views may go on changing after a verdict.
	voteFor = safety.Settling
	// stepsToDouble fits any size into a byte, to within 3%.
	stepsToDouble = 12
	// fewVoters are more than one with a wrong setting.
	fewVoters = 2
)

// vote is what the neighbors are told: the size in steps, or zero. Newcomers would keep junk in it for a day.
type vote struct {
	steps     base.Checked[uint8]
	countedAt base.Time
	// clearAt is when the last count was taken, if that was well clear of a vote.
	clearAt base.Time
}

// nearly reports whether the count is so near to half that others' word of a cut tips it.
func (r Reach) nearly() bool { return 5*r.Now < 3*r.Before }

// NoteVerdict follows a neighbor's verdict.
func (c *Census) NoteVerdict() { c.verdictAt = c.self.Now }

// Vote returns what the neighbors are told.
func (c *Census) Vote() uint8 { return c.vote.steps.Get() }

// HearVote takes in a neighbor's.
func HearVote(n *overlay.Neighbor, steps uint8) { n.Vote.Set(steps) }

// Revote counts again while the count may be changing, and reports whether the neighbors must be told.
func (c *Census) Revote() (changed bool) {
	v, now := &c.vote, c.self.Now
	if (now - v.countedAt).Abs() < voteEvery {
		return false
	}
	if v.countedAt = now; !c.changing() {
		return false
	}
	reach, earlier := Reach{Before: c.knownSize()}, c.Vote()
	switch {
	case c.missesSome():
		// The quick among the lost are denied long before the slow are presumed dead.
		if reach.Now = c.countWithout(suspected); reach.fallen() {
			reach.Now = min(reach.Now, c.count()) // with fewer views, that count is the rougher
		}
	case (now-v.clearAt).Abs() < clearFor && c.saidSize() == 0:
		return false
	default:
		reach.Now = c.count()
	}
	if v.steps, v.clearAt = (base.Checked[uint8]{}), base.LongAgo; 3*reach.Now > 2*reach.Before {
		v.clearAt = now
	}
	// A handful count one another exactly. There only newcomers listen, and they ask, unless they have started together with this gateway.
	handful := reach.Before <= safety.SiteSize
	if (2*reach.Now < reach.Before || reach.nearly() && !handful) && (c.self.Joined || c.saidSize() > 0) {
		v.steps.Set(uint8(min(math.Round(stepsToDouble*math.Log2(float64(reach.Before))), math.MaxUint8)))
	}
	ofMore := middleSize([]uint8{earlier}) > safety.SiteSize // They were told of that vote, before many were retired.
	return (earlier > 0) != (c.Vote() > 0) && (!handful || c.returning() || ofMore)
}

// knownSize is the fleet's, or zero. It leaves out the present count, which junk in the views may swell.
func (c *Census) knownSize() int {
	switch {
	case c.expected.size > 0:
		return c.expected.size
	case c.counted && c.intact():
		return c.activeSize()
	}
	return c.saidSize()
}

// returning reports whether this gateway has rejoined a fleet of known size so lately that the audits have too few counts.
func (c *Census) returning() bool {
	return c.self.Joined && max(c.expected.saved, c.expected.size) > 0 && c.counts[len(c.counts)-1] == 0
}

// gainsaid reports whether most acknowledged neighbors see no cut, and not all have only just joined. A quick vote could then pass for a majority among those who join with this gateway.
func (c *Census) gainsaid() bool {
	ranBefore := func(n *overlay.Neighbor) bool { return !n.Joining && !n.Fellow && !n.Doubted() }
	steps, without := c.votes()
	return without > len(steps) && slices.ContainsFunc(c.table.Neighbors, ranBefore)
}

// changing reports whether a count is worth its cost. A fall by goodbyes shows in the audits and the neighbors' votes.
func (c *Census) changing() bool {
	audited := Reach{Now: c.counts[0], Before: max(c.activeSize(), c.expected.size)}
	return c.Vote() > 0 || c.dying() || c.returning() && c.counts[0] == 0 && !c.gainsaid() || c.counts[0] > 0 && audited.fallen() || c.saidSize() > 0
}

// dying reports whether neighbors are silent, or have lately had their verdicts.
func (c *Census) dying() bool {
	return (c.self.Now-c.verdictAt).Abs() < voteFor || c.missesSome()
}

func (c *Census) missesSome() bool {
	return slices.ContainsFunc(c.table.Neighbors, func(n *overlay.Neighbor) bool { return suspected.silent(n, c.self.Now) })
}

// votes returns those of the acknowledged neighbors that answer, and how many of them have none.
func (c *Census) votes() (steps []uint8, without int) {
	for _, n := range c.table.Neighbors {
		switch {
		case n.Joining || overdue(n, c.self.Now):
		case n.Vote.Get() > 0:
			steps = append(steps, n.Vote.Get())
		default:
			without++
		}
	}
	return steps, without
}

// saidSize returns the fleet's size by the word of most neighbors, or zero. One with a wrong size is outvoted.
func (c *Census) saidSize() int {
	if steps, without := c.votes(); len(steps) > without {
		return middleSize(steps)
	}
	return 0
}

// middleSize returns the size that the middle vote stands for, or zero if there is none.
func middleSize(steps []uint8) int {
	if len(steps) == 0 {
		return 0
	}
	slices.Sort(steps)
	return int(math.Round(math.Exp2(float64(steps[(len(steps)-1)/2]) / stepsToDouble)))
}

// heededSize is the neighbors' word if this gateway has no size, or has only ever counted a part of that: it is new, or was off while the fleet grew.
// The word of most is enough. So is that of a few, if the roster has as many ids.
func (c *Census) heededSize() int {
	steps, without := c.votes()
	said := middleSize(steps)
	believed := len(steps) > without || len(steps) >= fewVoters && !(Reach{Now: c.self.Listed, Before: said}).fallen()
	if believed && (!c.counted || (Reach{Now: c.size, Before: said}).nearly()) {
		return said
	}
	return 0
}

// inherit has a newcomer remember the word of most. Any other only heeds it while it is said.
// If all kept and repeated it, a fleet that had shrunk would hand its old size round for ever.
func (c *Census) inherit() {
	newcomer := !c.counted || c.expected.newcomer
	if said := min(c.saidSize(), c.heededSize()); newcomer && said > c.size && c.self.Joined && c.intact() {
		c.counted, c.glanced, c.expected.newcomer = true, false, false
		c.remember(said, c.self.Now)
	}
}

// outvoted reports whether most neighbors are near half, and this gateway's own count has fallen enough to believe them.
// While some are on trial, or just were, a third will do, of whom this gateway may be one.
func (c *Census) outvoted(r Reach) bool {
	inTrial := c.missesSome() || (c.self.Now-c.verdictAt).Abs() < safety.LongestRoundTrip
	if inTrial && c.allButHalved(r.Before) {
		return true
	}
	if r.Before <= safety.SiteSize {
		return c.Vote() > 0 // a handful need no second opinion
	}
	short := func(count int) bool { return 6*count < 5*r.Before }
	agrees := c.Vote() > 0 || r.nearly()
	steps, without := c.votes()
	if inTrial {
		// The first denials come before all have voted, this gateway too, and before slow neighbors' views have changed.
		aThird := func(voters int) bool { return voters >= fewVoters && 2*voters >= without }
		if aThird(len(steps) + 1) {
			r.Now = min(r.Now, c.countWithout(suspected))
			return agrees || r.nearly() || aThird(len(steps)) && short(r.Now)
		}
	}
	if agrees {
		return len(steps)+1 >= without
	}
	return short(r.Now) && len(steps) > without
}

// dipsAlone reports whether this gateway's estimate is a little under half, while nearly all its neighbors answer and count over three fifths.
// Some do so after a storm that takes a third, and each would have the answers of many origins marked.
func (c *Census) dipsAlone(r Reach) bool {
	if 2*r.Now >= r.Before || 5*r.Now < 2*r.Before || r.Before <= maxChecked {
		return false
	}
	_, without := c.votes()
	return 3*without >= 2*len(c.table.Neighbors)
}

// allButHalved reports whether the count without suspects is within a ninth of half. A slow gateway or two that have yet to be missed make up that much.
func (c *Census) allButHalved(size int) bool {
	worthACount := c.Vote() > 0 || size <= safety.SiteSize
	return size > allInSight && size <= maxChecked && worthACount && 9*c.countWithout(suspected) < 5*size
}
