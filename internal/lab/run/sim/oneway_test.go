package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// longestWaitFor returns the longest that a range waits for some of 100 gateways, after a fault between them and the rest.
func longestWaitFor(t *testing.T, count int, fault func(f fleet, group, rest []*Node)) (longest time.Duration) {
	f, nodes := newFleet(t, Settings{Seed: 1}, 100)
	f.must(f.Converge(nodes))
	f.RunFor(20 * time.Second)
	group := nodes[30:][:count]
	rest := except(nodes, group...)
	fault(f, group, rest)
	for _, c := range f.finish(f.scan(15*time.Second, rest, group, count)) {
		longest = max(longest, c.Ended-c.Began)
	}
	return longest
}

func TestDeafGatewaysHoldTheirFeederAboutAsLongAsDeadOnes(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 10} {
		dead := longestWaitFor(t, count, func(f fleet, group, _ []*Node) { f.Partition(group) })
		deaf := longestWaitFor(t, count, func(f fleet, group, rest []*Node) { f.Block(rest, group) })
		if deaf > dead+safety.LongestFade {
			t.Errorf("%d deaf gateways held a range for %v, and as many dead ones for %v", count, deaf, dead)
		}
	}
}
