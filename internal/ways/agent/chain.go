package agent

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"fernmoor.example/fernmoor/internal/base/textfile"
)

// parseChain refuses a chain that is not whole, which would lock every client out. The one in use may be nil.
func parseChain(chain, key string, inUse *tls.Certificate) (tls.Certificate, error) {
	if _, err := textfile.PEMBlocks(chain); err != nil {
		return tls.Certificate{}, err
	}
	parsed, err := tls.X509KeyPair([]byte(chain), []byte(key))
	if err != nil {
		return parsed, err
	}
	var last *x509.Certificate
	for i, der := range parsed.Certificate {
		if last, err = x509.ParseCertificate(der); err != nil {
			return parsed, fmt.Errorf("certificate %d is damaged: %w", i+1, err)
		}
	}
	if inUse == nil {
		return parsed, nil
	}
	// A file that breaks off between two certificates looks whole. Only the earlier chain shows that clients need more.
	for _, der := range inUse.Certificate[1:] {
		issuer, _ := x509.ParseCertificate(der) // It has been checked.
		if bytes.Equal(issuer.RawSubject, last.RawIssuer) && !isRoot(issuer) && !isRoot(last) {
			return parsed, fmt.Errorf("the chain lacks its issuer %q, which it had before: add that, or restart the agent to do without it", issuer.Subject)
		}
	}
	return parsed, nil
}

func isRoot(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, c.RawIssuer) }
