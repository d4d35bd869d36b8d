package credential_test

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/credential"
)

func TestASignatureHoldsOnlyForItsPurposeNetworkAndSigner(t *testing.T) {
	fleet := issuer.New("fleet")
	own, other := fleet.Enroll(1), fleet.Enroll(1)
	said := credential.Statement{Purpose: "a", Network: "b", Content: []byte("c")}
	signature := own.Sign(said)
	if !said.SignedBy(own.Key, signature) || said.SignedBy(other.Key, signature) || own.Number == other.Number {
		t.Error("two certificates of one id pass for each other")
	}
	for _, unsaid := range []credential.Statement{{Purpose: "x", Network: "b", Content: said.Content}, {Purpose: "a", Network: "x", Content: said.Content}, {Purpose: "a", Network: "bc"}} {
		if unsaid.SignedBy(own.Key, signature) {
			t.Errorf("%q passes for signed", unsaid)
		}
	}
	moved, raised := fleet.Revocation(own.Number), fleet.Revocation(own.Number)
	moved.Key++
	raised.Version++
	if !own.Trust.Admits(fleet.Revocation(own.Number)) || own.Trust.Admits(moved) || own.Trust.Admits(raised) || own.Trust.Admits(issuer.New("other").Revocation(own.Number)) {
		t.Error("the wrong revocations are admitted")
	}
}

// FuzzCheck wants no chain to be trusted for another id or key than it was issued for.
func FuzzCheck(f *testing.F) {
	own := issuer.New("fleet").Enroll(1)
	f.Add(own.Chain)
	f.Add(issuer.New("other").Enroll(1).Chain)
	f.Fuzz(func(t *testing.T, chain []byte) {
		if holder, err := own.Trust.Check(1, chain); err == nil && holder != own.Holder {
			t.Fatalf("%+v", holder)
		}
		if _, err := own.Trust.Check(2, chain); err == nil {
			t.Fatal("it passes for another id's")
		}
	})
}

func BenchmarkProofs(b *testing.B) {
	own, said := issuer.New("fleet").Enroll(1), credential.Statement{Content: make([]byte, 46)}
	signature := own.Sign(said)
	pairwise, _ := ecdh.X25519().GenerateKey(rand.Reader)
	for name, work := range map[string]func(){
		"certificate":  func() { _, _ = own.Trust.Check(1, own.Chain) },
		"sign":         func() { own.Sign(said) },
		"verify":       func() { said.SignedBy(own.Key, signature) },
		"pairwise key": func() { _, _ = pairwise.ECDH(pairwise.PublicKey()) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
