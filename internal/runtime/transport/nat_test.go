package transport

import (
	"net/netip"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/runtime/link"
)

func TestANATLetsInOnlyThoseLatelySentTo(t *testing.T) {
	host, stranger := netip.MustParseAddrPort("127.0.0.2:1"), netip.MustParseAddrPort("127.0.0.3:1")
	s, nat := NewShaper(link.Profile{}, Blocks{}, 1), NAT{TimeoutMs: 30_000}
	s.SetNAT(nat)
	expect := func(seconds time.Duration, direction Direction, peer netip.AddrPort, want bool) {
		t.Helper()
		if s.Pass(seconds*time.Second, 0, direction, peer, nil) != want {
			t.Errorf("at %d s, way %d, %v passes: %t", seconds, direction, peer, !want)
		}
	}
	expect(0, In, host, false)
	expect(1, Out, host, true)
	expect(2, In, stranger, false)
	s.SetNAT(nat)
	expect(31, In, host, true)
	expect(32, In, host, false)
	expect(33, Out, host, true)
	nat.Resets++
	s.SetNAT(nat)
	expect(34, In, host, false)
}
