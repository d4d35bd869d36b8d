package route_test

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAGatewayWithAnotherAddressGivesNoWordAtLoopback(t *testing.T) {
	r, q := routetest.InFleet(1000, fleet), query(wire.Locate, 1000)
	q.To = wire.Pointer{ID: 1000, Address: netip.MustParseAddrPort("127.0.0.1:7470")}
	r.Router.OnQuery(repairtest.From(origin), &q)
	if told := repairtest.Only[*wire.Report](r.Take()); len(told) > 0 {
		t.Errorf("it told %+v", told[0].Message)
	}
}
