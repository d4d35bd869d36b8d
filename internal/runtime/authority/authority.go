package authority

import (
	"cmp"
	"crypto"
	"crypto/x509"
	"path/filepath"
	"slices"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Authority is an open folder of a fleet's own authority, or of one that only revokes.
type Authority struct {
	Trust *credential.Trust

	dir     string
	key     crypto.Signer
	own     *x509.Certificate
	trusted []*x509.Certificate
}

// Init makes an authority. If it replaces the one in another folder, whose key may be lost, it takes over whom that trusts and what it has issued.
func Init(dir, network, replaces string) (err error) {
	var trusted []*x509.Certificate
	var earlier []issue
	revoked, err := firstRevoked(replaces)
	if err != nil {
		return err
	}
	files := []file{revoked}
	if replaces != "" {
		if trusted, err = read(filepath.Join(replaces, TrustFile), parseCertificates); err != nil {
			return err
		}
		if earlier, err = allIssued(replaces); err != nil && !slices.ContainsFunc(trusted, isRevoker) {
			return err
		}
		network, files = networkOf(trusted), append(files, replacesNote(dir, replaces))
	}
	key := newKey()
	own, err := credential.NewAuthority(network, key)
	if err != nil {
		return err
	}
	return create(dir, append(files, keyFile(authorityKeyFile, key), trustFile(slices.Insert(trusted, 0, own)), formatIssued(earlier))...)
}

// Open reads an authority's folder.
func Open(dir string) (*Authority, error) {
	trustPath := filepath.Join(dir, TrustFile)
	key, keyErr := read(filepath.Join(dir, authorityKeyFile), parseKey)
	trusted, trustErr := read(trustPath, parseCertificates)
	if err := cmp.Or(mustHold(dir, authorityKeyFile, "the folder that 'fernmoor authority init' has made"), keyErr, trustErr); err != nil {
		return nil, err
	}
	public, _ := credential.PublicKeyOf(key.Public()) // It has been checked.
	i := slices.IndexFunc(trusted, func(c *x509.Certificate) bool {
		other, _ := credential.PublicKeyOf(c.PublicKey) // A CA's may be of any kind.
		return other == public && len(c.Subject.OrganizationalUnit) == 1
	})
	if i < 0 {
		return nil, invalid.Errorf("%s has no certificate for the key in %s, with the network as its OU", trustPath, authorityKeyFile)
	}
	trust, err := newTrust(trusted[i].Subject.OrganizationalUnit[0], trusted, 0)
	if err != nil {
		return nil, invalid.Errorf("%s: %w", trustPath, err)
	}
	return &Authority{trust, dir, key, trusted[i], trusted}, nil
}

// Revocation signs one. Versions count from 1.
func (a *Authority) Revocation(number credential.Number, version uint64) wire.Entry {
	return a.Trust.Revoke(number, version, a.key)
}

// Issues reports whether it enrolls gateways itself, and does not only revoke.
func (a *Authority) Issues() bool { return a.own.IsCA }

// Signer is the key with which it revokes.
func (a *Authority) Signer() credential.Signer {
	public, _ := credential.PublicKeyOf(a.key.Public()) // It has been checked.
	return credential.Signer(public)
}

// Name is what gateways call it, as the issuer of their certificates.
func (a *Authority) Name() string { return credential.NameOf(a.own.Subject) }
