package credential

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"fernmoor.example/fernmoor/internal/base/chains"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// ErrUntrusted says that a certificate is of another authority, or forged.
var ErrUntrusted = errors.New("no trusted authority has issued it")

// Trust is whose word counts in one network. It never changes.
type Trust struct {
	network string
	// roots have no dates.
	roots []*x509.Certificate
	// issuers has the roots, by the tags of their subjects.
	issuers map[[serialAt]byte]*issuer
	// signers are in the order of the list, which has the newest first.
	signers  []Signer
	revokers []*x509.Certificate
	changing bool
	// traced has the signers of revocations, and passed the other checks that gateways share. Either may be nil.
	traced, passed Memo
	// secrets has one for each root.
	secrets []wire.Key
	// newest is the root of the first signer, unless that only revokes.
	newest Root
}

// Root stands for an authority that may issue.
type Root uint32

func rootOf(secret wire.Key) Root { return Root(binary.BigEndian.Uint32(secret[:])) }

// Oldest returns the authority that is last in the list.
func (t *Trust) Oldest() Root { return rootOf(t.secrets[len(t.secrets)-1]) }

// Has reports whether an authority is among the trusted.
func (t *Trust) Has(root Root) bool {
	return slices.ContainsFunc(t.secrets, func(secret wire.Key) bool { return rootOf(secret) == root })
}

// NewTrust takes authorities, which may issue and revoke, and the certificates that they have issued to a [RevokerName].
func NewTrust(network string, certificates []*x509.Certificate) (*Trust, error) {
	t := &Trust{network: network, issuers: map[[serialAt]byte]*issuer{}}
	for _, c := range certificates {
		if err := checkRole(c); err != nil {
			return nil, err
		}
		if chains.IsAuthority(c) {
			t.roots = append(t.roots, undated(c))
			t.secrets = append(t.secrets, secretOf(c))
			named := cmp.Or(t.issuers[tagOf(c.RawSubject)], newIssuer(network, c.RawSubject))
			t.issuers[tagOf(c.RawSubject)], named.authorities = named, append(named.authorities, c)
		}
	}
	if len(t.issuers) == 0 {
		return nil, errors.New("it has no authority's certificate: a CA's needs basicConstraints=CA:TRUE, unless it is a root of version 1")
	}
	own := map[PublicKey]bool{}
	for _, c := range certificates {
		key, err := PublicKeyOf(c.PublicKey)
		if !chains.IsAuthority(c) {
			if err = errors.Join(err, t.checkRevoker(c)); err != nil {
				return nil, fmt.Errorf("the certificate of %.120q: %w", c.Subject, err)
			}
			t.revokers = append(t.revokers, c)
		}
		if err == nil && chains.IsAuthority(c) && len(t.signers) == 0 {
			t.newest = rootOf(secretOf(c))
		}
		if err == nil {
			if t.signers = append(t.signers, Signer(key)); slices.Equal(c.Subject.OrganizationalUnit, []string{network}) {
				own[key] = true
			}
		}
	}
	t.changing = len(own) > 1
	return t, nil
}

// secretOf is all that two gateways share before either has heard the other. A root's key never travels between them.
func secretOf(root *x509.Certificate) wire.Key {
	return sha256.Sum256(append([]byte("fernmoor root\x00"), root.RawSubjectPublicKeyInfo...))
}

func (t *Trust) checkRevoker(c *x509.Certificate) error {
	if c.Subject.CommonName != revokerName || !slices.Equal(c.Subject.OrganizationalUnit, []string{t.network}) {
		return fmt.Errorf("it is neither an authority's, nor for %q", RevokerName(t.network))
	}
	_, err := t.verify([]*x509.Certificate{c})
	return err
}

func undated(c *x509.Certificate) *x509.Certificate {
	always := *c
	always.NotBefore, always.NotAfter = firstDay, lastDay
	return &always
}

// checkRole refuses a gateway's or a revoker's certificate with which X.509 would let its holder issue others.
func checkRole(c *x509.Certificate) error {
	if _, _, err := ParseName(c.Subject); chains.IsAuthority(c) && (err == nil || c.Subject.CommonName == revokerName) {
		return fmt.Errorf("%.120q is marked as a CA, and could certify any id: issue it with basicConstraints=CA:FALSE", c.Subject)
	}
	return nil
}

