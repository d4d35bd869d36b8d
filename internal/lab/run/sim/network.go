package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/link"
)

// Mischief is what the network does to datagrams besides delaying and losing them.
type Mischief struct {
	// Duplicate is the share of datagrams that arrive twice.
	Duplicate float64
	// Reorder is the share of datagrams held up, each by a random time of up to MaxHoldUp.
	Reorder   float64
	MaxHoldUp time.Duration
}

func (m *Mischief) copies(random *rand.Rand) int {
	if m.Duplicate > 0 && random.Float64() < m.Duplicate {
		return 2
	}
	return 1
}

func (m *Mischief) holdUp(random *rand.Rand) time.Duration {
	if m.Reorder > 0 && random.Float64() < m.Reorder {
		return time.Duration(random.Float64() * float64(m.MaxHoldUp))
	}
	return 0
}

// nodeSet holds a flag for each node index.
type nodeSet []bool

func (w *World) setOf(nodes []*Node) nodeSet {
	set := make(nodeSet, len(w.nodes))
	for _, n := range nodes {
		set[n.index] = true
	}
	return set
}

func (s nodeSet) has(index int) bool { return index < len(s) && s[index] }

// Block drops what one group sends to another, until the returned function is called.
func (w *World) Block(from, to []*Node) (unblock func()) {
	from, deaf := slices.Clone(from), new(w.setOf(to))
	for _, n := range from {
		n.blocks = append(n.blocks, deaf)
	}
	return func() {
		for _, n := range from {
			n.blocks = without(n.blocks, deaf)
		}
	}
}

// Partition cuts a group off from the rest, until the returned function is called.
func (w *World) Partition(group []*Node) (heal func()) {
	inside := w.setOf(group)
	rest := slices.DeleteFunc(slices.Clone(w.nodes), func(n *Node) bool { return inside.has(n.index) })
	unblockOut, unblockIn := w.Block(group, rest), w.Block(rest, group)
	return func() {
		unblockOut()
		unblockIn()
	}
}

func (n *Node) blockedFrom(receiver int) bool {
	for _, deaf := range n.blocks {
		if deaf.has(receiver) {
			return receiver != n.index
		}
	}
	return false
}

// Degrade adds delay, jitter and loss to a group's links, until the returned function is called.
func (w *World) Degrade(group []*Node, extra link.Profile) (undegrade func()) {
	group = slices.Clone(group)
	for _, n := range group {
		n.setDegradations(append(n.degradations, &extra))
	}
	return func() {
		for _, n := range group {
			n.setDegradations(without(n.degradations, &extra))
			if extra.Loss == 1 {
				n.endFade()
			}
		}
	}
}

func (n *Node) setDegradations(degradations []*link.Profile) {
	n.degradations, n.link.Profile = degradations, n.baseProfile
	for _, extra := range degradations {
		n.link.Profile = n.link.Profile.Degraded(*extra)
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
