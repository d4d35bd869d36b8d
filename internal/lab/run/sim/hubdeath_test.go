package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestAFleetThatReachesOnlyTwoHubsOutlivesOne(t *testing.T) {
	t.Parallel()
	f := hubOnlyFleet(t, 3, rand.New(rand.NewPCG(3, 1)))
	f.RunFor(time.Minute)
	f.Nodes()[0].PowerCut()
	calmAt := f.Now() + 30*time.Second
	calls := f.load(f.Nodes()[1:], 70*time.Second)
	for _, call := range calls {
		call.Timeout = 10 * time.Second
	}
	f.finish(calls)
	if slices.ContainsFunc(calls, func(c *Call) bool { return c.Answer.Outcome == search.NotFound }) {
		t.Error("a running gateway was denied")
	}
	late := slices.DeleteFunc(calls, func(c *Call) bool { return c.Began < calmAt })
	knownbug.AtMost(t, "n-hub-only-fleet-loses-a-hub", knownbug.Rate{Most: len(late) / 4, Of: len(late)}, f.eachRefusal(late))
}
