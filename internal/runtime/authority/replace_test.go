package authority

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

func replaced(t *testing.T) (old, next *Authority) {
	t.Helper()
	open := func(dir, replaces string) *Authority {
		if err := Init(dir, skipplus.DefaultNetwork, replaces); err != nil {
			t.Fatal(err)
		}
		a, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		return a
	}
	old = open(filepath.Join(t.TempDir(), "old"), "")
	return old, open(filepath.Join(t.TempDir(), "new"), old.dir)
}

func TestARenewalLeavesAFullRegisterToLapse(t *testing.T) {
	old, next := replaced(t)
	held, filler := []wire.Entry{old.Revocation(credential.FleetKey, 1)}, old.Revocation(1, 1)
	if renewed := next.Renew(append(held, filler)); len(renewed) != 2 {
		t.Errorf("%d of 2 are renewed", len(renewed))
	}
	for len(held) < register.MaxWritten {
		held = append(held, filler)
	}
	want := []wire.Entry{next.Revocation(credential.FleetKey, 2), next.Revocation(next.Signer().Lapse(), credential.HandoverVersion+register.MaxWritten-1)}
	if renewed := next.Renew(held); !slices.Equal(renewed, want) {
		t.Errorf("%d are renewed: want only that of the key file, and the count of the rest", len(renewed))
	}
	if again := next.Renew(append(held[1:], want...)); len(again) > 0 {
		t.Errorf("a second pass signs %v", again)
	}
}

func TestAStolenAuthorityCannotForestallItsSuccessorsHandover(t *testing.T) {
	old, next := replaced(t)
	if next.Trust.Admits(old.Revocation(next.Signer().Handover(), credential.MaxVersion)) || !next.Trust.Admits(next.Handover(false)[0]) {
		t.Error("the handover is not the new authority's alone")
	}
}

func TestARevokerKnowsTheFolderThatItReplaces(t *testing.T) {
	old, next := replaced(t)
	dir := filepath.Join(t.TempDir(), "revoker")
	err := RequestRevoker(dir, "", old.dir, false)
	if err == nil { // The signed certificate goes at the top.
		err = trustFile(append(next.trusted[:1:1], old.trusted...)).write(dir, os.O_TRUNC)
	}
	if path, _ := folderBefore(dir); err != nil || path != old.dir {
		t.Error(path, err)
	}
}
