package authority

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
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
	if renewed := next.Renew(append(held, filler), nil); len(renewed) != 2 {
		t.Errorf("%d of 2 are renewed", len(renewed))
	}
	for len(held) < register.MaxWritten {
		held = append(held, filler)
	}
	want := []wire.Entry{next.Revocation(credential.FleetKey, 2), next.Revocation(next.Signer().Lapse(), credential.HandoverVersion+register.MaxWritten-1)}
	if renewed := next.Renew(held, held); !slices.Equal(renewed, want) {
		t.Errorf("%d are renewed: want only that of the key file, and the count of the rest", len(renewed))
	}
	if again := next.Renew(held[1:], append(held[1:], want...)); len(again) > 0 {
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

func TestARenewalOfAFullRegisterEndsAndKeepsTheRevocationsOfItsOwnCertificates(t *testing.T) {
	old, next := replaced(t)
	orders := []Order{{ID: 1, Dir: t.TempDir() + "/1"}, {ID: 2, Dir: t.TempDir() + "/2"}}
	if err := next.Enroll(t.Context(), orders...); err != nil {
		t.Fatal(err)
	}
	issued, _ := next.Issued()
	list, _ := next.Revoked()
	held, beyondACut := []wire.Entry{old.Revocation(issued[1][0], 1)}, issued[2][0]
	list.Add(issued[1][0], beyondACut, 1)
	for filler := old.Revocation(1, 1); len(held) < register.MaxWritten; {
		held = append(held, filler)
	}
	next.Trust.Remember(new(sync.Map))
	listed, _ := next.Sort(held, list)
	signed := slices.Concat(next.Handover(false), next.Renew(listed, held), next.Missing(held, list))
	for _, number := range []credential.Number{issued[1][0], beyondACut} {
		if !slices.ContainsFunc(signed, func(e wire.Entry) bool { return credential.Number(e.Key) == number }) {
			t.Errorf("the revocation of %v would lapse", number)
		}
	}
	if !next.HasTakenOver(append(held[1:], signed...), list) {
		t.Error("step 3 never ends")
	}
}
