package credential

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"time"
)

// A fleet's own certificates are valid at any date, so that other tools agree with the gateways.
var firstDay, lastDay = time.Unix(0, 0).UTC(), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// NewAuthority returns the certificate of a fleet's own authority.
func NewAuthority(network string, key ed25519.PrivateKey) (*x509.Certificate, error) {
	tag := sha256.Sum256(key.Public().(ed25519.PublicKey))
	own := &x509.Certificate{
		Subject:      pkix.Name{CommonName: fmt.Sprintf("fernmoor authority %x", tag[:4]), OrganizationalUnit: []string{network}},
		SerialNumber: big.NewInt(1), NotBefore: firstDay, NotAfter: lastDay,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	return create(own, own, key.Public(), key)
}

// Issue returns a gateway's certificate.
func Issue(authority *x509.Certificate, key ed25519.PrivateKey, name pkix.Name, serial *big.Int, holder crypto.PublicKey) (*x509.Certificate, error) {
	return create(&x509.Certificate{
		Subject: name, SerialNumber: serial,
		NotBefore: firstDay, NotAfter: lastDay,
	}, &x509.Certificate{RawSubject: authority.RawSubject}, holder, key)
}

func create(template, parent *x509.Certificate, holder crypto.PublicKey, key ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(nil, template, parent, holder, key) // Ed25519 draws no random number.
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}
