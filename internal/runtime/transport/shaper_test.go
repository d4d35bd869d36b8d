package transport

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

const ms = time.Millisecond

var peer = netip.MustParseAddrPort("10.0.0.1:7470")

func TestShaperHoldsCopiesInBothDirections(t *testing.T) {
	s := NewShaper(link.Profile{DelayMs: 20}, Blocks{}, 1)
	buffer := []byte{0}
	for i, direction := range []Direction{Out, In, Out, In} {
		buffer[0] = byte(i)
		if s.Pass(time.Duration(i/3)*ms, 0, direction, peer, buffer) {
			t.Fatal("passed at once")
		}
	}
	var got []string
	release := func(now time.Duration) {
		for _, d := range []Direction{Out, In} {
			s.Release(now, d, func(_ netip.AddrPort, datagram []byte) { got = append(got, fmt.Sprint(d == In, datagram[0])) })
		}
	}
	if release(19 * ms); got != nil || s.Next(Out) != 20*ms {
		t.Fatalf("released early: %v", got)
	}
	release(20 * ms)
	if want := []string{"false 0", "false 2", "true 1"}; !slices.Equal(got, want) || s.Next(Out) != agenda.Never {
		t.Errorf("got %v", got)
	}
	if next := s.Next(In); next != 21*ms {
		t.Errorf("next is %v", next)
	}
}

func TestTimeInTheSocketCountsTowardTheDelay(t *testing.T) {
	s := NewShaper(link.Profile{DelayMs: 20}, Blocks{}, 1)
	if !s.Pass(100*ms, 20*ms, In, peer, nil) {
		t.Error("a datagram that has waited the whole delay is held")
	}
	if s.Pass(100*ms, 15*ms, In, peer, nil) || s.Next(In) != 105*ms {
		t.Errorf("a datagram that has waited 15 ms of 20 is due at %v", s.Next(In))
	}
}

func TestBlockIsOneWay(t *testing.T) {
	s := NewShaper(link.Profile{}, Blocks{To: func(a netip.AddrPort) bool { return a == peer }}, 1)
	other := netip.AddrPortFrom(peer.Addr(), 1)
	if s.Pass(0, 0, Out, peer, nil) || !s.Pass(0, 0, In, peer, nil) || !s.Pass(0, 0, Out, other, nil) {
		t.Error("the block does not match exactly what is sent to the peer")
	}
	if s.Next(Out) != agenda.Never {
		t.Error("a blocked datagram is held")
	}
}

func TestAddressSet(t *testing.T) {
	set, err := ParseAddressSet([]string{
		"10.2.0.0/16", "10.2.3.4:5", "10.0.0.9", "127.0.0.1:100-127.0.0.1:200", "127.0.0.1:150-127.0.0.1:300", "fd00::/64",
	})
	if err != nil {
		t.Fatal(err)
	}
	for address, want := range map[string]bool{
		"10.2.0.0:0": true, "10.2.255.255:65535": true, "10.3.0.0:0": false, "10.0.0.9:1": true, "10.0.0.8:1": false,
		"127.0.0.1:99": false, "127.0.0.1:100": true, "127.0.0.1:300": true, "127.0.0.1:301": false,
		"[fd00::1]:1": true, "[fd01::1]:1": false,
	} {
		if set.Contains(netip.MustParseAddrPort(address)) != want {
			t.Errorf("%s: want %v", address, want)
		}
	}
	for _, bad := range []string{"", "host:1", "10.0.0.1:2-10.0.0.1:1", "10.0.0.0/33"} {
		if _, err := ParseAddressSet([]string{bad}); err == nil {
			t.Errorf("%q passed", bad)
		}
	}
}
