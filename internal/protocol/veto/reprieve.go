package veto

import "fernmoor.example/fernmoor/internal/protocol/wire"

// SpreadReprieves tells all who could deny a suspect that its trial here has been given more time.
// To a gateway that lags, any witness may seem to come back from a fade.
func (v *Vetoes) SpreadReprieves() {
	if !v.Detector.Doubting() {
		return
	}
	for _, n := range v.Table.Neighbors {
		if lasts := n.TakeReprieve(); lasts > 0 && !v.Self.Lagging() {
			v.spread(&wire.Veto{Lasts: wire.SpanOf(lasts), Untried: true, Named: []wire.Named{{ID: n.ID}}}, v.Self.ID)
		}
	}
}
