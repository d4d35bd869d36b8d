package contact

import (
	"net/netip"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

func TestSeedsStopAtTheirDocumentedCap(t *testing.T) {
	knocks := Knocks{parts: parts{self: new(base.Self)}}
	seeds := make([]netip.AddrPort, 200)
	for i := range seeds {
		seeds[i] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 7470)
	}
	if knocks.SetSeeds(seeds); len(knocks.seeds) != 64 {
		t.Errorf("it holds %d seeds, and its cap is 64", len(knocks.seeds))
	}
}
