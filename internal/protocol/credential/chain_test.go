package credential_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"math/big"
	"slices"
	"testing"

	"fernmoor.example/fernmoor/internal/protocol/credential"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// By default, 'openssl req -x509 -CA' marks what it issues as a CA's.
func TestAGatewaysCertificateIssuesNoOther(t *testing.T) {
	_, rootKey, _ := ed25519.GenerateKey(nil)
	public, key, _ := ed25519.GenerateKey(nil)
	ca := &x509.Certificate{SerialNumber: big.NewInt(1), IsCA: true, BasicConstraintsValid: true}
	ca.Subject.CommonName = "a utility"
	root := must(x509.ParseCertificate(must(x509.CreateCertificate(nil, ca, ca, rootKey.Public(), rootKey))))
	ca.Subject = credential.GatewayName("grid", 1)
	own := must(x509.ParseCertificate(must(x509.CreateCertificate(nil, ca, root, public, rootKey))))
	forged := must(credential.Issue(own, key, credential.GatewayName("grid", 2), credential.Serial(1, 0), public))
	if _, err := must(credential.NewTrust("grid", []*x509.Certificate{root})).Check(2, slices.Concat(forged.Raw, own.Raw)); err == nil {
		t.Error("one gateway has certified another id")
	}
}

func TestAGatewayThatTrustsItsIntermediateStillShowsIt(t *testing.T) {
	_, rootKey, _ := ed25519.GenerateKey(nil)
	_, issuingKey, _ := ed25519.GenerateKey(nil)
	public, key, _ := ed25519.GenerateKey(nil)
	ca := &x509.Certificate{SerialNumber: big.NewInt(1), IsCA: true, BasicConstraintsValid: true}
	ca.Subject.CommonName = "root"
	root := must(x509.ParseCertificate(must(x509.CreateCertificate(nil, ca, ca, rootKey.Public(), rootKey))))
	ca.Subject.CommonName = "issuing"
	issuing := must(x509.ParseCertificate(must(x509.CreateCertificate(nil, ca, root, issuingKey.Public(), rootKey))))
	own := must(credential.Issue(issuing, issuingKey, credential.GatewayName("grid", 1), big.NewInt(7), public))
	chain := []*x509.Certificate{own, issuing, root}
	before := must(credential.New(must(credential.NewTrust("grid", chain[2:])), chain, key))
	after := must(credential.New(must(credential.NewTrust("grid", chain[1:])), chain, key))
	if _, err := before.Trust.Check(1, after.Chain); err != nil || after.Secrets[0] != before.Secrets[0] {
		t.Errorf("a gateway with only the root cannot check it, or open its greetings: %v", err)
	}
	if len(after.Chain) != len(own.Raw)+len(issuing.Raw) {
		t.Errorf("the chain has %d bytes, so it has the root", len(after.Chain))
	}
}
