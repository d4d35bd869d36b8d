package known

import (
	"math/bits"

	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// MaxKin is how many of the best kin can be asked for.
const MaxKin = 4

// Kinship ranks a gateway by how likely it is to know a subject: first by the bits
// that they share, then by distance. In exact SKIP+, a gateway that knows no better kin
// than itself is the subject's neighbor, wherever in the line the two lie.
type Kinship struct {
	shared   int
	distance uint64
}

// Above reports whether this is the closer kinship.
func (k Kinship) Above(other Kinship) bool {
	return k.shared > other.shared || k.shared == other.shared && k.distance < other.distance
}

// Subject is a gateway whose kin are looked for.
type Subject struct {
	id      skipplus.ID
	topBits uint16
}

// Subject hashes an id once, for all the rankings that follow.
func (k Gateways) Subject(id skipplus.ID) Subject {
	return Subject{id, overlay.TopBits(k.self.BitsOf(id))}
}

func (s Subject) kinship(id skipplus.ID, topBits uint16) Kinship {
	return Kinship{bits.LeadingZeros16(topBits ^ s.topBits), skipplus.Distance(id, s.id)}
}

// Own returns this gateway's kinship with a subject.
func (k Gateways) Own(s Subject) Kinship { return s.kinship(k.self.ID, overlay.TopBits(k.self.Bits)) }

// podium keeps the best few kin, the best first.
type podium struct {
	places [MaxKin]struct {
		Kinship
		wire.Pointer
	}
	filled, size int
}

func (p *podium) wants(kinship Kinship) bool {
	return p.filled < p.size || kinship.Above(p.places[p.size-1].Kinship)
}

func (p *podium) add(kinship Kinship, pointer wire.Pointer) {
	place := 0
	for ; place < p.filled && !kinship.Above(p.places[place].Kinship); place++ {
		if p.places[place].ID == pointer.ID {
			return
		}
	}
	p.filled = min(p.filled+1, p.size)
	copy(p.places[place+1:p.filled], p.places[place:])
	p.places[place].Kinship, p.places[place].Pointer = kinship, pointer
}

// Kin returns the best kin of a subject, after passing over some. The subject is not its own kin.
func (k Gateways) Kin(s Subject, skip int) (wire.Pointer, Kinship, bool) {
	best, tick := podium{size: min(skip+1, MaxKin)}, overlay.TickOf(k.self.Now)
	for _, n := range k.table.Neighbors {
		kinship := s.kinship(n.ID, overlay.TopBits(n.Bits))
		if best.wants(kinship) && n.ID != s.id && !n.Suspect(k.self.Now) && n.Slack == 0 {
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
	entries, most := k.table.Hints.Entries, worst()
	for i := range entries {
		h := &entries[i]
		if h.TopBits^s.topBits > most {
			continue
		}
		kinship := s.kinship(h.ID, h.TopBits)
		if best.wants(kinship) && h.ID != s.id && h.ID != k.self.ID && !h.Shunned(tick) && k.table.Neighbors.Find(h.ID) == nil {
			best.add(kinship, k.table.Hints.Pointer(*h))
			most = worst()
		}
	}
	last := best.places[max(best.filled-1, 0)]
	return last.Pointer, last.Kinship, best.filled > 0
}
