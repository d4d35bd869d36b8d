package overlay

import (
	"math/rand/v2"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// The steps named here are those of journal/convergence.md.

// key packs a state of up to four gateways.
func (s *state) key() (key [2]uint64) {
	for u := range 4 {
		key[0] = key[0]<<8 | uint64(s.neighbors[u]<<4|s.held[u])
		for w := range 4 {
			key[1] = key[1]<<4 | uint64(s.offers[u][w])
		}
	}
	return key
}

// Steps 2 to 5: from every start, in every order of delivery and with any losses, the fleet
// stays connected, comes back to a state only by a loss, and rests only in SKIP+.
func TestEveryOrderFromEveryGraphOfFourEndsInSkipPlus(t *testing.T) {
	for _, m := range append(append(models(2), models(3)...), models(4)...) {
		exact, finished, afterLoss := m.exact(), map[[2]uint64]bool{}, []state(nil)
		var explore func(s *state)
		explore = func(s *state) {
			key := s.key()
			if done, seen := finished[key]; seen {
				if !done {
					t.Fatalf("bits %v: repair can go in a circle through %v", m.bits, *s)
				}
				return
			}
			finished[key] = false
			rests := true
			for next, lost := range m.steps(s) {
				if rests = false; lost {
					afterLoss = append(afterLoss, *next)
				} else {
					explore(next)
				}
			}
			if !m.connected(s) || rests != (*s == exact) {
				t.Fatalf("bits %v: connected %v and at rest %v in %v", m.bits, m.connected(s), rests, *s)
			}
			finished[key] = true
		}
		for s := range m.starts(3) {
			explore(s)
			for len(afterLoss) > 0 {
				last := afterLoss[len(afterLoss)-1]
				afterLoss = afterLoss[:len(afterLoss)-1]
				explore(&last)
			}
		}
		t.Logf("bits %v: %d states", m.bits, len(finished))
	}
}

// Steps 3 to 5: a held candidate always has a step, so a state at rest has only neighbors.
func TestOfAllGraphsOfFiveOnlySkipPlusIsAtRest(t *testing.T) {
	for _, m := range models(5) {
		exact, graphs := m.exact(), 0
		for s := range m.starts(2) {
			rests := true
			for u := 0; u < len(m.bits) && rests; u++ {
				rests = m.challenged(s, u) == 0
			}
			if graphs++; rests != (*s == exact) {
				t.Fatalf("bits %v: at rest %v in %v", m.bits, rests, s.neighbors)
			}
		}
		t.Logf("bits %v: %d graphs", m.bits, graphs)
	}
}

func randomModel(random *rand.Rand) *model {
	bits := make([]skipplus.Bits, maxModel)
	for u, value := range random.Perm(16)[:maxModel] {
		bits[u] = skipplus.Bits(value) << 60
	}
	return newModel(bits)
}

// Steps 2 to 5 again, in fleets large enough for hand-offs to chain and cross.
func TestRandomOrdersFromRandomTreesOfEightEndInSkipPlus(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		m, s, order := randomModel(random), state{}, random.Perm(maxModel)
		for i := 1; i < maxModel; i++ {
			ends, from := [2]int{order[i], order[random.IntN(i)]}, random.IntN(2)
			s.held[ends[from]] |= 1 << ends[1-from]
		}
		for steps := 0; s != m.exact(); steps++ {
			chosen, choices := s, 0
			for next := range m.steps(&s) {
				if choices++; random.IntN(choices) == 0 {
					chosen = *next
				}
			}
			if s = chosen; choices == 0 || steps > 2000 || !m.connected(&s) {
				t.Fatalf("bits %v: stuck or cut after %d steps in %v", m.bits, steps, s)
			}
		}
	}
}

// What steps 2 to 4 take from the rule, for every set of neighbors that one of eight gateways can have.
func TestWhatTheArgumentAssumesOfOneGateway(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 30 {
		m := randomModel(random)
		for choice := range maxModel << maxModel {
			u, neighbors := choice%maxModel, graph{}
			neighbors[u] = set(choice/maxModel) &^ (1 << u)
			said, heirs := m.verdicts(u, neighbors[u]), m.look(u, &neighbors).heirs
			if missed := m.exact().neighbors[u] &^ said.wanted; missed != 0 || said.displaced != neighbors[u]&^said.wanted {
				t.Fatalf("bits %v: %d with %08b misses the true neighbors %08b, and displaces %08b", m.bits, u, neighbors[u], missed, said.displaced)
			}
			if kept := m.verdicts(u, neighbors[u]&^said.displaced); kept.wanted != said.wanted {
				t.Fatalf("bits %v: %d with %08b wants others once the displaced have gone", m.bits, u, neighbors[u])
			}
			for w := range (m.everyone() &^ said.wanted &^ (1 << u)).all() {
				if heirs[w] == 0 || !skipplus.Between(skipplus.ID(u), skipplus.ID(heirs[w]-1), skipplus.ID(w)) {
					t.Fatalf("bits %v: %d with %08b has no heir between it and %d", m.bits, u, neighbors[u], w)
				}
			}
			if got := m.selected(u, neighbors); got != said.wanted {
				t.Fatalf("bits %v: %d with %08b selects %08b, but wants %08b", m.bits, u, neighbors[u], got, said.wanted)
			}
		}
	}
}

func (m *model) selected(u int, neighbors graph) (selected set) {
	r := m.rule(u, neighbors)
	for _, side := range base.BothSides {
		s := r.Selector(side)
		for v := u + side.Step(); v >= 0 && v < len(m.bits); v += side.Step() {
			if s.MoveTo(skipplus.ID(v)); s.Wants(m.bits[v]) {
				selected |= 1 << v
			}
		}
	}
	return selected
}
