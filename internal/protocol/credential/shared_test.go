package credential_test

import (
	"slices"
	"sync"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
)

// countingMemo counts the checks that it has spared.
type countingMemo struct {
	sync.Map
	spared int
}

func (m *countingMemo) Load(key any) (any, bool) {
	value, found := m.Map.Load(key)
	if found {
		m.spared++
	}
	return value, found
}

func TestASharedCheckServesOnlyTheSameBytes(t *testing.T) {
	authority, memo := issuer.New("grid"), new(countingMemo)
	one, other := authority.Enroll(1), authority.Enroll(2)
	said := credential.Statement{Purpose: "address", Network: "grid", Content: []byte("here")}
	signature := one.Sign(said)
	damaged := func(bytes []byte) []byte { return append(slices.Clone(bytes[:len(bytes)-1]), ^bytes[len(bytes)-1]) }

	for _, spared := range []int{0, 2} {
		trust := authority.Trust()
		trust.Share(memo)
		if holder, err := trust.Check(1, one.Chain); err != nil || holder != one.Holder || !trust.SignedBy(said, one.Key, signature) {
			t.Fatalf("a true certificate or signature is refused: %+v, %v", holder, err)
		}
		_, otherID := trust.Check(2, one.Chain)
		_, otherChain := trust.Check(1, damaged(one.Chain))
		if otherID == nil || otherChain == nil {
			t.Errorf("for another id: %v; damaged: %v", otherID, otherChain)
		}
		elsewhere := credential.Statement{Purpose: "address", Network: "grid", Content: []byte("there")}
		if trust.SignedBy(elsewhere, one.Key, signature) || trust.SignedBy(said, other.Key, signature) || trust.SignedBy(said, one.Key, damaged(signature)) {
			t.Error("a signature passes for another statement or key, or damaged")
		}
		if memo.spared != spared {
			t.Errorf("%d checks were spared, want %d", memo.spared, spared)
		}
	}
}
