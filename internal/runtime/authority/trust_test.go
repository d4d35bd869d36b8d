package authority

import (
	"path/filepath"
	"testing"
)

// It is not parallel, since it looks at the last list that the process has read.
func TestTheGatewaysOfAProcessCheckEachRevocationOnce(t *testing.T) {
	dir, a := enrolled(t)
	revocation := a.Revocation(9, 1)
	lastChecks.Store(nil)
	for i, name := range []string{"own", "other"} {
		own, err := ReadCredentials(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		forged := revocation
		forged.Version++
		if !own.Trust.Admits(revocation) || own.Trust.Admits(forged) {
			t.Errorf("%s goes by the wrong signatures", name)
		}
		if _, kept := lastChecks.Load().Load(revocation); kept != (i > 0) {
			t.Errorf("with %d gateways the check is kept: %t", i+1, kept)
		}
	}
	elsewhere, _ := enrolled(t)
	if stranger, err := ReadCredentials(filepath.Join(elsewhere, "own")); err != nil || stranger.Trust.Admits(revocation) {
		t.Errorf("one under another authority takes it, or fails with %v", err)
	}
}
