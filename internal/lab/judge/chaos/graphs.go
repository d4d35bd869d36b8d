package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/contact"
)

// MaxGraphSize is the largest fleet whose start graphs can all be tried: five
// gateways have a million, and six a thousand million.
const MaxGraphSize = 5

// Graph is a start graph on gateways numbered in id order.
type Graph struct {
	Size int
	// Edges has bit from*Size+to set if from holds to.
	Edges uint32
}

// Graphs returns every weakly connected directed graph on size gateways.
func Graphs(size int) (graphs []Graph) {
	loops := uint32(0)
	for i := range size {
		loops |= 1 << (i*size + i)
	}
	for edges := range uint32(1) << (size * size) {
		if g := (Graph{size, edges}); edges&loops == 0 && g.connected() {
			graphs = append(graphs, g)
		}
	}
	return graphs
}

func (g Graph) holds(from, to int) bool { return g.Edges>>(from*g.Size+to)&1 == 1 }

func (g Graph) connected() bool {
	reached := []int{0}
	for i := 0; i < len(reached); i++ {
		for other := range g.Size {
			if (g.holds(reached[i], other) || g.holds(other, reached[i])) && !slices.Contains(reached, other) {
				reached = append(reached, other)
			}
		}
	}
	return len(reached) == g.Size
}

// String lists the edges, such as "0>1 2>1".
func (g Graph) String() string {
	var edges []string
	for i := range g.Size * g.Size {
		if from, to := i/g.Size, i%g.Size; g.holds(from, to) {
			edges = append(edges, fmt.Sprintf("%d>%d", from, to))
		}
	}
	return strings.Join(edges, " ")
}

// Repair plants the graph in a cold fleet on field links, and demands that it
// settle with complete ranges. The seed picks the ids, and with them the bits.
func (g Graph) Repair(seed uint64) (found Findings) {
	defer recoverInto(&found)
	world := sim.NewWorld(sim.Settings{Seed: seed<<32 | uint64(g.Edges)})
	ids := randomIDs(rand.New(rand.NewPCG(seed, uint64(g.Size))), g.Size)
	slices.Sort(ids)
	for _, id := range ids {
		world.Add(id, sim.FieldLink).Start()
	}
	for from, holder := range world.Nodes() {
		var planted []contact.Planted
		for to, held := range world.Nodes() {
			if g.holds(from, to) {
				planted = append(planted, contact.Planted{Pointer: held.Pointer()})
			}
		}
		holder.Plant(planted, false)
	}
	if err := world.Settle(world.Expected(), repairLimit); err != nil {
		return found.with(BrokenRepair, fmt.Errorf("graph %v: %w", g, err))
	}
	return nil
}
