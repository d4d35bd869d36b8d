package gateway

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/proof"
)

// Checked returns a copy of the certificates and addresses that have been proved. For a whole fleet that takes a few milliseconds.
func (g *Gateway) Checked() proof.Checked {
	if g.identity == nil {
		return proof.Checked{}
	}
	return g.identity.guard.Checked()
}

// Learned is [proof.Guard.Learned]. The gateway must have credentials.
func (g *Gateway) Learned() uint32 { return g.identity.guard.Learned() }

// RecallChecked takes in Config.Checked late.
func (g *Gateway) RecallChecked(checked proof.Checked) {
	if g.identity != nil {
		g.identity.guard.Recall(checked)
	}
}

// Conclude takes back checks that Config.Checker has run.
func (g *Gateway) Conclude(now base.Time, checks []*proof.Check) {
	g.setClock(now)
	g.identity.guard.Conclude(checks)
	g.identity.release()
}

// A center's budget can ask for more answers than its processor takes in. Those that overflow its socket are asked for again, at a higher cost.
// So its watches slow down by one step for each lagPerStep, and by checksBurden while signatures wait.
const (
	lagPerStep               = 50 * time.Millisecond
	checksBurden, mostBurden = 4, 8
)

// burden is [watch.Parts.Burden]. It leaves at least the pace of a default budget.
func (g *Gateway) burden() int {
	burden := 1 + int(g.self.Lag/lagPerStep)
	if g.config.Checker != nil && g.config.Checker.Behind() {
		burden = max(burden, checksBurden)
	}
	return max(min(burden, mostBurden, g.self.Budget/base.DefaultBudget), 1)
}