func (t *Trust) verify(chain []*x509.Certificate) (Root, error) {
	always := make([]*x509.Certificate, len(chain))
	for i, c := range chain {
		if err := checkRole(c); err != nil {
			return 0, err
		}
		always[i] = undated(c)
	}
	options := x509.VerifyOptions{CurrentTime: lastDay, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	root, err := chains.Verify(always, t.roots, options)
	if err != nil {
		return 0, fmt.Errorf("%w: its issuer is %.120q: %w", ErrUntrusted, chain[0].Issuer, err)
	}
	return rootOf(secretOf(root)), nil
}

// Roots has a name for each authority that may issue.
func (t *Trust) Roots() (names []string) {
	for _, secret := range t.secrets {
		names = append(names, fmt.Sprintf("%.8x", sha256.Sum256(secret[:])))
	}
	return names
}

// Drops reports whether it has some of an earlier list's [Trust.Roots], but not all. With none, that list was another fleet's.
func (t *Trust) Drops(before []string) bool {
	roots := t.Roots()
	kept := func(name string) bool { return slices.Contains(roots, name) }
	return slices.ContainsFunc(before, kept) && len(slices.DeleteFunc(slices.Clone(before), kept)) > 0
}

// Network returns the name of the network.
func (t *Trust) Network() string { return t.network }

// Holder is what a trusted certificate says.
type Holder struct {
	ID     skipplus.ID
	Number Number
	Key    PublicKey
	// Issuer is the one of several trusted authorities that has issued it. Under a utility's own CA there is none.
	Issuer Signer
	// Issued is what a [Cutoff] goes by.
	Issued Second
	// Root is the trusted authority that it goes back to.
	Root Root
}

func (t *Trust) check(id skipplus.ID, packed []byte) (Holder, error) {
	if len(packed) > MaxChainBytes {
		return Holder{}, fmt.Errorf("its chain has %d bytes: the most is %d, so list the intermediate CAs among the trusted", len(packed), MaxChainBytes)
	}
	if len(packed) == ShortBytes {
		return t.checkShort(id, packed)
	}
	chain, err := x509.ParseCertificates(packed)
	if err != nil || len(chain) == 0 {
		return Holder{}, errors.Join(errors.New("it is no certificate"), err)
	}
	network, named, err := ParseName(chain[0].Subject)
	if err != nil {
		return Holder{}, err
	}
	if network != t.network || named != id {
		return Holder{}, fmt.Errorf("it is for %v in the network %.80q", named, network)
	}
	key, err := PublicKeyOf(chain[0].PublicKey)
	root, untrusted := t.verify(chain)
	if err = errors.Join(err, untrusted); err != nil {
		return Holder{}, err
	}
	return Holder{id, NumberOf(id, chain[0].SerialNumber), key, t.issuerOf(chain[0]), issuedAtOf(chain[0]), root}, nil
}

func (t *Trust) issuerOf(c *x509.Certificate) Signer {
	for _, s := range t.signers {
		if t.changing && len(s) == ed25519.PublicKeySize && ed25519.Verify([]byte(s), c.RawTBSCertificate, c.Signature) {
			return s
		}
	}
	return ""
}

// Superseded reports whether a certificate is of an authority that is being replaced.
func (t *Trust) Superseded(h Holder) bool { return t.changing && h.Root != t.newest }

// Credentials are one gateway's. They never change.
type Credentials struct {
	Holder
	Trust *Trust
	// Chain is its certificate as it travels.
	Chain []byte
	// Secrets follow from the trusted roots. Whoever trusts this certificate has the first.
	Secrets []wire.Key
	// IssuerName and the bytes of Serial are for operators.
	IssuerName, Serial string
	private            crypto.Signer
}

// New checks that a chain, which must not be empty, is trusted and goes with a key.
func New(trust *Trust, chain []*x509.Certificate, key crypto.Signer) (*Credentials, error) {
	_, id, err := ParseName(chain[0].Subject)
	if err != nil {
		return nil, err
	}
	chain = trust.toTravel(id, chain)
	c := &Credentials{Trust: trust, Chain: trust.pack(id, chain), private: key}
	c.IssuerName, c.Serial = NameOf(chain[0].Issuer), string(chain[0].SerialNumber.Bytes())
	if c.Holder, err = trust.Check(id, c.Chain); err != nil {
		return nil, err
	}
	if public, _ := PublicKeyOf(key.Public()); public != c.Key {
		return nil, errors.New("it is not for the private key beside it")
	}
	if last := chain[len(chain)-1]; trust.issuers[tagOf(last.RawIssuer)] != nil {
		for _, root := range trust.issuers[tagOf(last.RawIssuer)].authorities {
			if chains.SignedBy(last, root) {
				c.Secrets = append(c.Secrets, secretOf(root))
			}
		}
	}
	c.Secrets = slices.Compact(append(c.Secrets, trust.secrets...))
	return c, nil
}

// toTravel leaves out a root. It keeps an intermediate CA that this gateway trusts, since others may not yet, unless there is no room for that.
func (t *Trust) toTravel(id skipplus.ID, chain []*x509.Certificate) []*x509.Certificate {
	for len(chain) > 1 {
		last, rest := chain[len(chain)-1], chain[:len(chain)-1]
		mayBeNeeded := !bytes.Equal(last.RawSubject, last.RawIssuer) && len(t.pack(id, chain)) <= MaxChainBytes
		if _, err := t.verify(rest); err != nil || mayBeNeeded {
			break
		}
		chain = rest
	}
	return chain
}

// SharesAuthorityWith reports whether two trust any in common.
func (c *Credentials) SharesAuthorityWith(other *Credentials) bool {
	return slices.ContainsFunc(c.Secrets, func(secret wire.Key) bool { return slices.Contains(other.Secrets, secret) })
}

// Equal reports whether two have the same certificate, and trust the same in the same order.
func (c *Credentials) Equal(other *Credentials) bool {
	return bytes.Equal(c.Chain, other.Chain) && slices.Equal(c.Secrets, other.Secrets) && slices.Equal(c.Trust.signers, other.Trust.signers)
}

// Sign signs in the gateway's name.
func (c *Credentials) Sign(s Statement) []byte { return s.Sign(c.private) }
