// Package issuer gives simulated gateways their certificates.
package issuer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Authority issues real certificates, whose keys follow from its name.
type Authority struct {
	name        string
	key         ed25519.PrivateKey
	certificate *x509.Certificate
	trust       *credential.Trust
	issued      uint64
}

func keyFrom(words ...any) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendln(nil, words...))
	return ed25519.NewKeyFromSeed(seed[:])
}

// sure is for calls that fail only on input that is not made here.
func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// New returns one for the default network.
func New(name string) *Authority {
	a := &Authority{name: name, key: keyFrom(name)}
	a.certificate = sure(credential.NewAuthority(skipplus.DefaultNetwork, a.key))
	a.trust = sure(credential.NewTrust(skipplus.DefaultNetwork, []*x509.Certificate{a.certificate}))
	return a
}

// Enroll returns new credentials each time.
func (a *Authority) Enroll(id skipplus.ID) *credential.Credentials {
	a.issued++
	key := keyFrom(a.name, a.issued)
	certificate := sure(credential.Issue(a.certificate, a.key, credential.GatewayName(skipplus.DefaultNetwork, id), credential.SerialFrom(a.issued<<8), key.Public()))
	return sure(credential.New(a.trust, []*x509.Certificate{certificate}, key))
}

// Revocation signs one.
func (a *Authority) Revocation(number credential.Number) wire.Entry {
	return a.trust.Revoke(number, 1, a.key)
}
