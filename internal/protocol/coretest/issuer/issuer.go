// Package issuer gives simulated gateways their certificates.
package issuer

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"fmt"
	"iter"
	"math/big"
	"sync"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Authority issues real certificates, whose keys follow from its name.
type Authority struct {
	// ChainBytes, unless zero, is about how long its certificates are. A utility's own CA with RSA makes them 2,400.
	ChainBytes int
	// Now, unless zero, dates its certificates. Otherwise they are as release 0.6.1 made them.
	Now credential.Second

	name        string
	key         ed25519.PrivateKey
	certificate *x509.Certificate
	trust       *credential.Trust
	issued      uint64
	// ca issues for one that only revokes.
	ca *Authority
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
	a.trust = a.Trust()
	return a
}

// NewCA returns a utility's own, which does nothing but have revokers.
func NewCA(chainBytes int) *Authority {
	ca := &Authority{ChainBytes: chainBytes, name: "utility", key: keyFrom("utility")}
	ca.certificate = &x509.Certificate{Subject: pkix.Name{CommonName: ca.name}, SerialNumber: big.NewInt(1), IsCA: true, BasicConstraintsValid: true}
	ca.certificate = sure(x509.ParseCertificate(sure(x509.CreateCertificate(nil, ca.certificate, ca.certificate, ca.key.Public(), ca.key))))
	return ca
}

// Revoker returns one under this CA.
func (a *Authority) Revoker(name string) *Authority {
	r := &Authority{name: name, key: keyFrom(name), ca: a}
	r.certificate = sure(credential.Issue(a.certificate, a.key, credential.RevokerName(skipplus.DefaultNetwork), big.NewInt(1), r.key.Public()))
	r.trust = r.Trust()
	return r
}

// Enroll returns new credentials each time.
func (a *Authority) Enroll(id skipplus.ID) *credential.Credentials { return a.Issue(id).Under(a.trust) }

// Certificate is a gateway's, with its key.
type Certificate struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// Issue returns a new certificate each time.
func (a *Authority) Issue(id skipplus.ID) Certificate {
	if a.ca != nil {
		return a.ca.Issue(id)
	}
	a.issued++
	key := keyFrom(a.name, a.issued)
	serial := new(big.Int).SetUint64(binary.BigEndian.Uint64(key)>>2 | 1<<62)
	if a.Now != 0 {
		serial = credential.Serial(a.Now, binary.BigEndian.Uint32(key))
	}
	c := sure(credential.Issue(a.certificate, a.key, credential.GatewayName(skipplus.DefaultNetwork, id), serial, key.Public()))
	if a.ChainBytes > 0 {
		// The wire would leave zeros out.
		c.ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 999}, Value: bytes.Repeat([]byte{1}, a.ChainBytes-len(c.Raw))}}
		c = sure(x509.ParseCertificate(sure(x509.CreateCertificate(nil, c, a.certificate, key.Public(), a.key))))
	}
	return Certificate{c, key}
}

// Under returns the credentials of a gateway that has this certificate and trusts some authorities.
func (c Certificate) Under(trust *credential.Trust) *credential.Credentials {
	return sure(credential.New(trust, []*x509.Certificate{c.certificate}, c.key))
}

// Trust returns the list of this authority and any that it replaces.
func (a *Authority) Trust(replaced ...*Authority) *credential.Trust {
	certificates := []*x509.Certificate{a.certificate}
	for _, old := range replaced {
		certificates = append(certificates, old.certificate)
	}
	if a.ca != nil {
		certificates = append(certificates, a.ca.certificate)
	}
	trust := sure(credential.NewTrust(skipplus.DefaultNetwork, certificates))
	// All gateways of a process then share one check of each revocation, certificate and address.
	trust.Remember(new(sync.Map))
	trust.Share(new(sync.Map))
	return trust
}

// Revocation signs one.
func (a *Authority) Revocation(number credential.Number) wire.Entry {
	return a.trust.Revoke(number, 1, a.key)
}

// Cutoff signs the end of an id's certificates so far, and moves its clock on.
func (a *Authority) Cutoff(id skipplus.ID) []wire.Entry {
	a.Now++
	numbers := credential.Cutoff{ID: id, Before: a.Now}.Numbers()
	return []wire.Entry{a.Revocation(numbers[0]), a.Revocation(numbers[1])}
}

// Renewal signs anew those of some revocations that another has signed, and adds its handover.
func (a *Authority) Renewal(held iter.Seq[wire.Entry]) (entries []wire.Entry) {
	for e := range held {
		if !a.trust.Admits(e) {
			entries = append(entries, a.trust.Revoke(credential.Number(e.Key), e.Version+1, a.key))
		}
	}
	return append(entries, a.trust.Revoke(a.signer().Handover(), credential.HandoverVersion, a.key))
}

// Lapse signs that so many revocations have not been renewed.
func (a *Authority) Lapse(count uint64) wire.Entry {
	return a.trust.Revoke(a.signer().Lapse(), credential.HandoverVersion+count, a.key)
}

func (a *Authority) signer() credential.Signer {
	return credential.Signer(a.key.Public().(ed25519.PublicKey))
}
