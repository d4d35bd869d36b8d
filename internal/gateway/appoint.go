package gateway

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/skipplus"
	"fernmoor.example/fernmoor/internal/wire"
)

// Loads, in budgets.
const (
	// Above hotLoad a gateway appoints deputies.
	hotLoad = 0.7
	// deputyLoad is what each deputy is meant to carry, and pollLoad what all their polls cost their subject.
	deputyLoad = 0.5
	pollLoad   = 0.65
	// fullLinkLoad is about the rate of queries that fills a link. More cannot be seen, only guessed.
	fullLinkLoad = 2.5
)

const (
	// With fewer than minNeighbors the fleet is too small for deputies to be worth their hops.
	minNeighbors      = 8
	minDeputies       = 6
	maxDeputies       = 32
	gatewaysPerDeputy = 250
	// A shield is renewed after two thirds of its life, and changed at most every shieldGap.
	shieldGap = 300 * time.Millisecond
	// mendingFor is the life of a shield that stops queries.
	mendingFor = 2 * time.Second
)

// ownShield returns this gateway's shield over itself, which has no deputies until it is hot.
func (g *Gateway) ownShield() *shield {
	s := g.shieldOf(g.id)
	if s == nil {
		s = &shield{Shield: wire.Shield{Subject: g.id}}
		g.shields = append(g.shields, s)
	}
	if len(s.Deputies) == 0 {
		s.until = g.now + shieldLife
	}
	return s
}

// reviewOwnShield issues a shield when the gateway becomes hot, and again when
// the one in force no longer fits. It returns when to look again.
func (g *Gateway) reviewOwnShield() Time {
	s := g.shieldOf(g.id)
	if s == nil || len(g.neighbors) < minNeighbors {
		return never
	}
	if s.until <= g.now {
		s.Deputies = nil
	}
	if g.now >= s.reviewAt || s.reviewAt > g.now+shieldGap {
		var count int
		if len(s.Deputies) == 0 {
			count = g.firstDeputies()
		} else {
			count, s.reviewAt = g.nextDeputies(s), g.now+g.config.Round
		}
		if count > 0 {
			g.issueShield(s, count)
			s.reviewAt = g.now + shieldGap
		}
	}
	if len(s.Deputies) == 0 {
		return never
	}
	return s.reviewAt
}

// firstDeputies returns how many deputies a gateway without any needs, or zero.
func (g *Gateway) firstDeputies() int {
	h := &g.heat
	demand, cost := g.budgets(&h.demand), g.budgets(&h.cost)
	arrivals := float64(g.config.Round) / float64(max(h.spacing, 1)) / float64(g.gate.budget())
	switch {
	case arrivals > fullLinkLoad && cost > hotLoad/4:
		// At once, while there is budget left to say so. The link hides how large the crowd is.
		return maxDeputies * 3 / 4
	case cost > hotLoad || cost > hotLoad/2 && g.busy() || demand > 2*hotLoad:
		return g.deputiesFor(max(demand, arrivals))
	}
	return 0
}

// nextDeputies returns how many deputies a new edition should name, or zero if the one in force will do.
func (g *Gateway) nextDeputies(s *shield) int {
	h := &g.heat
	demand, age, life := g.budgets(&h.demand), g.now-h.issuedAt, Time(s.LifeMillis)*time.Millisecond
	count, have, aging := g.deputiesFor(demand), len(s.Deputies), age > life*2/3
	switch mending := g.mending(); {
	case s.isMending() && mending == [2]bool{}:
		// The demand was held back, and will return all at once. Only the size of the fleet hints at it.
		return min(max(int(g.fleetSize())/gatewaysPerDeputy, have), maxDeputies)
	case s.isMending():
		if aging || s.Mending != mending || !spans(s.Territory, g.territory()) {
			return max(count, have)
		}
	case h.demand.at < h.issuedAt+shieldGap:
		// Nobody has asked since, so it is left to expire.
	case slices.ContainsFunc(s.Deputies, g.unfit):
		return max(count, have-1)
	case demand <= hotLoad:
	case g.overwhelmed() && !s.Crowded || g.swamped() && !s.Swamped:
		return count
	case aging || age > life/4 && (count < have*3/4 || s.Crowded && !g.overwhelmed() || s.Swamped && !g.swamped()):
		return count
	case count*5 > max(have, h.sought)*6 || s.Territory != g.territory() || mending != [2]bool{} && g.askedOfGaps():
		return max(count, have)
	}
	return 0
}

func spans(outer, inner skipplus.Range) bool {
	return outer.From <= inner.From && inner.To <= outer.To
}

func (g *Gateway) deputiesFor(demand float64) int {
	if g.heat.mostlyGaps() {
		demand /= gapCost // a deputy answers for both flanks in one datagram
	}
	if g.overwhelmed() {
		demand *= 0.7 // second copies are dropped, and some retries take their place
	}
	return min(max(int(demand/deputyLoad)+2, minDeputies), maxDeputies)
}

func (g *Gateway) overwhelmed() bool {
	return g.budgets(&g.heat.demand) > 1.25*maxDeputies*deputyLoad
}

func (g *Gateway) swamped() bool { return g.budgets(&g.heat.demand) > 5*maxDeputies*deputyLoad }

// askedOfGaps reports whether the crowd wants more than this gateway's own address.
func (g *Gateway) askedOfGaps() bool { return g.heat.costEach() > 1.2 }

