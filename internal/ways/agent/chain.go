package agent

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/chains"
	"fernmoor.example/fernmoor/internal/base/textfile"
)

const (
	// A certificate that lasts for longLived or more gives a warning renewWithin before its end. A shorter one is a program's to renew.
	longLived, renewWithin = 28 * 24 * time.Hour, 7 * 24 * time.Hour
)

// chain is the API's certificate and its issuers, with its key.
type chain struct {
	served tls.Certificate
	// parsed has the served certificates, the API's own first.
	parsed []*x509.Certificate
}

// parseChain refuses a file that is damaged, which would lock every client out.
func parseChain(certificates, key string) (*chain, error) {
	blocks, err := textfile.PEMBlocks(certificates)
	if err != nil {
		return nil, err
	}
	own := slices.IndexFunc(blocks, func(block *pem.Block) bool { return block.Type == "CERTIFICATE" })
	if own >= 0 && chains.HasPSSKey(blocks[own].Bytes) {
		return nil, errors.New("its key is RSA-PSS, which many clients and this server cannot use in TLS: make it with a plain RSA, ECDSA or Ed25519 key")
	}
	served, err := tls.X509KeyPair([]byte(certificates), []byte(key))
	if err != nil {
		return nil, err
	}
	c := &chain{served: served}
	for i, der := range served.Certificate {
		parsed, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("certificate %d is damaged: %w", i+1, err)
		}
		c.parsed = append(c.parsed, parsed)
	}
	return c, nil
}

// replace readies a chain to take the place of the one in use, or says why clients would fare worse with it.
func (c *chain) replace(inUse *chain, now time.Time) error {
	own := c.parsed[0]
	if validAt(inUse.parsed[0], now) && !validAt(own, now) {
		from, to := own.NotBefore.Format(time.RFC3339), own.NotAfter.Format(time.RFC3339)
		return fmt.Errorf("it is valid only from %s to %s, and the time here is %s", from, to, now.UTC().Format(time.RFC3339))
	}
	// A file that breaks off between two certificates looks whole. Only the earlier chain shows that clients may need more.
	lacking := inUse.issuersOf(c.parsed[len(c.parsed)-1], now)
	renewed := len(c.parsed) > 1 && !own.Equal(inUse.parsed[0])
	if len(lacking) > 0 && !renewed {
		return fmt.Errorf("the chain lacks its issuer %q, which it had before: add that, or restart the agent to do without it", lacking[0].Subject)
	}
	// A renewal may also have left out a cross-signed root on purpose. It does no harm to go on serving that.
	for _, issuer := range lacking {
		c.parsed = append(c.parsed, issuer)
		c.served.Certificate = append(c.served.Certificate, issuer.Raw)
	}
	return nil
}

// issuersOf returns those of the chain that lead from a certificate toward a root, as far as they are valid.
func (c *chain) issuersOf(last *x509.Certificate, now time.Time) (issuers []*x509.Certificate) {
	for _, issuer := range c.parsed[1:] {
		signed := bytes.Equal(issuer.RawSubject, last.RawIssuer) && chains.SignedBy(last, issuer)
		if signed && validAt(issuer, now) && !isRoot(last) && !isRoot(issuer) {
			issuers, last = append(issuers, issuer), issuer
		}
	}
	return issuers
}

func (c *chain) expires() time.Time { return c.parsed[0].NotAfter }

// needsRenewal reports whether clients refuse it, or soon will.
func (c *chain) needsRenewal(now time.Time) bool {
	own := c.parsed[0]
	soon := own.NotAfter.Sub(own.NotBefore) >= longLived && own.NotAfter.Sub(now) < renewWithin
	return soon || !validAt(own, now)
}

func validAt(c *x509.Certificate, now time.Time) bool {
	return !now.Before(c.NotBefore) && !now.After(c.NotAfter)
}

func isRoot(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, c.RawIssuer) }
