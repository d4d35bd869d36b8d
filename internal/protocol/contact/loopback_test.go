package contact_test

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/repairtest"
	"fernmoor.example/fernmoor/internal/protocol/session"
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

func TestAProbeFromALinkLocalAddressGetsNoEcho(t *testing.T) {
	f := newFixture()
	f.befriend(coretest.Peer(30))
	f.sent = func(_ netip.AddrPort, message wire.Message) {
		if m, ok := message.(*wire.Sync); ok && m.Echo != 0 {
			t.Error("it may go on believing that it is held")
		}
	}
	f.hear(wire.Pointer{ID: 20, Address: netip.MustParseAddrPort("169.254.1.1:7470")}, wire.Sync{Nonce: base.TryMask + 1, Neighbor: true})
	f.run(50 * time.Millisecond)
}

func TestNobodyIsHeldAtLoopbackOnceAViewNamesAnotherMachine(t *testing.T) {
	f, local := newFixture(), wire.Pointer{ID: 20, Address: netip.MustParseAddrPort("127.0.0.1:7480")}
	sibling, far := wire.Pointer{ID: 40, Address: netip.AddrPortFrom(f.Port.Address().Addr(), 7490)}, coretest.Peer(30)
	f.befriend(sibling)
	f.befriend(local)
	f.hear(sibling, wire.Sync{Neighbor: true, Wanted: true, Joined: true, Reset: true, Added: []wire.Pointer{far}, Digest: base.Fingerprint(far)})
	if len(f.Table.Hints.WithID(far.ID)) == 0 {
		t.Fatal("the view was not taken in")
	}
	if f.run(time.Second); f.Table.Neighbors.Find(local.ID) != nil {
		t.Error("it is still held, and so is reported to a machine that drops such reports")
	}
}

func TestNobodyIsHeldAtLoopbackOnceAQueryComesFromAnotherMachine(t *testing.T) {
	f, local := newFixture(), wire.Pointer{ID: 20, Address: netip.MustParseAddrPort("127.0.0.1:7480")}
	f.befriend(local)
	for i, origin := range []netip.AddrPort{netip.AddrPortFrom(f.Port.Address().Addr(), 7490), coretest.Peer(30).Address} {
		contact.NoteAsker(f.Contacts, origin)
		f.Self.RepairSoon()
		if f.run(50 * time.Millisecond); (f.Table.Neighbors.Find(local.ID) != nil) != (i == 0) {
			t.Errorf("after a query from %v, it holds %v", origin, f.Table.Neighbors)
		}
	}
}

// An agent of 0.4.0 on another machine may have settled on the same loopback address, and be reached through a relay.
func TestACallerAtLoopbackIsAnsweredOnThisMachine(t *testing.T) {
	f, local := newFixture(), wire.Pointer{ID: 20, Address: netip.MustParseAddrPort("127.0.0.1:7480")}
	f.befriend(coretest.Peer(30))
	f.Port.LearnPath(wire.Pointer{ID: 77, Address: local.Address}, coretest.Peer(30).Address)
	answered := false
	f.sent = func(to netip.AddrPort, message wire.Message) {
		if m, ok := message.(*wire.Sync); ok && m.Echo != 0 && to == local.Address {
			answered = true
		}
	}
	f.hear(local, wire.Sync{Nonce: base.TryMask + 1, Knock: true})
	if f.run(50 * time.Millisecond); !answered || f.relayed > 0 {
		t.Errorf("answered: %v, with %d datagrams through the other machine", answered, f.relayed)
	}
}
