package keyring

import (
	"net/netip"
	"testing"
	"time"
)

func TestADarkSeedDoesNotUseUpAnothersTurn(t *testing.T) {
	var repeats backoffs
	for second := range time.Duration(20) {
		for _, seed := range []string{"192.0.2.1:1", "192.0.2.2:1"} {
			if due := repeats.due(netip.MustParseAddrPort(seed), second*time.Second, 2*time.Second, 32*time.Second); due != (second == 2 || second == 6 || second == 14) {
				t.Errorf("after %d s, %s is due: %v", second, seed, due)
			}
		}
	}
}
