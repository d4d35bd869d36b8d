package agent

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/base/textfile"
)

// newChain returns a server's certificate, those of the two issuers below its root, and its key.
func newChain(t *testing.T) (leaf, issuer, key string) {
	public, private, _ := ed25519.GenerateKey(nil)
	named := func(name string) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true}
	}
	encode := func(kind string) func([]byte, error) string {
		return func(der []byte, err error) string {
			if err != nil {
				t.Fatal(err)
			}
			return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
		}
	}
	return encode("CERTIFICATE")(x509.CreateCertificate(rand.Reader, named("api"), named("issuing"), public, private)),
		encode("CERTIFICATE")(x509.CreateCertificate(rand.Reader, named("issuing"), named("policy"), public, private)) +
			encode("CERTIFICATE")(x509.CreateCertificate(rand.Reader, named("policy"), named("root"), public, private)),
		encode("PRIVATE KEY")(x509.MarshalPKCS8PrivateKey(private))
}

func TestNoChainThatIsCutShortReplacesAWholeOne(t *testing.T) {
	leaf, issuer, key := newChain(t)
	var s secrets
	s.followCertificate("chain", "key")
	whole := leaf + issuer
	for length := len(whole); length >= 0; length-- {
		err := s.files[0].apply([]string{whole[:length], key})
		if (err == nil) != (length >= len(whole)-len("\n")) || len(s.certificate().Certificate) != 3 {
			t.Fatalf("%d of %d bytes give %v, and a chain of %d", length, len(whole), err, len(s.certificate().Certificate))
		}
	}
}

func TestJoinedFilesWithByteOrderMarksLoseNoCertificate(t *testing.T) {
	leaf, issuer, key := newChain(t)
	write := func(text string) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	joined := write("\ufeff" + leaf + "\ufeff" + issuer)
	var s secrets
	s.followCertificate(joined, write(key))
	if s.reload(slog.New(slog.DiscardHandler), true); len(s.certificate().Certificate) != 3 {
		t.Error("the API's chain is short")
	}
	got, _ := textfile.ReadCertificates(joined)
	if want, err := textfile.ReadCertificates(write(leaf + issuer)); err != nil || !want.Equal(got) {
		t.Errorf("an authority is lost (%v)", err)
	}
	if _, err := textfile.ReadCertificates(write(leaf + issuer[:len(issuer)/3])); err == nil {
		t.Error("half of an authority passes for none")
	}
}

func TestACertificateThatIsCommentedOutIsNoDamage(t *testing.T) {
	leaf, issuer, key := newChain(t)
	if _, err := parseChain("# "+strings.ReplaceAll(leaf, "\n", "\n# ")+"\n"+leaf+issuer, key, nil); err != nil {
		t.Error(err)
	}
}
