package model

import (
	"fmt"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/proof"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// word is a report with one claim, which passes over a gateway. Its zero value is no word.
type word struct {
	owner, over, bound gateway
	fate               wire.Fate
}

// wordOver returns a word from one side that an origin could get now, or else the one it has. One that reaches the end of the line is best.
func (m *machine) wordOver(s *state, g gateway, side base.Side, best word) word {
	consider := func(owner gateway, held bounds, fate wire.Fate) {
		if bound := held[1-side]; m.passes(owner, held, g) && (best == word{} || m.holds(best.bound) && !m.holds(bound)) {
			best = word{owner, g, bound, fate}
		}
	}
	for owner := g.next(side); m.holds(owner); owner = owner.next(side) {
		other := &s.members[owner]
		if other.phase.running() {
			consider(owner, other.claim, wire.Alive)
		}
		// A will is given out for a mere suspect, or a slow flank, so at any time.
		if other.denied {
			consider(owner, other.will, wire.Dead)
		} else {
			consider(owner, other.will, wire.Suspected)
		}
	}
	return best
}

// listen is an origin that asks about each gateway from its acknowledgement on, for ever, and gets only the worst reports.
func (m *machine) listen(s *state) {
	for g := range m.size {
		for _, side := range base.BothSides {
			if self := &s.members[g]; self.phase == acknowledged {
				self.heard[side] = m.wordOver(s, g, side, self.heard[side])
			}
		}
	}
}

// denies reports whether the words are proof that the gateway which they pass over is absent.
func (m *machine) denies(words [2]word) bool {
	if words == [2]word{} || m.OneClaimDenies {
		return words != [2]word{}
	}
	denied, known := m.verdicts[words]
	if known {
		return denied
	}
	var p proof.Proof
	var over skipplus.ID
	for side, w := range words {
		if w != (word{}) {
			var claimed [2]wire.Bound
			claimed[1-side], over = m.bound(w.bound), w.over.id()
			p.Add(&wire.Report{Fate: w.fate, Run: []wire.Pointer{{ID: w.owner.id()}}, Left: claimed[base.Left], Right: claimed[base.Right]})
		}
	}
	_, m.verdicts[words] = p.Proved(skipplus.Range{From: over, To: over})
	return m.verdicts[words]
}

// judge describes a false denial, if a state allows one.
func (m *machine) judge(s *state, result *Result) (string, bool) {
	for g := range m.size {
		switch self := &s.members[g]; {
		case self.phase != acknowledged:
			result.Denies = result.Denies || m.denies([2]word{m.wordOver(s, g, base.Left, word{}), m.wordOver(s, g, base.Right, word{})})
		case self.denied:
			return fmt.Sprintf("a witness denies %s", m.name(g)), true
		case m.denies(self.heard):
			return fmt.Sprintf("an origin denies %s", m.name(g)), true
		default:
			result.Joins = result.Joins || m.Roles[g] == Newcomer
		}
	}
	return "", false
}
