package authority

import (
	"path/filepath"
	"testing"
)

// It is not parallel, since it looks at the last list that the process has read.
func TestTheGatewaysOfAProcessCheckEachRevocationOnce(t *testing.T) {
	dir, a := enrolled(t)
	revocation := a.Revocation(9, 1)
	if err := a.Enroll(t.Context(), Order{ID: 8, Dir: filepath.Join(dir, "second")}); err != nil {
		t.Fatal(err)
	}
	lastChecks.Store(nil)
	for _, name := range []string{"own", "own", "second"} {
		own, err := ReadCredentials(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		forged := revocation
		forged.Version++
		if !own.Trust.Admits(revocation) || own.Trust.Admits(forged) {
			t.Errorf("%s goes by the wrong signatures", name)
		}
		if _, kept := lastChecks.Load().Load(revocation); kept != (name == "second") {
			t.Errorf("after %s the check is kept: %t", name, kept)
		}
	}
	elsewhere, _ := enrolled(t)
	if stranger, err := ReadCredentials(filepath.Join(elsewhere, "own")); err != nil || stranger.Trust.Admits(revocation) {
		t.Errorf("one under another authority takes it, or fails with %v", err)
	}
}
