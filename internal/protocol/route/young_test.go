package route_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAWordSaysWhetherItsTenureIsYoung(t *testing.T) {
	for age, want := range map[time.Duration]bool{6 * time.Second: true, 30 * time.Second: false} {
		r := routetest.InFleet(1000, fleet)
		r.Tenure.Restart()
		r.Pass(age)
		if _, told := pass(r, query(wire.Call, 1000)); told[0].Message.Range.To != 1009 || told[0].Message.Recent != want {
			t.Errorf("after %v it told %+v", age, told[0].Message)
		}
	}
}

// It may have missed news of a join, in whatever cost it its tenure.
func TestAGatewayWithoutTenureTellsNoRoster(t *testing.T) {
	r := routetest.InFleet(1000, fleet)
	r.Tenure.Restart()
	for _, want := range []int{0, 1} {
		if _, told := pass(r, query(wire.Expect, 15)); len(told) != want {
			t.Errorf("it told %+v, want %d reports", told, want)
		}
		r.Pass(30 * time.Second)
	}
}
