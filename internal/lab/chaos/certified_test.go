package chaos

import "testing"

func TestABridgeBearsTheProofsThatCrossIt(t *testing.T) {
	t.Parallel()
	if err := denialIn(readScript(t, "testdata/rare/proofs-cross-a-narrow-bridge.txt").WithCertificates(), 1); err != nil {
		t.Error(err)
	}
	for _, script := range []*Script{readScript(t, "testdata/certified/bridge-relays-stale-handshakes.txt"), Bridges.Generate(Clean, 100003, Links, Budgets, Pairs, Watchers)} {
		if found := script.WithCertificates().Run(Log{}); len(found) > 0 {
			t.Error(found[0])
		}
	}
}
