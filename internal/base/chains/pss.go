package chains

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"slices"
)

// These are from RFC 4055.
var (
	oidPSS  = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 1, 10}
	oidMGF1 = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 1, 8}
	hashes  = map[string]crypto.Hash{
		"2.16.840.1.101.3.4.2.1": crypto.SHA256,
		"2.16.840.1.101.3.4.2.2": crypto.SHA384,
		"2.16.840.1.101.3.4.2.3": crypto.SHA512,
	}
)

// keyInfo is a SubjectPublicKeyInfo.
type keyInfo struct {
	Algorithm pkix.AlgorithmIdentifier
	Key       asn1.BitString
}

func keyInfoOf(c *x509.Certificate) (info keyInfo) {
	_, _ = asn1.Unmarshal(c.RawSubjectPublicKeyInfo, &info) // What cannot be read is no PSS key.
	return info
}

// hasPSSKey reports whether the key is RSA, and marked as only for PSS.
func hasPSSKey(c *x509.Certificate) bool {
	return c.PublicKeyAlgorithm == x509.UnknownPublicKeyAlgorithm && keyInfoOf(c).Algorithm.Algorithm.Equal(oidPSS)
}

// HasPSSKey reports that of a certificate in DER.
func HasPSSKey(der []byte) bool {
	c, err := x509.ParseCertificate(der)
	return err == nil && hasPSSKey(c)
}

// usesPSS reports whether it does so in a way that package x509 does not take.
func usesPSS(c *x509.Certificate) bool {
	_, signed := pssHashOf(c)
	return hasPSSKey(c) || signed && c.SignatureAlgorithm == x509.UnknownSignatureAlgorithm
}

func keyOf(c *x509.Certificate) (key crypto.PublicKey, known bool) {
	if !hasPSSKey(c) {
		return c.PublicKey, c.PublicKeyAlgorithm != x509.UnknownPublicKeyAlgorithm && c.PublicKeyAlgorithm != x509.DSA
	}
	key, err := x509.ParsePKCS1PublicKey(keyInfoOf(c).Key.RightAlign())
	return key, err == nil
}

// pssHashOf reports false unless the signature is PSS, with one strong hash for the message and the mask.
func pssHashOf(c *x509.Certificate) (crypto.Hash, bool) {
	var outer struct {
		Signed    asn1.RawValue
		Algorithm pkix.AlgorithmIdentifier
	}
	var parameters struct {
		Hash pkix.AlgorithmIdentifier `asn1:"explicit,tag:0"`
		Mask pkix.AlgorithmIdentifier `asn1:"explicit,tag:1"`
	}
	var maskHash pkix.AlgorithmIdentifier
	read := func(der []byte, into any) bool {
		_, err := asn1.Unmarshal(der, into)
		return err == nil
	}
	if !read(c.Raw, &outer) || !outer.Algorithm.Algorithm.Equal(oidPSS) ||
		!read(outer.Algorithm.Parameters.FullBytes, &parameters) || !read(parameters.Mask.Parameters.FullBytes, &maskHash) {
		return 0, false
	}
	hash, strong := hashes[parameters.Hash.Algorithm.String()]
	return hash, strong && parameters.Mask.Algorithm.Equal(oidMGF1) && maskHash.Algorithm.Equal(parameters.Hash.Algorithm)
}

// SignedBy is [x509.Certificate.CheckSignatureFrom], but takes PSS keys, and salts of any length. OpenSSL 3.0 makes the longest that fits.
// It leaves it to [Verify] whether the issuer of a PSS signature may issue.
func SignedBy(c, issuer *x509.Certificate) bool {
	hash, isPSS := pssHashOf(c)
	if !isPSS {
		return c.CheckSignatureFrom(issuer) == nil
	}
	key, known := keyOf(issuer)
	public, isRSA := key.(*rsa.PublicKey)
	digest := hash.New()
	digest.Write(c.RawTBSCertificate)
	return known && isRSA && rsa.VerifyPSS(public, hash, digest.Sum(nil), c.Signature, &rsa.PSSOptions{SaltLength: rsa.PSSSaltLengthAuto}) == nil
}

// withStandInKeys returns copies that package x509 can check, since that takes no other way to verify a signature.
// Each key is replaced by one that follows from it. Each signature is replaced too: by its issuer's stand-in if it is good, and else by none.
// So it does not matter that anybody can derive those keys.
func withStandInKeys(all []*x509.Certificate) (copies []*x509.Certificate) {
	standIn := func(c *x509.Certificate) ed25519.PrivateKey {
		seed := sha256.Sum256(c.RawSubjectPublicKeyInfo)
		return ed25519.NewKeyFromSeed(seed[:])
	}
	for _, c := range all {
		copied := *c
		copied.PublicKeyAlgorithm, copied.PublicKey = x509.Ed25519, standIn(c).Public()
		copied.SignatureAlgorithm, copied.Signature = x509.PureEd25519, nil
		signed := func(issuer *x509.Certificate) bool {
			return bytes.Equal(c.RawIssuer, issuer.RawSubject) && SignedBy(c, issuer)
		}
		if i := slices.IndexFunc(all, signed); i >= 0 {
			copied.Signature = ed25519.Sign(standIn(all[i]), c.RawTBSCertificate)
		}
		copies = append(copies, &copied)
	}
	return copies
}
