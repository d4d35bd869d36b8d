package exchange_test

import (
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestOnlyAJoinerThatLagsHoldsBackItsFirstExchanges(t *testing.T) {
	for _, c := range []struct {
		joined bool
		lag    time.Duration
		want   int
	}{{false, time.Second, 4}, {false, 0, 8}, {true, time.Second, 8}} {
		r := repairtest.NewRig(1, repairtest.Span(10, 80, 10)...)
		r.Take()
		r.Self.Joined = c.joined
		r.Self.NoteLag(c.lag)
		for _, n := range r.Table.Neighbors {
			n.Unconfirm(r.Self.Now)
		}
		for range 2 {
			r.Exchange.SendProbes(pacer.Burst)
		}
		if sent := len(repairtest.Only[*wire.Sync](r.Take())); sent != c.want {
			t.Errorf("%+v: it probes %d", c, sent)
		}
	}
}

func TestAGatewayThatLagsAnswersItsNeighborsInTurn(t *testing.T) {
	all := repairtest.Span(10, 400, 10)
	r, answered := repairtest.NewRig(1, all...), map[skipplus.ID]bool{}
	r.Take()
	for range 2 {
		r.Self.Now += time.Second
		r.Self.NoteLag(time.Second)
		for _, n := range r.Table.Neighbors {
			n.Synced(r.Self.Now, new(wire.Sync))
			n.Echo = 1
		}
		r.Exchange.SendEchoes(pacer.Echoes)
		for _, id := range repairtest.Receivers(repairtest.Only[*wire.Sync](r.Take())) {
			answered[id] = true
		}
	}
	if len(answered) != len(all) {
		t.Errorf("two turns answer %d of %d", len(answered), len(all))
	}
}

func TestTheLastEchoesOfALateTurnCarryWholeViews(t *testing.T) {
	for owed, want := range map[int]int{3: 3, 20: 8} {
		r := repairtest.NewRig(1, repairtest.Span(10, 200, 10)...)
		r.Take()
		r.Self.NoteLag(100 * time.Millisecond)
		for _, n := range r.Table.Neighbors[:owed] {
			n.Echo = 1
		}
		r.Exchange.SendEchoes(pacer.Echoes)
		echoes := repairtest.Only[*wire.Sync](r.Take())
		views := 0
		for _, echo := range echoes {
			if len(echo.Message.Added) == len(r.Table.Neighbors) {
				views++
			}
		}
		if len(echoes) != owed || views != want {
			t.Errorf("%d echoes are owed, %d sent, and %d have the view, want %d", owed, len(echoes), views, want)
		}
	}
}
