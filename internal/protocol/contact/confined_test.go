package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestWhatAConfinedGatewayIsTold(t *testing.T) {
	at, wide := netip.MustParseAddrPort, coretest.Peer(own).Address
	for name, c := range map[string]struct {
		from         netip.AddrPort
		m            wire.Sync
		echo, tested bool
	}{
		"a call by loopback":            {at("127.0.0.1:7480"), wire.Sync{At: at("127.0.0.1:7470")}, true, false},
		"a probe by loopback":           {at("127.0.0.1:7480"), wire.Sync{Neighbor: true}, true, false},
		"a call of the stated address":  {at("127.0.0.1:7480"), wire.Sync{At: wide}, false, false},
		"a probe from a link-local one": {at("169.254.1.1:7470"), wire.Sync{Neighbor: true}, false, false},
		"a call on the LAN":             {at("192.168.1.11:7470"), wire.Sync{At: at("192.168.1.10:7470")}, true, true},
		"a probe from the LAN":          {at("192.168.1.11:7470"), wire.Sync{Neighbor: true}, false, true},
	} {
		f := newFixture()
		f.Port.RunOn(coretest.NewMachine(wide.Addr().String()+"/32", "192.168.1.10/24"))
		f.befriend(coretest.Peer(30))
		var stated netip.AddrPort
		echo, heard := false, false
		f.sent = func(to netip.AddrPort, message wire.Message) {
			switch m := message.(type) {
			case *wire.From:
				stated = m.Address
			case *wire.Heard:
				heard = to == c.from
			case *wire.Sync:
				echo = echo || m.Echo != 0
			}
		}
		c.m.Nonce = base.TryMask + 1
		f.TurnAway(f.sender(wire.Pointer{ID: 20, Address: c.from}), &c.m)
		if f.run(time.Second); stated != wide || !heard || echo != c.echo || (f.relayed == 1) != c.tested || f.Len() > 0 {
			t.Errorf("%s: told to call %v, warned: %v, echoed: %v, tested %d times, %d candidates", name, stated, heard, echo, f.relayed, f.Len())
		}
	}
}

func TestAGatewayAtLoopbackLearnsItsAddressFromAnyCallerElsewhere(t *testing.T) {
	f := newFixture()
	routable := f.Port.Address()
	f.Port = session.New(&f.Self, netip.MustParseAddrPort("[::]:7470"), netip.AddrPort{}, repairtest.Keys, f.transmit)
	f.Port.Use(new(session.Workspace))
	f.Port.LearnAddress(netip.MustParseAddrPort("127.0.0.1:7470"))
	if f.hear(coretest.Peer(30), wire.Sync{Nonce: base.TryMask + 1, Knock: true, At: routable}); f.Port.Address() != routable {
		t.Errorf("its address is still %v", f.Port.Address())
	}
}