func (g *Gateway) issueShield(s *shield, deputies int) {
	h := &g.heat
	h.edition, h.issuedAt, h.sought = h.edition+1, g.now, deputies
	var mending [2]bool
	wasMending := s.isMending()
	if g.askedOfGaps() || wasMending {
		mending = g.mending()
	}
	s.Shield = wire.Shield{Subject: g.id, Edition: h.edition, Territory: g.territory(), Mending: mending, Deputies: g.appoint(s.Deputies, deputies)}
	if g.swamped() || wasMending && deputies == maxDeputies {
		h.swampedAt = g.now
	}
	s.Swamped = h.swampedAt != 0 && (g.now-h.swampedAt).Abs() < mendingFor
	s.Crowded = s.Swamped || g.overwhelmed()
	life := shieldLife
	if s.isMending() {
		life = mendingFor
	}
	pollCost := h.costEach()
	if s.members > fanOut && !h.mostlyGaps() {
		pollCost *= 2 // its own polls of the range take the other half
	}
	pollEvery := Time(float64(len(s.Deputies)) * pollCost * float64(g.config.Round) / (pollLoad * float64(g.gate.budget())))
	s.PollMillis, s.LifeMillis, s.until = uint16(min(pollEvery, waitFor/2).Milliseconds()), uint16(life.Milliseconds()), g.now+life
	// The nearest first: their neighbors send the most.
	for _, n := range g.neighborsByLevel() {
		if !n.doubted {
			g.post(&g.notices, n.Address, &s.Shield)
		}
	}
}

func (g *Gateway) neighborsByLevel() []*neighbor {
	return slices.SortedStableFunc(slices.Values(g.neighbors), func(a, b *neighbor) int {
		return skipplus.Level(g.bits, a.bits) - skipplus.Level(g.bits, b.bits)
	})
}

// appoint keeps the deputies that still answer, and draws the rest from the
// hints that lie far away, where little of this gateway's other traffic passes.
func (g *Gateway) appoint(current []wire.Pointer, count int) []wire.Pointer {
	var deputies []wire.Pointer
	for _, deputy := range current {
		if !g.unfit(deputy) {
			deputies = append(deputies, deputy)
		} else if g.knows(deputy.ID) {
			g.missedHop(deputy)
		}
	}
	deputies = deputies[:min(len(deputies), count)]
	here, size := g.hints.search(g.id), len(g.hints.entries)
	if g.inStorm() {
		// Hints may be dead without anyone knowing yet, so those just heard from go first.
		for _, n := range slices.Backward(g.neighborsByLevel()) {
			if len(deputies) < count && g.now-n.heardAt < g.hedgeAfter() && !n.suspect(g.now) && !slices.Contains(deputies, n.Pointer) {
				deputies = append(deputies, n.Pointer)
			}
		}
	}
	for range 8 * min(count, size) {
		if len(deputies) == count {
			break
		}
		i := g.random.IntN(size)
		h := &g.hints.entries[i]
		far := i < here/2 || i >= (here+size)/2
		if far && h.id != g.id && !h.shunned(tickOf(g.now)) && g.shieldOf(h.id) == nil && !slices.Contains(deputies, g.hints.pointer(*h)) {
			deputies = append(deputies, g.hints.pointer(*h))
		}
	}
	slices.SortFunc(deputies, comparePointers)
	polls := map[skipplus.ID]Time{}
	for _, deputy := range deputies {
		if polls[deputy.ID] = g.heat.polledAt[deputy.ID]; !slices.Contains(current, deputy) {
			polls[deputy.ID] = g.now + 2*shieldGap // the time for the shield to spread
		}
	}
	g.heat.polledAt = polls
	return deputies
}

func (g *Gateway) notePoll(from *sender, q *wire.Query) {
	h := &g.heat
	if at, deputy := h.polledAt[from.ID]; deputy && q.Direct {
		h.polledAt[from.ID], h.polledDemand = max(at, g.now), h.demand.levelAt(g.now)
	}
}

// unfit reports whether a deputy seems to be gone. Its polls stopping tells that sooner than any probe.
func (g *Gateway) unfit(deputy wire.Pointer) bool {
	const missedQueries = 12
	h := &g.heat
	// Gathered queries count by weight, but come in fewer datagrams.
	perDeputy := min(h.polledDemand, maxDeputies*deputyLoad*float64(g.gate.budget())) / float64(max(len(h.polledAt), 1)) / h.costEach()
	s := g.shieldOf(g.id)
	silence := g.now - h.polledAt[deputy.ID] - 2*Time(s.PollMillis)*time.Millisecond
	return !g.knows(deputy.ID) || !s.isMending() && !g.flooded() && perDeputy*float64(silence)/float64(rateMemory) > missedQueries
}

// territory returns the ids between the nearest neighbors that answer.
func (g *Gateway) territory() skipplus.Range {
	ends := [...]skipplus.ID{left: 0, right: skipplus.MaxID}
	for _, side := range bothSides {
		for n := range g.neighbors.outward(g.id, side) {
			if !n.doubted {
				ends[side] = n.ID - skipplus.ID(side.step())
				break
			}
		}
	}
	return skipplus.Range{From: ends[left], To: ends[right]}
}

// mending reports, for each side, whether the claim falls short of a neighbor that answers.
func (g *Gateway) mending() (sides [2]bool) {
	for _, side := range bothSides {
		if n := g.adjacent(side); n == nil {
			sides[side] = g.gaps.claims[side].Kind != wire.BoundEnd
		} else {
			sides[side] = n.doubted || g.gaps.claims[side] != wire.BoundAt(n.ID)
		}
	}
	return sides
}
