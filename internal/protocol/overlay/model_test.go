package overlay

import (
	"iter"
	"math/bits"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The model is a fleet with nothing but the Rule. Gateway i has id i, and any message may be the next to arrive.

const maxModel = 8

// set holds gateways, a bit each.
type set uint8

func (s set) has(i int) bool { return s>>i&1 == 1 }

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for s != 0 && yield(bits.TrailingZeros8(uint8(s))) {
			s &= s - 1
		}
	}
}

// graph has one set for each gateway.
type graph [maxModel]set

// state is all that the fleet holds and has in flight.
type state struct {
	neighbors, held graph
	// offers[u][w] is one more than the heir that u's hand-off of w is on its way to, or confirming if that has answered.
	offers [maxModel][maxModel]uint8
}

const confirming = maxModel + 1

// model is one choice of bits. It remembers what the rule has said, which is sound since the rule is pure.
type model struct {
	bits   []skipplus.Bits
	alone  [maxModel][1 << maxModel]*verdicts
	viewed map[sight]viewed
}

// verdicts are what the rule says of a gateway's neighbors alone.
type verdicts struct {
	wanted, displaced set
	referrals         graph
}

// sight is a gateway with its neighbors' views, and viewed what the rule says of those.
type (
	sight struct {
		self  int
		views graph
	}
	viewed struct {
		picks set
		heirs [maxModel]uint8
	}
)

func newModel(bits []skipplus.Bits) *model { return &model{bits: bits, viewed: map[sight]viewed{}} }

func (m *model) everyone() set { return 1<<len(m.bits) - 1 }

func (m *model) rule(u int, views graph) Rule {
	r := Rule{id: skipplus.ID(u), bits: m.bits[u], hints: new(Hints)}
	for v := range views[u].all() {
		n := &Neighbor{Pointer: coretest.Peer(skipplus.ID(v)), Bits: m.bits[v], Slot: uint16(v)}
		n.Echoed(0, 0)
		r.neighbors = append(r.neighbors, n)
		var view []sighting
		for w := range views[v].all() {
			view = append(view, sighting{coretest.Peer(skipplus.ID(w)), m.bits[w]})
		}
		r.hints.insert(n.Slot, view)
	}
	return r
}

func (m *model) verdicts(u int, neighbors set) *verdicts {
	if known := m.alone[u][neighbors]; known != nil {
		return known
	}
	var only graph
	only[u] = neighbors
	r, said := m.rule(u, only), new(verdicts)
	for v := range (m.everyone() &^ (1 << u)).all() {
		if r.Wants(skipplus.ID(v), m.bits[v]) {
			said.wanted |= 1 << v
		}
		for n := range r.Referrals(skipplus.ID(v), m.bits[v]) {
			said.referrals[v] |= 1 << n.ID
		}
	}
	for _, side := range base.BothSides {
		for _, n := range r.Displaced(side) {
			said.displaced |= 1 << n.ID
		}
	}
	m.alone[u][neighbors] = said
	return said
}

// look applies the rule to a gateway and the views of those neighbors that hold it in turn.
func (m *model) look(u int, neighbors *graph) viewed {
	at := sight{self: u}
	at.views[u] = neighbors[u]
	for v := range neighbors[u].all() {
		if neighbors[v].has(u) {
			at.views[v] = neighbors[v]
		}
	}
	said, known := m.viewed[at]
	if known {
		return said
	}
	r := m.rule(u, at.views)
	for _, side := range base.BothSides {
		r.Picks(side, func(h *Hint) bool { said.picks |= 1 << h.ID; return true })
	}
	for w := range m.bits {
		if heir := r.Heir(skipplus.ID(w)); heir != nil {
			said.heirs[w] = uint8(heir.ID) + 1
		}
	}
	m.viewed[at] = said
	return said
}

// steps yields each state that one message can lead to, and whether that message was lost.
func (m *model) steps(s *state) iter.Seq2[*state, bool] {
	return func(yield func(*state, bool) bool) {
		for u := range m.bits {
			for v := range m.challenged(s, u).all() {
				if !yield(m.afterEcho(*s, u, v), false) {
					return
				}
			}
			for w := range (s.held[u] &^ m.verdicts(u, s.neighbors[u]).wanted).all() {
				lost := *s
				if lost.offers[u][w] = 0; !yield(m.afterHandOff(*s, u, w), false) || lost != *s && !yield(&lost, true) {
					return
				}
			}
		}
	}
}

