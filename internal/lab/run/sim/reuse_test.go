package sim

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
)

// Deep in a dead district only former neighbors can answer so soon, and a stranger's echo must not cost them their verdict.
func TestTheDeadAreAnsweredForThoughTheirAddressesAreReused(t *testing.T) {
	f, nodes := convergedFleet(t, 300)
	district, heirs := nodes[100:140], nodes[200:203]
	for _, n := range district {
		n.PowerCut()
	}
	for i, heir := range heirs {
		heir.Readdress(district[18+i].Address())
	}
	f.RunFor(2500 * time.Millisecond)
	var calls []*Call
	for _, dead := range district[18:21] {
		calls = append(calls, f.schedule(time.Second, 10, nodes[:100], *LookupCall(dead.ID()))...)
	}
	f.mustMostlyGet(search.NotFound, 0, f.finish(calls))
}
