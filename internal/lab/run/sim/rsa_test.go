package sim

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"

	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// rsaCA is a utility's own. Its root and its issuer have RSA 4096, and gateways trust only the root.
// Those keys take seconds to make, and no seed repeats them.
type rsaCA struct {
	fleet
	issuer, revoker keyed
	trust           *credential.Trust
}

type keyed struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

func newRSACA(f fleet) rsaCA {
	ca := rsaCA{fleet: f}
	root := ca.certify(keyed{}, pkix.Name{CommonName: "Utility root CA"}, true)
	ca.issuer = ca.certify(root, pkix.Name{CommonName: "Utility issuing CA"}, true)
	ca.revoker = ca.certify(root, credential.RevokerName(skipplus.DefaultNetwork), false)
	var err error
	ca.trust, err = credential.NewTrust(skipplus.DefaultNetwork, []*x509.Certificate{ca.revoker.certificate, root.certificate})
	f.must(err)
	return ca
}

func (ca rsaCA) certify(by keyed, name pkix.Name, isCA bool) (made keyed) {
	var err error
	if isCA {
		made.key, err = rsa.GenerateKey(rand.Reader, 4096)
	} else {
		_, made.key, err = ed25519.GenerateKey(nil)
	}
	ca.must(err)
	made.certificate = &x509.Certificate{Subject: name, IsCA: isCA, BasicConstraintsValid: true}
	if by.key == nil {
		by = made
	}
	der, err := x509.CreateCertificate(rand.Reader, made.certificate, by.certificate, made.key.Public(), by.key)
	ca.must(err)
	made.certificate, err = x509.ParseCertificate(der)
	ca.must(err)
	return made
}

func (ca rsaCA) Enroll(id skipplus.ID) *credential.Credentials {
	leaf := ca.certify(ca.issuer, credential.GatewayName(skipplus.DefaultNetwork, id), false)
	own, err := credential.New(ca.trust, []*x509.Certificate{leaf.certificate, ca.issuer.certificate}, leaf.key)
	ca.must(err)
	return own
}

func (ca rsaCA) Revocation(number credential.Number) wire.Entry {
	return ca.trust.Revoke(number, 1, ca.revoker.key)
}
