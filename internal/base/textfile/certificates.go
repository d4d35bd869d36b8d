package textfile

import (
	"crypto/x509"
	"fmt"
)

// ReadCertificates returns those of a PEM file.
func ReadCertificates(path string) (*x509.CertPool, error) {
	text, err := Read(path)
	if err != nil {
		return nil, fmt.Errorf("certificate file: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM([]byte(text)) {
		return nil, fmt.Errorf("certificate file %s holds no PEM certificate", path)
	}
	return pool, nil
}
