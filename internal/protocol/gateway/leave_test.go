package gateway_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// goodbyeLog is a driver that notes who is told of failing power.
type goodbyeLog struct {
	sealer *wire.Sealer
	told   []netip.AddrPort
}

func (l *goodbyeLog) Send(to netip.AddrPort, datagram []byte) {
	_, payload, err := l.sealer.Open(nil, datagram)
	for err == nil && len(payload) > 0 {
		var message wire.Message
		message, payload, err = new(wire.Decoder).Next(payload)
		if goodbye, ok := message.(*wire.Goodbye); ok && goodbye.Power {
			l.told = append(l.told, to)
		}
	}
}

func (*goodbyeLog) Answer(search.Answer) {}
func (*goodbyeLog) Notice(base.Event)    {}

func TestALastGaspSpendsTheWholeBudgetOnThoseWhoMatterMost(t *testing.T) {
	const self, now = skipplus.ID(30_000), time.Second
	keys := []wire.Key{{1}}
	log := &goodbyeLog{sealer: wire.NewSealer(skipplus.DefaultNetwork, keys)}
	g := gateway.New(0, gateway.Config{
		ID: self, Network: skipplus.DefaultNetwork, Address: coretest.Peer(self).Address, Keys: keys,
		Round: gateway.DefaultRound, Budget: gateway.DefaultBudget,
	}, log)
	var planted []contact.Planted
	for id := range 2 * self {
		if id != self {
			planted = append(planted, contact.Planted{Pointer: coretest.Peer(id)})
		}
	}
	g.Plant(now, planted, false)
	neighbors := g.Status(now).Neighbors
	if len(neighbors) <= gateway.DefaultBudget {
		t.Fatalf("%d neighbors fit one round", len(neighbors))
	}

	g.LastGasp(now)
	next := g.Advance(now)
	if len(log.told) != gateway.DefaultBudget || log.told[0] != coretest.Peer(self-1).Address || log.told[1] != coretest.Peer(self+1).Address {
		t.Fatalf("told at once: %v", log.told)
	}
	lowestTold, highestUntold := 64, 0
	for _, n := range neighbors {
		if i := slices.Index(log.told, n.Address); i < 0 {
			highestUntold = max(highestUntold, n.Level)
		} else if i >= 2 {
			lowestTold = min(lowestTold, n.Level)
		}
	}
	if lowestTold < highestUntold {
		t.Errorf("a neighbor of level %d was told before one of level %d", lowestTold, highestUntold)
	}

	if g.Advance(next); !g.Left() || len(log.told) != len(neighbors)+2 || g.Status(next).Peak > gateway.DefaultBudget {
		t.Errorf("a round later, %d goodbyes have gone to %d neighbors", len(log.told), len(neighbors))
	}
}
