package gateway

import "fernmoor.example/fernmoor/internal/base/warm"

// Warm brings what most calls read into the processor's cache. It changes nothing, and pays before a turn that follows a sleep, or other gateways' turns.
func (g *Gateway) Warm() {
	warm.Value(g)
	for _, n := range g.table.Neighbors {
		warm.Value(n)
	}
}
