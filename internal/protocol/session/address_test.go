package session

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func TestLoopbackIsAnAddressOnlyUntilThereIsAnother(t *testing.T) {
	a, b := twoEnds()
	routable, one, two := a.listen, netip.MustParseAddrPort("127.0.0.1:7470"), netip.MustParseAddrPort("[::1]:7470")
	a.listen = netip.MustParseAddrPort("[::]:7470")
	a.ForgetAddress()
	for _, address := range []netip.AddrPort{one, two, one} {
		a.LearnAddress(address)
	}
	if a.Address() != one || !a.StatesAddress(two) || a.StatesAddress(b.listen) {
		t.Errorf("pinned to loopback: %+v", a.address)
	}
	if !a.LearnAddress(routable) || a.LearnAddress(one) || a.Address() != routable || !a.StatesAddress(one) || a.StatesAddress(b.listen) {
		t.Errorf("reached from another machine: %+v", a.address)
	}
}

func TestARelayIsGivenUpWhenTheTestIsAnsweredFromAnotherAddress(t *testing.T) {
	a, b := twoEnds()
	second := coretest.Peer(9).Address
	a.LearnPath(wire.Pointer{ID: 2, Address: second}, coretest.Peer(3).Address)
	a.self.Now += firstTest
	for _, ends := range [][2]*end{{a, b}, {b, a}} {
		sender, receiver := ends[0], ends[1]
		to, due := sender.BeginTest(func(at time.Duration) bool { return at <= sender.self.Now })
		if !due {
			t.Fatal("no test is due")
		}
		sender.Emit(to, true)
		sender.hop = receiver.listen
		from, m := receiver.next(t, sender)
		receiver.OnDirect(&from, m.(*wire.Direct))
	}
	if hop := a.NextHop(second); hop != second {
		t.Errorf("it still goes through %v", hop)
	}
}

func TestALinkLocalAddressNeverReplacesAnother(t *testing.T) {
	a, _ := twoEnds()
	six, four := netip.MustParseAddrPort("[fe80::1]:7470"), netip.MustParseAddrPort("169.254.0.1:7470")
	if a.LearnAddress(six) || a.LearnAddress(four) {
		t.Errorf("it took %v", a.Address())
	}
	a.listen = netip.MustParseAddrPort("[::]:7470")
	if a.ForgetAddress(); a.LearnAddress(six) || !a.LearnAddress(four) {
		t.Errorf("with no other, it took %v", a.Address())
	}
}
