package route_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/route/routetest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestAMemberOfAFullChannelIntroducesItselfUnlessItIsDeaf(t *testing.T) {
	r := routetest.InFleet(1000, fleet)
	r.Self.Listed = 1000
	r.Pacer.MeterInbound(1000)
	for echo := range 50 {
		took := 600 * time.Millisecond
		if echo < 10 {
			took = 95 * time.Millisecond
		}
		r.Pacer.ReadSync(new(pacer.Edge), &wire.Sync{Fragile: true, Slowed: true})
		r.Pacer.ObserveEcho(&base.Challenge{FirstAt: r.Self.Now}, 0, took, 90*time.Millisecond)
	}
	r.Detector.OnSync(r.Neighbor(990), &wire.Sync{Neighbor: true, Wanted: true, Joined: true})
	introduces := func() bool {
		r.Router.Advance()
		return slices.ContainsFunc(repairtest.Only[*wire.Query](r.Take()), func(s sentQuery) bool {
			return s.Message.Purpose == wire.Introduce && s.Message.Subject == r.Self.ID
		})
	}
	if !introduces() {
		t.Errorf("it says nothing on %+v", r.Pacer.Link())
	}
	if r.Self.Now += 5 * time.Second; introduces() {
		t.Error("it goes on though it hears nobody")
	}
}
