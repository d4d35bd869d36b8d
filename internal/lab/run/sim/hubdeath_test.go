package sim

import (
	"fmt"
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
	var shown error
	if refused := slices.DeleteFunc(calls, func(c *Call) bool { return c.Began < calmAt || c.Answer.Outcome != search.Retry }); len(refused) > 0 {
		shown = fmt.Errorf("%d late requests were refused, the first after %v", len(refused), refused[0].Ended-refused[0].Began)
	}
	knownbug.Sometimes(t, "n-hub-only-fleet-loses-a-hub", shown)
}
