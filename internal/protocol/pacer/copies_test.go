package pacer

import "testing"

// With too few neighbors for a train, a gateway took its own queue's loss for weather, and sent everything twice.
func TestNoCopiesOnABusyLossyLinkThatWasNeverMeasured(t *testing.T) {
	p := newPacer(1, nil)
	for range 10 {
		p.ObserveLoss(1)
	}
	if !p.Afford(2) {
		t.Error("it affords no copy on a quiet link")
	}
	if p.MeterInbound(2 * quietLoad); p.Afford(2) {
		t.Error("it affords a copy on a link that may be full")
	}
	if p.Gauge().SetRate(0, MaxRate); !p.Afford(2) {
		t.Error("it affords no copy on a link that is known to be fast")
	}
}
