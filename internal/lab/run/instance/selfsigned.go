package instance

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/netip"
	"time"
)

// SelfSigned returns a certificate for an agent's API and its key, as PEM.
func SelfSigned(address netip.Addr) (certificate, key []byte, err error) {
	public, private, _ := ed25519.GenerateKey(nil) // The system's randomness does not fail.
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{address.AsSlice()}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, keyErr := x509.MarshalPKCS8PrivateKey(private)
	encode := func(kind string, content []byte) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content})
	}
	return encode("CERTIFICATE", certificate), encode("PRIVATE KEY", key), errors.Join(certificateErr, keyErr)
}
