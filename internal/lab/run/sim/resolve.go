package sim

import (
	"math/rand/v2"
	"time"
)

// A host that has lost a link-layer address asks for it once a second, and sends nothing that way until it has an answer.
const resolveEvery = time.Second

// steady draws whether a machine keeps that address.
func (w *World) steady(index int) bool {
	return rand.New(rand.NewPCG(uint64(index), w.settings.Seed)).Float64() >= w.settings.Unsteady
}

// endFade has a machine that is not steady hold what it sends until its next question.
func (n *Node) endFade() {
	if !n.Config.Steady {
		n.resolvedAt = n.world.now + time.Duration(n.random.Int64N(int64(resolveEvery)))
	}
}
