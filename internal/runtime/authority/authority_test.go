package authority

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
)

// enrolled returns a folder with an authority in ca, and credentials for the id 7 in own and in other.
func enrolled(t testing.TB) (string, *Authority) {
	dir := t.TempDir()
	err := Init(filepath.Join(dir, "ca"), "grid", "")
	a, openErr := Open(filepath.Join(dir, "ca"))
	if err = errors.Join(err, openErr); err == nil {
		err = a.Enroll(t.Context(), Order{ID: 7, Dir: filepath.Join(dir, "own")}, Order{ID: 7, Dir: filepath.Join(dir, "other")})
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir, a
}

func textOf(parts ...string) string {
	text, _ := os.ReadFile(filepath.Join(parts...))
	return string(text)
}

func TestBadCredentialsGetAnErrorThatNamesTheFile(t *testing.T) {
	foreign, _ := enrolled(t)
	for _, c := range []struct {
		name, want string
		change     func(dir, text string) string
	}{
		{KeyFile, "gateway.crt: it is not for the private key", func(dir, _ string) string { return textOf(dir, "other", KeyFile) }},
		{KeyFile, "gateway.key: it is damaged or cut short", func(_, text string) string { return text[:50] }},
		{KeyFile, "gateway.key: it has a passphrase", func(_, text string) string { return strings.ReplaceAll(text, "PRIVATE", "ENCRYPTED PRIVATE") }},
		{TrustFile, "gateway.crt: no trusted authority", func(_, _ string) string { return textOf(foreign, "ca", TrustFile) }},
		{TrustFile, "ca.crt: it has no authority's", func(dir, _ string) string { return textOf(dir, "own", CertificateFile) }},
		{TrustFile, "neither an authority's", func(dir, text string) string { return text + textOf(dir, "other", CertificateFile) }},
		{CertificateFile, "gateway.crt: want PEM text", func(_, _ string) string { return "" }},
		{CertificateFile, "gateway.crt: its subject is", func(dir, _ string) string { return textOf(dir, "ca", TrustFile) }},
		{CertificateFile, "gateway.crt: certificate 1 is damaged", func(_, text string) string { return strings.Replace(text, "\nMI", "\nAA", 1) }},
	} {
		dir, _ := enrolled(t)
		writeErr := os.WriteFile(filepath.Join(dir, "own", c.name), []byte(c.change(dir, textOf(dir, "own", c.name))), 0o600)
		if _, err := ReadCredentials(filepath.Join(dir, "own")); writeErr != nil || !errors.Is(err, invalid.Err) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", errors.Join(writeErr, err), c.want)
		}
	}
}

func TestEveryCertificateIsListedThoughACrashCutALineShort(t *testing.T) {
	dir, a := enrolled(t)
	err := errors.Join(file{issuedFile, []byte("0000000000000007 4a")}.write(a.dir, os.O_APPEND), a.Enroll(t.Context(), Order{ID: 7, Dir: filepath.Join(dir, "third")}))
	third, readErr := ReadCredentials(filepath.Join(dir, "third"))
	if again := a.Enroll(t.Context(), Order{ID: 7, Dir: filepath.Join(dir, "fourth")}, Order{ID: 7, Dir: filepath.Join(dir, "own")}); again == nil {
		t.Error("a key was replaced")
	}
	issued, listErr := a.Issued()
	numbers := issued[7]
	if err = errors.Join(err, readErr, listErr); err != nil || len(numbers) != 3 || numbers[2] != third.Number || len(third.Chain) != credential.ShortBytes {
		t.Fatal(err, numbers, third)
	}
}

func TestNoChangedBitHidesACertificate(t *testing.T) {
	_, a := enrolled(t)
	text := []byte(textOf(a.dir, issuedFile))
	want, _ := parseIssued(string(text))
	for bit := range 8 * len(text) {
		text[bit/8] ^= 1 << (bit % 8)
		got, err := parseIssued(string(text))
		for _, each := range want {
			if err == nil && !slices.ContainsFunc(got, func(i issue) bool { return i.id == each.id && i.serial.Cmp(each.serial) == 0 }) {
				t.Fatalf("%q lacks %v, with no error", text, each)
			}
		}
		text[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzFiles(f *testing.F) {
	dir, _ := enrolled(f)
	if err := Request(filepath.Join(dir, "asked"), "grid", 1, true); err != nil {
		f.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
	for _, path := range paths {
		f.Add(textOf(path))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if certificates, err := parseCertificates(text); (err == nil) == (len(certificates) == 0) {
			t.Fatal(certificates, err)
		} else if err == nil {
			_, _ = credential.NewTrust("grid", certificates)
		}
		if key, err := parseKey(text); err == nil && len(credential.Statement{}.Sign(key)) > credential.MaxSignatureBytes {
			t.Fatal("its signatures are too long")
		}
		_, _ = parseRequest(text)
		_, _ = parseIssued(text)
	})
}
