package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestNobodyIsHeldAtLoopbackOnceTheFleetReachesAnotherMachine(t *testing.T) {
	f, local := newFixture(), wire.Pointer{ID: 20, Address: netip.MustParseAddrPort("127.0.0.1:7480")}
	held := func() bool {
		f.hear(local, wire.Sync{Nonce: base.TryMask + 1, Wanted: true})
		f.run(50 * time.Millisecond)
		f.hear(local, wire.Sync{Echo: f.asked[local.Address], Wanted: true})
		f.run(50 * time.Millisecond)
		return f.Table.Neighbors.Find(local.ID) != nil
	}
	f.befriend(wire.Pointer{ID: 40, Address: netip.AddrPortFrom(f.Port.Address().Addr(), 7490)})
	if !held() {
		t.Fatal("a fleet on one machine must be able to use loopback")
	}
	f.befriend(coretest.Peer(30))
	if f.run(time.Second); f.Table.Neighbors.Find(local.ID) != nil || held() {
		t.Fatal("it is held at an address that views would give to another machine")
	}

	var stated netip.AddrPort
	heard := false
	f.sent = func(_ netip.AddrPort, message wire.Message) {
		switch m := message.(type) {
		case *wire.From:
			stated = m.Address
		case *wire.Heard:
			heard = true
		}
	}
	if held(); stated != f.Port.Address() || heard {
		t.Errorf("a caller is told to call %v; told that it is unreachable: %v", stated, heard)
	}
	f.hear(local, wire.Sync{Nonce: base.TryMask + 1, At: stated})
	if f.run(50 * time.Millisecond); !heard {
		t.Error("one that is bound to loopback is not told why it cannot join")
	}
}
