package gateway

import (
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

// checksAreBehind is [proof.Checker.Behind].
func (g *Gateway) checksAreBehind() bool { return g.config.Checker != nil && g.config.Checker.Behind() }
