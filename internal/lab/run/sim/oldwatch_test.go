package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
)

// A goodbye can be checked only with its gateway's key, which nobody can be asked for by then.
func TestAWatchWithCertificatesKnowsAGoodbyeAfterCalmHours(t *testing.T) {
	f, nodes := certifiedFleet(t, 1, 24)
	center, reasons := nodes[0], map[skipplus.ID]string{}
	center.Watch(Watch{Ranges: []skipplus.Range{skipplus.WholeLine}, Told: func(_ time.Duration, event watch.Event) {
		if event.Kind == watch.Down {
			reasons[event.Gateway.ID] = event.Reason
		}
	}})
	var far []*Node
	for _, n := range nodes[1:] {
		if !holdsID(center, n.ID()) {
			far = append(far, n)
		}
	}
	for i, calm := range []time.Duration{time.Minute, 125 * time.Minute} {
		f.RunFor(calm)
		far[i].Stop()
		if f.RunFor(10 * time.Second); reasons[far[i].ID()] != watch.ReasonLeft {
			t.Errorf("after %v, a clean stop shows as %q", calm, reasons[far[i].ID()])
		}
	}
}
