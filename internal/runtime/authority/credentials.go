package authority

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"path/filepath"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// ReadCredentials reads a gateway's folder, and checks that its three files go together.
func ReadCredentials(dir string) (*credential.Credentials, error) {
	chainPath, trustPath := filepath.Join(dir, CertificateFile), filepath.Join(dir, TrustFile)
	chain, chainErr := read(chainPath, parseCertificates)
	key, keyErr := read(filepath.Join(dir, KeyFile), parseKey)
	trusted, trustErr := read(trustPath, parseCertificates)
	if err := cmp.Or(mustHold(dir, KeyFile, "the folder that 'fernmoor enroll' has made for this gateway"), chainErr, keyErr, trustErr); err != nil {
		return nil, err
	}
	network, id, err := credential.ParseName(chain[0].Subject)
	if err != nil {
		return nil, invalid.Errorf("%s: %w", chainPath, err)
	}
	trust, err := newTrust(network, trusted, id)
	if err != nil {
		return nil, invalid.Errorf("%s: %w", trustPath, err)
	}
	own, err := credential.New(trust, chain, key)
	if err != nil {
		return nil, invalid.Errorf("%s: %w", chainPath, err)
	}
	return own, nil
}

// Request writes a gateway's new private key, and a request for its certificate. Some CAs take only ECDSA keys.
func Request(dir, network string, id skipplus.ID, useECDSA bool) error {
	return request(dir, KeyFile, RequestFile, credential.GatewayName(network, id), useECDSA)
}

// RequestRevoker is [Request] for an authority that only revokes, under a utility's own CA.
// If it replaces the one in another folder, it takes over whom that trusts.
func RequestRevoker(dir, network, replaces string, useECDSA bool) error {
	revoked, err := firstRevoked(replaces)
	if err != nil {
		return err
	}
	if replaces == "" {
		return request(dir, authorityKeyFile, RevokerRequestFile, credential.RevokerName(network), useECDSA, revoked)
	}
	trusted, err := read(filepath.Join(replaces, TrustFile), parseCertificates)
	if err != nil {
		return err
	}
	name := credential.RevokerName(networkOf(trusted))
	return request(dir, authorityKeyFile, RevokerRequestFile, name, useECDSA, revoked, trustFile(trusted), replacesNote(dir, replaces))
}

func request(dir, keyName, requestName string, subject pkix.Name, useECDSA bool, more ...file) (err error) {
	var key crypto.Signer = newKey()
	if useECDSA {
		if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
			return err
		}
	}
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: subject}, key)
	if err != nil {
		return err
	}
	return create(dir, append(more, keyFile(keyName, key), pemFile(requestName, requestBlock, der))...)
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The system's source is documented never to fail.
	return key
}
