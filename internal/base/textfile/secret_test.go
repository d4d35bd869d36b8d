package textfile

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
)

func TestASecretInPlaceOfItsFileIsNotShown(t *testing.T) {
	random, folder := rand.NewChaCha8([32]byte{}), t.TempDir()
	for range 1000 {
		var raw [32]byte
		_, _ = random.Read(raw[:])
		key := base64.StdEncoding.EncodeToString(raw[:])
		for _, secret := range []string{key, hex.EncodeToString(raw[:]), "-----BEGIN PRIVATE KEY-----\n" + strings.Repeat(key, 9)} {
			// A settings file's paths are taken from its folder.
			for _, path := range []string{secret, filepath.Join(folder, secret)} {
				if _, err := ReadSecret(path); err == nil || !strings.Contains(err.Error(), "not shown") || strings.Contains(err.Error(), secret[30:40]) {
					t.Fatalf("%q gave %v", path, err)
				}
			}
		}
	}
}

func TestAMissingSecretsFileIsNamed(t *testing.T) {
	for _, path := range []string{"/no/such/folder/for/the-fleets-keys/token", filepath.Join(t.TempDir(), "fleet-2027.key")} {
		if _, err := ReadSecret(path); !errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), path) {
			t.Errorf("%q gave %v", path, err)
		}
	}
}

func TestAPhraseInPlaceOfItsFileIsNotShown(t *testing.T) {
	for _, between := range []string{"", "-", "_", ".", " "} {
		phrase := strings.Join([]string{"purple", "heron", "battery", "staple"}, between)
		for _, path := range []string{phrase, filepath.Join(t.TempDir(), phrase)} {
			if _, err := ReadSecret(path); err == nil || strings.Contains(err.Error(), "heron") {
				t.Errorf("%q gave %v", path, err)
			}
		}
	}
}
