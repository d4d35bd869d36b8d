package keyring_test

import (
	"slices"
	"testing"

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
}
