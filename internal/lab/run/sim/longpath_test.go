package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// An attempt of 3 s holds three round trips. Each retry spent two of them on addresses that the last had learned.
func TestRangesOnLongLossyPathsAreAnsweredWithinAFewShortAttempts(t *testing.T) {
	const members, ranges = 24, 120
	f, nodes := convergedFleet(t, 5*members)
	for _, n := range nodes {
		setLink(n, link.Profile{DelayMs: 230, JitterMs: 20, Loss: 0.02, KbitS: 128})
	}
	f.RunFor(2 * time.Minute)
	var vigils []*vigil
	for i := range ranges {
		feeder := nodes[i%5*members:][:members]
		vigils = append(vigils, f.insistFrom(nodes[i*7%len(nodes)], feeder[0], RangeCall(skipplus.Range{From: feeder[0].ID(), To: feeder[members-1].ID()}), longestRefusal))
		f.RunFor(250 * time.Millisecond)
	}
	f.must(f.lateness(vigils))
}
