package gateway

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/wire"
)

type unplugged struct{}

func (unplugged) Send(netip.AddrPort, []byte) {}
func (unplugged) Answer(Answer)               {}
func (unplugged) Notice(Event)                {}

func TestOnlyALateWakeUpClearsTheBeliefInASlowLink(t *testing.T) {
	g := New(0, Config{Keys: []wire.Key{{1}}, Round: DefaultRound, Budget: DefaultBudget}, unplugged{})
	g.gate.link.up.believed = slowestLink
	next := g.Advance(g.Advance(0) + DefaultRound/4)
	if !g.gate.link.slowed() {
		t.Fatal("a wake-up that was nearly on time cleared the belief")
	}
	if g.Advance(next + DefaultRound); g.gate.link.slowed() {
		t.Error("the link is still believed slow, though the gateway itself was late")
	}
}
