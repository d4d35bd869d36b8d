package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

func TestAStallWithNoWarningIsDeniedOnlyBeyondThePromise(t *testing.T) {
	f, nodes := convergedFleet(t, 40)
	denialInStall := func(n *Node, stall time.Duration) error {
		calls := f.schedule(stall, 20, nodes[:10], *LookupCall(n.ID()))
		n.Pause()
		f.RunFor(stall)
		n.Resume()
		f.RunFor(30 * time.Second)
		f.mustFind(nodes[0], n)
		return denialAmong(f.finish(calls))
	}
	for _, n := range everyNth(nodes[10:30], 4) {
		f.must(denialInStall(n, safety.LongestFade))
	}
	knownbug.Always(t, "n-stall-without-warning", denialInStall(nodes[35], longestRefusal))
}
