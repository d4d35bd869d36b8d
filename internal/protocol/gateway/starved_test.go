package gateway

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

type unplugged struct{}

func (unplugged) Send(netip.AddrPort, []byte) {}
func (unplugged) Answer(Answer)               {}
func (unplugged) Notice(Event)                {}

func TestOnlyALateWakeUpClearsTheBeliefInASlowLink(t *testing.T) {
	g := New(0, Config{Keys: []wire.Key{{1}}, Round: DefaultRound, Budget: DefaultBudget}, unplugged{})
	for s := (base.Scrambler{Rand: rand.New(rand.NewPCG(1, 2)), Junk: []wire.Pointer{{}}}); !g.pacer.Slowed(); {
		g.pacer.Scramble(s)
	}
	next := g.Advance(g.Advance(0) + DefaultRound/4)
	if !g.pacer.Slowed() {
		t.Fatal("a wake-up that was nearly on time cleared the belief")
	}
	if g.Advance(next + DefaultRound); g.pacer.Slowed() {
		t.Error("the link is still believed slow, though the gateway itself was late")
	}
}
