package keyring_test

import (
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/keyring"
	"fernmoor.example/fernmoor/internal/protocol/register"
)

func TestAFormerRevokersWorkLapsesOnlyAfterAHandover(t *testing.T) {
	ca := issuer.NewCA(0)
	old, next := ca.Revoker("old"), ca.Revoker("new")
	former := []credential.Signer{old.Trust().SignerOf(old.Revocation(1))}
	before, _ := register.Table{}.With(slices.Values([]register.Entry{old.Revocation(1)}))
	if keyring.Recall(next.Trust(), former, before, false).All().Get(1).Version == 0 {
		t.Error("a revocation is lost with no renewal")
	}
	after, _ := before.With(slices.Values(append(next.Renewal(before.All()), old.Revocation(2))))
	if kept := keyring.Recall(next.Trust(), former, after, false).All(); kept.Get(1).Version == 0 || kept.Get(2).Version != 0 {
		t.Errorf("%v are kept: want only what was renewed", slices.Collect(kept.All()))
	}
}
