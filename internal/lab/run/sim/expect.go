package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const maxDescribed = 12

// Expectation is the SKIP+ overlay that the oracle gives a set of gateways.
type Expectation struct {
	// Nodes are in id order.
	Nodes     []*Node
	neighbors [][]int32
	// suspect is where the last check failed, and so where the next one starts.
	suspect int
}

// Expect returns the overlay of the given gateways, which must have distinct ids.
func Expect(nodes []*Node) *Expectation {
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b *Node) int { return cmp.Compare(a.ID(), b.ID()) })
	bits := make([]uint64, len(nodes))
	for i, n := range nodes {
		bits[i] = oracle.Bits(n.Config.Network, n.ID())
	}
	return &Expectation{Nodes: nodes, neighbors: oracle.Neighbors(bits)}
}

// Expected returns the overlay of all gateways that are up.
func (w *World) Expected() *Expectation {
	if w.expected == nil {
		w.expected = Expect(w.Up())
	}
	return w.expected
}

// Exact reports whether the gateways that are up form exactly SKIP+.
func (w *World) Exact() bool { return w.Expected().Exact() }

// Settled reports whether the gateways that are up have settled; see Expectation.Settled.
func (w *World) Settled() bool { return w.Expected().Settled() }

// Differences describes what keeps the gateways that are up from being settled.
func (w *World) Differences() string { return w.Expected().Differences() }

// Neighbors returns the true pointers that Nodes[i] should hold, in id order.
func (e *Expectation) Neighbors(i int) []wire.Pointer {
	pointers := make([]wire.Pointer, len(e.neighbors[i]))
	for k, place := range e.neighbors[i] {
		pointers[k] = e.Nodes[place].Pointer()
	}
	return pointers
}

// Exact reports whether every stable set is the oracle's, addresses included.
func (e *Expectation) Exact() bool {
	return e.all(func(i int, status *gateway.Status) bool { return e.matches(i, status) })
}

// Settled is Exact, with no temporary pointer left, and everyone joined and
// locally stable. A gateway that is alone need only have an empty stable set.
func (e *Expectation) Settled() bool {
	return e.all(func(i int, status *gateway.Status) bool { return e.matches(i, status) && e.atRest(status) })
}

func (e *Expectation) matches(i int, status *gateway.Status) bool {
	return slices.EqualFunc(status.Neighbors, e.neighbors[i], func(held gateway.Neighbor, place int32) bool {
		return held.Pointer == e.Nodes[place].Pointer()
	})
}

func (e *Expectation) atRest(status *gateway.Status) bool {
	return len(e.Nodes) == 1 || status.Temporary == 0 && status.Joined && status.Stable
}

func (e *Expectation) all(holds func(int, *gateway.Status) bool) bool {
	// Most checks fail at the first gateway. The longer one passes, the more it takes at once, on all workers.
	for left, count := len(e.Nodes), 1; left > 0; left, count = left-count, 2*count {
		count = min(count, left, len(e.Nodes)-e.suspect)
		nodes, held := e.Nodes[e.suspect:][:count], make([]bool, count)
		nodes[0].world.eachOf(nodes, func(i int) { held[i] = holds(e.suspect+i, new(nodes[i].Status())) })
		if failed := slices.Index(held, false); failed >= 0 {
			e.suspect += failed
			return false
		}
		e.suspect = (e.suspect + count) % len(e.Nodes)
	}
	return true
}

// Differences describes, a line each, the first few gateways that are not settled.
func (e *Expectation) Differences() string {
	var lines []string
	count := 0
	for i, n := range e.Nodes {
		status := n.Status()
		if e.matches(i, &status) && e.atRest(&status) {
			continue
		}
		if count++; count <= maxDescribed {
			lines = append(lines, e.describe(i, &status))
		}
	}
	if count > maxDescribed {
		lines = append(lines, fmt.Sprintf("and %d more of %d", count-maxDescribed, len(e.Nodes)))
	}
	return strings.Join(lines, "\n")
}

func (e *Expectation) describe(i int, status *gateway.Status) string {
	missing := e.Neighbors(i)
	var extra []wire.Pointer
	for _, held := range status.Neighbors {
		if !slices.Contains(missing, held.Pointer) {
			extra = append(extra, held.Pointer)
		}
		missing = without(missing, held.Pointer)
	}
	return fmt.Sprintf("%v at %v: joined=%t stable=%t neighbors=%d temporary=%d lost=%d missing=%v extra=%v warnings=%v",
		e.Nodes[i].ID(), e.Nodes[i].address, status.Joined, status.Stable, len(status.Neighbors),
		status.Temporary, status.Lost, missing, extra, status.Warnings)
}
