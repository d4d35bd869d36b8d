package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestATraceOfAGatewayThatIsRestartingEndsWithIt(t *testing.T) {
	f, nodes := convergedFleet(t, 60)
	for i, target := range nodes {
		target.PowerCut()
		traced := LookupCall(target.ID())
		traced.Trace = true
		calls := f.schedule(100*time.Millisecond, 1000, except(nodes, target), *traced)
		f.RunFor(500*time.Millisecond + time.Duration(i)*20*time.Millisecond)
		target.Start()
		for _, call := range f.finish(calls) {
			if path := call.Answer.Path; call.Answer.Outcome == search.Found && (len(path) == 0 || path[len(path)-1] != target.ID()) {
				t.Fatalf("%v got %+v", call.Origin.ID(), call.Answer)
			}
		}
		f.RunFor(time.Second)
	}
}
