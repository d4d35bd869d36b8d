package rollout

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"time"
)

// writeSecrets gives a site a token and a self-signed certificate.
func (s *site) writeSecrets() error {
	public, private, _ := ed25519.GenerateKey(nil) // The system's randomness does not fail.
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{s.ip.AsSlice()}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	encode := func(kind string, content []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}))
	}
	return errors.Join(certificateErr, keyErr, s.write("api.token", rand.Text()),
		s.write("api.crt", encode("CERTIFICATE", certificate)), s.write("api.key", encode("PRIVATE KEY", key)))
}
