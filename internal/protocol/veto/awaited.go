package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Accompany adds a veto to a Sync for each suspect that has left this gateway's view, and whose trial here may outlast the receiver's wait.
// That one knows nothing of a slow witness, or of later word of the suspect.
func (v *Vetoes) Accompany(to *overlay.Neighbor) {
	if !v.Detector.Doubting() || v.weak() || to.Older() {
		return
	}
	m := wire.Veto{Lasts: wire.SpanOf(safety.LongestVeto), Awaited: true}
	for _, n := range v.Table.Neighbors {
		if !n.PresumedDead() || n == to {
			continue
		}
		if left := n.AwaitedUntil(v.Self.Now, n.HasWitness(to.ID)) - v.Self.Now; left > 0 {
			m.Named = append(m.Named, wire.Named{ID: n.ID, Ago: wire.SpanOf(safety.LongestVeto - left)})
		}
	}
	if len(m.Named) > 0 {
		v.Port.Put(&m)
	}
}

// Await takes in such a veto on one gateway, and returns when it ends.
func (v *Vetoes) Await(m *wire.Veto, named wire.Named) base.Time {
	until := v.Self.Now + min(m.Lasts.Duration(), safety.LongestVeto) - named.Ago.Duration()
	v.renew(named.ID, until)
	return until
}
