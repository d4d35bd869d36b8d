package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// A gateway that takes its fades for a slow link holds its echoes back, and the crashes beside it have it probed just then.
func TestGatewaysThatKeepFadingAmidCrashesAreFound(t *testing.T) {
	const fades, fade, clearFor = 10, 1400 * time.Millisecond, 4 * time.Second
	places := []int{20, 70, 120, 170}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			f, nodes := newFleet(t, Settings{Seed: seed + 1}, crowdFleet)
			f.must(f.Converge(nodes))
			var fading []*Node
			var calls []*Call
			for _, place := range places {
				fading = append(fading, nodes[place])
				calls = append(calls, f.schedule(fades*(fade+clearFor), 8, nodes[185:195], *LookupCall(nodes[place].ID()))...)
			}
			for i := range fades {
				if f.RunFor(clearFor / 2); i >= 4 && i%2 == 0 {
					for _, place := range places {
						nodes[place-i/2+1].PowerCut()
					}
				}
				f.RunFor(clearFor / 2)
				undegrade := f.Degrade(fading, link.Profile{Loss: 1})
				f.RunFor(fade)
				undegrade()
			}
			outcomes := map[search.Outcome]int{}
			for _, call := range f.finish(calls) {
				outcomes[call.Answer.Outcome]++
			}
			if outcomes[search.NotFound] > 0 || outcomes[search.Retry] > len(calls)/50 {
				t.Errorf("lookups ended %v", outcomes)
			}
		})
	}
}
