// Package published models the SKIP+ rules of Jacob, Richa, Scheideler, Schmid
// and Täubig, for comparison only: synchronous rounds, no loss, no dead ids, no
// budget, and each node reads its neighbors' state for free.
//
// That model is confirmed by the authors' slides. The rules themselves are
// reconstructed without the paper's text, so details may differ from it.
package published

import (
	"fmt"
	"math/big"
	"math/bits"
	"slices"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// MaxNodes bounds the fleet, because a round takes up to n³/64 steps.
const MaxNodes = 2000

const maxRounds = 500

// Result is what a repair cost.
type Result struct {
	Rounds int
	// PeakDegree is the most edges that one node held.
	PeakDegree int
	// PeakMessages is the most that one node sent in a round. Each carries one pointer.
	PeakMessages int
}

// Repair runs the rules until every node's stable edges are its SKIP+ neighbors.
// Nodes are numbered in id order, and edges[u] lists those that u holds at the start.
func Repair(nodeBits []uint64, edges [][]int) (Result, error) {
	if len(nodeBits) > MaxNodes {
		return Result{}, fmt.Errorf("the model takes up to %d nodes, not %d", MaxNodes, len(nodeBits))
	}
	m := &model{bits: nodeBits, held: make([]big.Int, len(nodeBits)), stable: make([][]int, len(nodeBits))}
	for u, list := range edges {
		for _, v := range list {
			add(&m.held[u], v)
		}
	}
	want := oracle.Neighbors(nodeBits)
	for ; m.result.Rounds < maxRounds; m.result.Rounds++ {
		m.classify()
		if slices.EqualFunc(m.stable, want, sameNodes) {
			return m.result, nil
		}
		m.next = make([]big.Int, len(nodeBits))
		for u := range nodeBits {
			m.result.PeakMessages = max(m.result.PeakMessages, m.act(u))
		}
		m.held = m.next
	}
	return m.result, fmt.Errorf("not SKIP+ after %d rounds", maxRounds)
}

// model keeps sets of nodes as the bits of big integers.
type model struct {
	bits       []uint64
	held, next []big.Int
	// inRange[u] are the nodes that u would keep if it learned of them.
	inRange           []big.Int
	stable, temporary [][]int
	changed           []bool
	result            Result
}

// classify marks an edge stable if either end lies in the other's range.
func (m *model) classify() {
	n := len(m.bits)
	m.inRange = make([]big.Int, n)
	for u := range n {
		m.held[u].SetBit(&m.held[u], u, 0)
		m.findRange(u)
	}
	before := m.stable
	m.stable, m.temporary, m.changed = make([][]int, n), make([][]int, n), make([]bool, n)
	for u := range n {
		for v := range n {
			switch {
			case m.held[u].Bit(v) == 0:
			case m.inRange[u].Bit(v) == 1 || m.inRange[v].Bit(u) == 1:
				m.stable[u] = append(m.stable[u], v)
			default:
				m.temporary[u] = append(m.temporary[u], v)
			}
		}
		m.changed[u] = !slices.Equal(m.stable[u], before[u])
		m.result.PeakDegree = max(m.result.PeakDegree, len(m.stable[u])+len(m.temporary[u]))
	}
}

func (m *model) findRange(u int) {
	for _, step := range []int{-1, +1} {
		walk := skipplus.NewWalk(skipplus.Bits(m.bits[u]))
		for v := u + step; v >= 0 && v < len(m.bits); v += step {
			if walk.Wants(skipplus.Bits(m.bits[v])) {
				add(&m.inRange[u], v)
			}
			if m.held[u].Bit(v) == 1 {
				walk.Pass(skipplus.Bits(m.bits[v]))
			}
		}
	}
}

// act applies every rule at u, and returns how many messages that took.
func (m *model) act(u int) (messages int) {
	for _, v := range m.stable[u] {
		add(&m.next[u], v)
		add(&m.next[v], u)
		messages += 1 + m.introduceInRange(u, v)
	}
	return messages + m.forwardTemporaries(u) + m.introduceAll(u) + m.chainLevels(u)
}

// introduceInRange introduces v and those of u's neighbors in v's range to each other.
func (m *model) introduceInRange(u, v int) (messages int) {
	var wanted big.Int
	wanted.And(&m.held[u], &m.inRange[v])
	for i, word := range wanted.Bits() {
		for rest := uint(word); rest != 0; rest &= rest - 1 {
			w := i*bits.UintSize + bits.TrailingZeros(rest)
			add(&m.next[v], w)
			add(&m.next[w], v)
			messages += 2
		}
	}
	return messages
}

// forwardTemporaries moves each temporary edge to the stable neighbor that shares most bits with its end.
func (m *model) forwardTemporaries(u int) (messages int) {
	for _, w := range m.temporary[u] {
		best := slices.MaxFunc(m.stable[u], func(a, b int) int { return m.level(a, w) - m.level(b, w) })
		add(&m.next[best], w)
	}
	return len(m.temporary[u])
}

// introduceAll introduces all of u's neighbors to one another, if its stable set has changed.
func (m *model) introduceAll(u int) (messages int) {
	if !m.changed[u] {
		return 0
	}
	neighbors := slices.Concat(m.stable[u], m.temporary[u])
	for _, v := range neighbors {
		m.next[v].Or(&m.next[v], &m.held[u])
	}
	return len(neighbors) * (len(neighbors) - 1)
}

// chainLevels links, in id order, the stable neighbors that share equally many bits with u.
func (m *model) chainLevels(u int) (messages int) {
	last := map[int]int{}
	for _, v := range m.stable[u] {
		if previous, ok := last[m.level(u, v)]; ok {
			add(&m.next[previous], v)
			messages++
		}
		last[m.level(u, v)] = v
	}
	return messages
}

func (m *model) level(u, v int) int {
	return skipplus.Level(skipplus.Bits(m.bits[u]), skipplus.Bits(m.bits[v]))
}

func add(set *big.Int, node int) {
	if set.Bit(node) == 0 {
		set.SetBit(set, node, 1)
	}
}

func sameNodes(got []int, want []int32) bool {
	return slices.EqualFunc(got, want, func(a int, b int32) bool { return a == int(b) })
}
