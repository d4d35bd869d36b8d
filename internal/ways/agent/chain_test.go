package agent

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// newChain returns a server's certificate, those of the two issuers below its root, and its key.
func newChain(t *testing.T) (leaf, issuer, key string) {
	return chainValid(t, time.Now().Add(-time.Hour), time.Now().Add(time.Hour))
}

// chainValid is newChain for some span of time. All its chains have the same key.
func chainValid(t *testing.T, from, to time.Time) (leaf, issuer, key string) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public := private.Public()
	named := func(name string) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, NotBefore: from, NotAfter: to}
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
	if _, err := parseChain("# "+strings.ReplaceAll(leaf, "\n", "\n# ")+"\n"+leaf+issuer, key); err != nil {
		t.Error(err)
	}
}

// following returns secrets that serve a chain, and a function that renews it.
func following(t *testing.T, chain, key string) (s *secrets, renew func(chain string) error) {
	s = new(secrets)
	s.followCertificate("chain", "key")
	renew = func(chain string) error { return s.files[0].apply([]string{chain, key}) }
	if err := renew(chain); err != nil {
		t.Fatal(err)
	}
	return s, renew
}

func TestARenewalWithoutTheLastIssuerIsTakenAndLocksNoClientOut(t *testing.T) {
	leaf, issuers, key := newChain(t)
	s, renew := following(t, leaf+issuers, key)
	renewed, _, _ := newChain(t)
	if renew(renewed) == nil {
		t.Error("it takes a renewal with no issuer at all")
	}
	first, _ := pem.Decode([]byte(issuers))
	err := renew(renewed + string(pem.EncodeToMemory(first)))
	served := s.certificate().Certificate
	own, _ := pem.Decode([]byte(renewed))
	if err != nil || !bytes.Equal(served[0], own.Bytes) || len(served) != 3 {
		t.Errorf("it serves %d certificates (%v)", len(served), err)
	}
}

func TestOnlyAValidCertificateReplacesAValidOne(t *testing.T) {
	now := time.Now()
	leaf, issuers, key := newChain(t)
	expired, _, _ := chainValid(t, now.Add(-2*time.Hour), now.Add(-time.Hour))
	early, _, _ := chainValid(t, now.Add(time.Hour), now.Add(2*time.Hour))
	for _, renewal := range []string{expired, early} {
		s, renew := following(t, leaf+issuers, key)
		before := s.certificateExpires()
		if renew(renewal+issuers) == nil || !s.certificateExpires().Equal(before) {
			t.Errorf("it now expires at %v", s.certificateExpires())
		}
	}
	// The machine's clock may be wrong.
	_, renew := following(t, expired+issuers, key)
	if err := renew(early + issuers); err != nil {
		t.Error(err)
	}
}

func TestACertificateWarnsOnceItIsOutOfDateOrInItsLastWeek(t *testing.T) {
	const day = 24 * time.Hour
	for span, want := range map[[2]time.Duration]bool{
		{-80 * day, 10 * day}: false,
		{-85 * day, 5 * day}:  true,
		{-day, time.Hour}:     false,
		{-day, -time.Hour}:    true,
		{time.Hour, day}:      true,
	} {
		leaf, issuers, key := chainValid(t, time.Now().Add(span[0]), time.Now().Add(span[1]))
		s, _ := following(t, leaf+issuers, key)
		s.noteTroubles()
		if got := *s.troubled.Load(); slices.Contains(got, node.WarnTLSExpiry) != want {
			t.Errorf("valid for %v, it warns %v", span, got)
		}
	}
}
