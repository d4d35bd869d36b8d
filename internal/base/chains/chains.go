// Package chains verifies the sound X.509 chains that OpenSSL makes and package x509 refuses: those with RSA-PSS keys or
// signatures, a root of version 1, or constraints on directory names. Package x509 still does all the other checks.
package chains

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// IsAuthority reports whether a trusted certificate may issue others. Version 1 has no mark for that, so only a root of it may.
func IsAuthority(c *x509.Certificate) bool {
	return c.IsCA || c.Version == 1 && bytes.Equal(c.RawSubject, c.RawIssuer)
}

// Verify checks that the first certificate leads through the others to a root, and returns a copy of that with its raw fields. It sets the options' pools itself.
// It is for callers that go by subjects alone, since it holds no other kind of name against constraints that x509 does not know.
func Verify(chain, roots []*x509.Certificate, options x509.VerifyOptions) (*x509.Certificate, error) {
	all := slices.Concat(chain, roots)
	for i, c := range all {
		all[i] = withoutNameConstraintsMark(c)
	}
	if slices.ContainsFunc(all, usesPSS) {
		all = withStandInKeys(all)
	}
	options.Intermediates, options.Roots = poolOf(all[1:len(chain)]), poolOf(all[len(chain):])
	paths, err := all[0].Verify(options)
	for _, path := range paths {
		if err = checkDirectoryNames(path); err == nil {
			return path[len(path)-1], nil
		}
	}
	for _, c := range slices.Concat(chain, issuersAmong(roots, chain)) {
		if flaw := flawOf(c); flaw != nil {
			return nil, fmt.Errorf("%w: %w", flaw, err)
		}
	}
	return nil, err
}

func poolOf(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, c := range certificates {
		pool.AddCert(c)
	}
	return pool
}

func issuersAmong(roots, chain []*x509.Certificate) []*x509.Certificate {
	return slices.DeleteFunc(slices.Clone(roots), func(root *x509.Certificate) bool {
		return !slices.ContainsFunc(chain, func(c *x509.Certificate) bool { return bytes.Equal(c.RawIssuer, root.RawSubject) })
	})
}

// flawOf names what package x509 would only call an unknown authority, or an unhandled extension.
func flawOf(c *x509.Certificate) error {
	_, knownKey := keyOf(c)
	_, knownPSS := pssHashOf(c)
	switch selfIssued := bytes.Equal(c.RawSubject, c.RawIssuer); {
	case !knownKey:
		return fmt.Errorf("the key of %.120q is not RSA, Ed25519 or ECDSA on a NIST curve", c.Subject)
	case c.SignatureAlgorithm == x509.UnknownSignatureAlgorithm && !knownPSS && !selfIssued:
		return fmt.Errorf("%.120q is not signed with Ed25519, or with RSA or ECDSA and one of SHA-256, SHA-384 and SHA-512 throughout", c.Subject)
	}
	if unhandled := withoutNameConstraintsMark(c).UnhandledCriticalExtensions; len(unhandled) > 0 {
		return fmt.Errorf("%.120q has the critical extension %v, which is not known here", c.Subject, unhandled[0])
	}
	return nil
}

// ExplainTLS adds the reason to the error of a handshake, if the server's chain is of a kind that package tls cannot check.
func ExplainTLS(err error) error {
	refused, is := errors.AsType[*tls.CertificateVerificationError](err)
	if !is {
		return err
	}
	for _, c := range refused.UnverifiedCertificates {
		switch {
		case hasPSSKey(c):
			return fmt.Errorf("%w: %.120q has an RSA-PSS key, and TLS here takes only plain RSA, ECDSA and Ed25519 keys", err, c.Subject)
		case usesPSS(c):
			return fmt.Errorf("%w: %.120q is signed with RSA-PSS, for which TLS here needs a plain RSA key, and a salt as long as the hash", err, c.Subject)
		}
	}
	if errors.As(err, new(x509.UnhandledCriticalExtension)) {
		return fmt.Errorf("%w: TLS here knows no constraints on directory names, for example", err)
	}
	return err
}
