package sim

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/search"
)

func TestABlockedGatewayIsNotDeniedWhenItsOnlyWayCrashes(t *testing.T) {
	f, nodes := convergedFleet(t, 40)
	blocked, way := nodes[20], nodes[21]
	others := except(nodes, blocked, way)
	f.cut([]*Node{blocked}, others)
	f.mustNeverGet(search.NotFound, f.keepAsking(15*time.Second, others, blocked.ID()))
	way.PowerCut()
	var shown error
	for _, call := range f.keepAsking(time.Minute, others, blocked.ID()) {
		if call.Answer.Outcome == search.NotFound && shown == nil {
			shown = fmt.Errorf("it is denied at %v", call.Ended)
		}
	}
	knownbug.Always(t, "r078-only-way-crashes", shown)
}