// challenged returns those that a gateway wants and knows of: as held, as callers, by referral or from a view.
func (m *model) challenged(s *state, u int) set {
	known := s.held[u]
	for v := range m.bits {
		theirs := m.verdicts(v, s.neighbors[v])
		if s.neighbors[v].has(u) {
			known |= 1 << v
		}
		if s.neighbors[u].has(v) && !s.neighbors[v].has(u) {
			known |= theirs.referrals[u]
		}
	}
	open := m.verdicts(u, s.neighbors[u]).wanted &^ s.neighbors[u]
	if open&^known != 0 {
		known |= m.look(u, &s.neighbors).picks
	}
	return known & open
}

func (m *model) afterEcho(s state, u, v int) *state {
	s.neighbors[u] |= 1 << v
	s.held[u] &^= 1 << v
	s.offers[u][v] = 0
	m.displace(&s, u)
	return &s
}

func (m *model) displace(s *state, u int) {
	displaced := m.verdicts(u, s.neighbors[u]).displaced
	s.neighbors[u] &^= displaced
	s.held[u] |= displaced
}

// afterHandOff takes the hand-off of w by u one step on: it is sent, it arrives, or its confirmation does.
func (m *model) afterHandOff(s state, u, w int) *state {
	switch offer := &s.offers[u][w]; *offer {
	case 0:
		*offer = m.look(u, &s.neighbors).heirs[w]
	case confirming:
		*offer = 0
		s.held[u] &^= 1 << w
	default:
		heir := *offer - 1
		s.held[heir] |= 1 << w &^ s.neighbors[heir]
		*offer = confirming
	}
	return &s
}

func (m *model) connected(s *state) bool {
	reached := set(1)
	for last := set(0); reached != last; {
		last = reached
		for u := range m.bits {
			if links := s.neighbors[u] | s.held[u] | 1<<u; links&reached != 0 {
				reached |= links
			}
		}
	}
	return reached == m.everyone()
}

// exact returns SKIP+ by its definition, with no code of the rule's.
func (m *model) exact() (s state) {
	for u, own := range m.bits {
		for level := range maxModel {
			for _, step := range []int{-1, 1} {
				var seen [2]bool
				for v := u + step; v >= 0 && v < len(m.bits) && (!seen[0] || !seen[1]); v += step {
					if (m.bits[v]^own)>>(64-level) == 0 {
						s.neighbors[u] |= 1 << v
						seen[m.bits[v]>>(63-level)&1] = true
					}
				}
			}
		}
	}
	return s
}

// models returns one model for each way in which the rule can treat so many gateways, whose bits differ within the first four.
func models(gateways int) (all []*model) {
	seenLevels, seenWants := map[[maxModel][maxModel]int]bool{}, map[[maxModel][1 << maxModel]set]bool{}
	for choice := range 1 << (4 * (gateways - 1)) {
		bits, distinct := make([]skipplus.Bits, gateways), true
		var levels [maxModel][maxModel]int
		for u := range bits {
			bits[u] = skipplus.Bits(choice>>(4*u)) << 60
			for v := range u {
				levels[u][v], distinct = skipplus.Level(bits[u], bits[v]), distinct && bits[u] != bits[v]
			}
		}
		if !distinct || seenLevels[levels] {
			continue
		}
		seenLevels[levels] = true
		m := newModel(bits)
		var wants [maxModel][1 << maxModel]set
		for u := range bits {
			for neighbors := range m.everyone() + 1 {
				wants[u][neighbors] = m.verdicts(u, neighbors&^(1<<u)).wanted
			}
		}
		if !seenWants[wants] {
			seenWants[wants], all = true, append(all, m)
		}
	}
	return all
}

// starts yields each connected state with nothing in flight, in which a pointer is absent, a neighbor or, with three kinds, held.
func (m *model) starts(kinds int) iter.Seq[*state] {
	return func(yield func(*state) bool) {
		var s state
		var fill func(pair int) bool
		fill = func(pair int) bool {
			u, v := pair/len(m.bits), pair%len(m.bits)
			switch {
			case v == 0 && u > 0 && m.verdicts(u-1, s.neighbors[u-1]).displaced != 0:
				return true // the table never holds a neighbor that the rule displaces
			case u == len(m.bits):
				return !m.connected(&s) || yield(&s)
			}
			more := fill(pair + 1)
			for _, table := range []*graph{&s.neighbors, &s.held}[:kinds-1] {
				if more && u != v {
					table[u] |= 1 << v
					more = fill(pair + 1)
					table[u] &^= 1 << v
				}
			}
			return more
		}
		fill(0)
	}
}
