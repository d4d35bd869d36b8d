package gateway

import (
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
)

// A junk ceiling can look like a real one, which lasts for minutes and lengthens the verdicts nearby.
func TestAnAuditThatFindsJunkForgetsJams(t *testing.T) {
	w := newWired(t)
	g := w.own
	junk := coretest.Scrambler(1, g.self.Now)
	for draws := 0; !g.pacer.Narrow(); draws++ {
		if draws == 100_000 {
			t.Fatal("no junk passes for a jam")
		}
		junk.Scramble(&g.pacer)
		g.pacer.Audit()
	}
	if g.audit(); !g.pacer.Narrow() {
		t.Fatal("an audit that finds no junk has dropped the ceiling")
	}
	junk.Scramble(&g.table)
	if g.audit(); g.pacer.Narrow() {
		t.Error("the ceiling has outlasted junk")
	}
}
