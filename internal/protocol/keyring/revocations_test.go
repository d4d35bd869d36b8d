package keyring_test

import (
	"errors"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

func TestAFormerRevokersWorkStays(t *testing.T) {
	ca := issuer.NewCA(0)
	old, next := ca.Revoker("old"), ca.Revoker("new")
	former := []credential.Signer{old.Trust().SignerOf(old.Revocation(1))}
	before, _ := register.Table{}.With(slices.Values([]register.Entry{old.Revocation(1)}))
	if keyring.Recall(next.Trust(), former, before, false).All().Get(1).Version == 0 {
		t.Error("a revocation is lost with no renewal")
	}
	after, _ := before.With(slices.Values(append(next.Renewal(before.All()), old.Revocation(2))))
	// It may have been given beyond a cut, or signed by a thief. Nothing tells which.
	if keyring.Recall(next.Trust(), former, after, false).All().Get(2).Version == 0 {
		t.Fatal("a revocation that the renewal has missed is lost")
	}
}

func TestAStolenRevokersWorkLapses(t *testing.T) {
	ca := issuer.NewCA(0)
	stolen, next := ca.Revoker("old"), ca.Revoker("new")
	late := stolen.Revocation(1)
	stored, _ := register.Table{}.With(slices.Values(append(next.Renewal(register.Table{}.All()), late)))
	var shown error
	if keyring.Recall(next.Trust(), []credential.Signer{stolen.Trust().SignerOf(late)}, stored, false).All().Get(1) == late {
		shown = errors.New("it still revokes after step 5")
	}
	knownbug.Always(t, "n-stolen-revokers-work-stays", shown)
}
