package keyring

import (
	"net/netip"
	"testing"
	"time"
)

func TestADarkSeedDoesNotUseUpAnothersTurn(t *testing.T) {
	var chains backoffs
	for second := range time.Duration(20) {
		for _, seed := range []string{"192.0.2.1:1", "192.0.2.2:1"} {
			if due := chains.due(netip.MustParseAddrPort(seed), second*time.Second, firstChainGap, lastChainGap); due != (second == 2 || second == 6 || second == 14) {
				t.Errorf("after %d s, %s is due: %v", second, seed, due)
			}
		}
	}
}
