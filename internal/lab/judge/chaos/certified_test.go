package chaos

import (
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func TestABridgeBearsTheProofsThatCrossIt(t *testing.T) {
	t.Parallel()
	if found := readScript(t, "testdata/certified/bridge-relays-stale-handshakes.txt").WithCertificates().Run(Log{}); len(found) > 0 {
		t.Error(found[0])
	}
	if err := denialIn(t, readScript(t, "testdata/rare/proofs-cross-a-narrow-bridge.txt").WithCertificates(), 1); err != nil {
		t.Error(err)
	}
}

func TestRangesCrossABusyBridge(t *testing.T) {
	t.Parallel()
	found := Bridges.Generate(Clean, 100003, Links, Budgets, Pairs, Watchers).WithCertificates().Run(Log{})
	knownbug.Sometimes(t, "n-busy-bridge-refuses-ranges", only(t, found, Refusal))
}
