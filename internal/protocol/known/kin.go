package known

import (
	"math"
	"math/bits"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// MaxKin is how many of the best kin can be asked for.
const MaxKin = 8

// likelyPerSide of a subject's likely neighbors are enough to find one that was so before a storm.
const likelyPerSide = 3

// A cousin shares cousinBits with a subject. More would leave a popular id's crowd to fewer of its keepers.
const cousinBits = 3

// closeness ranks a gateway by how likely it is to know a subject: first by the bits
// that they share, then by distance. In exact SKIP+, a gateway that knows no better kin
// than itself is the subject's neighbor, wherever in the line the two lie.
type closeness struct {
	shared   int
	distance uint64
}

// above reports whether this is the closer kinship.
func (k closeness) above(other closeness) bool {
	return k.shared > other.shared || k.shared == other.shared && k.distance < other.distance
}

// Subject is a gateway whose kin are looked for.
type Subject struct {
	id      skipplus.ID
	topBits uint16
	// enough is how many shared bits count.
	enough int
	// slowToo: a neighbor that is slow or short of CPU counts like any other.
	slowToo bool
	// afresh: stored bits are not relied on.
	afresh bool
}

// Subject hashes an id once, for all the rankings that follow.
func (k Gateways) Subject(id skipplus.ID) Subject {
	return Subject{id, overlay.TopBits(k.self.BitsOf(id)), math.MaxInt, false, false}
}

func (s Subject) kinship(id skipplus.ID, topBits uint16) closeness {
	return closeness{min(bits.LeadingZeros16(topBits^s.topBits), s.enough), skipplus.Distance(id, s.id)}
}

func (k Gateways) trueKinship(s Subject, id skipplus.ID) closeness {
	return s.kinship(id, overlay.TopBits(k.self.BitsOf(id)))
}

// kinshipOf ranks a gateway whose bits are stored.
func (k Gateways) kinshipOf(s Subject, id skipplus.ID, topBits uint16) closeness {
	if s.afresh {
		return k.trueKinship(s, id)
	}
	return s.kinship(id, topBits)
}

// podium keeps the best few kin, the best first.
type podium struct {
	places [MaxKin]struct {
		closeness
		wire.Pointer
	}
	filled, size int
}

func (p *podium) wants(kinship closeness) bool {
	return p.filled < p.size || kinship.above(p.places[p.size-1].closeness)
}

func (p *podium) add(kinship closeness, pointer wire.Pointer) {
	place := 0
	for ; place < p.filled && !kinship.above(p.places[place].closeness); place++ {
		if p.places[place].ID == pointer.ID {
			return
		}
	}
	p.filled = min(p.filled+1, p.size)
	copy(p.places[place+1:p.filled], p.places[place:])
	p.places[place].closeness, p.places[place].Pointer = kinship, pointer
}

// Kin returns the best kin of a subject, after passing over some. The subject is not its own kin.
func (k Gateways) Kin(s Subject, skip int) (wire.Pointer, bool) {
	best := k.rank(s, skip+1, skipplus.WholeLine)
	return best.places[max(best.filled-1, 0)].Pointer, best.filled > 0
}

// CloserKin appends up to so many of a subject's best kin, of those that are closer than this gateway.
// It derives their bits afresh, since junk in stored ones could send a query back to where it has been.
func (k Gateways) CloserKin(kin []wire.Pointer, s Subject, count int) []wire.Pointer {
	best, own := k.rank(s, count, skipplus.WholeLine), k.trueKinship(s, k.self.ID)
	for _, place := range best.places[:best.filled] {
		if place.above(own) && place.closeness != k.trueKinship(s, place.ID) {
			s.afresh = true
		}
	}
	if s.afresh {
		best = k.rank(s, count, skipplus.WholeLine)
	}
	for _, place := range best.places[:best.filled] {
		if place.above(own) {
			kin = append(kin, place.Pointer)
		}
	}
	return kin
}

// Cousin returns the nearest that shares a few bits with a subject, the best kin apart. It is as likely to know the subject as the
// nearest of all, being on a level that reaches further. But those beside a dead district, or first back in it, do not draw its whole crowd.
func (k Gateways) Cousin(s Subject) (wire.Pointer, bool) {
	best, _ := k.Kin(s, 0)
	s.enough = cousinBits
	cousin, ok := k.Kin(s, 0)
	if cousin == best {
		return k.Kin(s, 1)
	}
	return cousin, ok
}

// LikelyNeighbors returns those who would be a subject's highest neighbors: on each side its best kin, and the best of those that lie nearer.
// They include the slow, whom routes avoid, since one of those may be the only gateway with the subject in its range.
func (k Gateways) LikelyNeighbors(s Subject) (kin []wire.Pointer) {
	s.slowToo = true
	for side, end := range [...]skipplus.ID{base.Left: 0, base.Right: skipplus.MaxID} {
		for range likelyPerSide {
			best := k.rank(s, 1, skipplus.Range{From: min(s.id, end), To: max(s.id, end)})
			if best.filled == 0 {
				break
			}
			kin, end = append(kin, best.places[0].Pointer), best.places[0].ID-skipplus.ID(base.Side(side).Step())
		}
	}
	return kin
}

// prompt reports whether a neighbor would pass a query on without delay.
func (k Gateways) prompt(n *overlay.Neighbor) bool {
	return n.Slack() == 0 && k.table.PaceOf(n.ID) == overlay.Usual && (!n.Lagging() || k.self.Lagging())
}

// takesQueries reports whether a gateway that a view lists may be a hop.
func (k Gateways) takesQueries(id skipplus.ID, slowToo bool) bool {
	return id != k.self.ID && k.table.Neighbors.Find(id) == nil && !k.table.Spares(id) && (slowToo || k.table.PaceOf(id) == overlay.Usual)
}

// rank finds so many of the best kin in a range.
func (k Gateways) rank(s Subject, count int, r skipplus.Range) podium {
	best, tick := podium{size: min(count, MaxKin)}, overlay.TickOf(k.self.Now)
	for _, n := range k.table.Neighbors {
		kinship := k.kinshipOf(s, n.ID, overlay.TopBits(n.Bits))
		if best.wants(kinship) && n.ID != s.id && r.Contains(n.ID) && !n.Suspect(k.self.Now) && (s.slowToo || k.prompt(n)) {
			best.add(kinship, n.Pointer)
		}
	}
	// One comparison rules out nearly every hint: one that differs within the bits which the last place shares.
	worst := func() uint16 {
		if best.filled < best.size {
			return 0xffff
		}
		return 0xffff >> best.places[best.size-1].shared
	}
	// Going outward from the subject, one that shares only as many is no better, so few get on the podium.
	entries, most, from := k.table.Hints.Entries, worst(), k.table.Hints.Search(s.id)
	for _, side := range base.BothSides {
		step := side.Step()
		for i := from + min(step, 0); i >= 0 && i < len(entries); i += step {
			h := &entries[i]
			if h.TopBits^s.topBits > most {
				continue
			}
			kinship := k.kinshipOf(s, h.ID, h.TopBits)
			if !best.wants(kinship) && kinship.shared == s.enough {
				break
			}
			if best.wants(kinship) && h.ID != s.id && r.Contains(h.ID) && !h.Shunned(tick) && k.takesQueries(h.ID, s.slowToo) {
				best.add(kinship, k.table.Hints.Pointer(*h))
				most = worst()
			}
		}
	}
	return best
}
