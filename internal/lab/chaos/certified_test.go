package chaos

import (
	"errors"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
)

func TestABridgeBearsTheProofsThatCrossIt(t *testing.T) {
	t.Parallel()
	shown := denialIn(readScript(t, "testdata/rare/proofs-cross-a-narrow-bridge.txt").WithCertificates(), 1)
	if found := Bridges.Generate(Clean, 100003, Links, Budgets, Pairs, Watchers).WithCertificates().Run(Log{}); len(found) > 0 {
		shown = errors.Join(shown, errors.New(found[0].String()))
	}
	knownbug.Sometimes(t, "n-certificates-weigh-on-slow-links", shown)
}
