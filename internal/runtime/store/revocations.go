package store

import (
	"crypto/x509"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/register"
)

const (
	// RevocationsName is that of the register of revocations.
	RevocationsName = "revocations"
	// revokersName has the certificates of the revokers that the gateway has trusted, in DER.
	revokersName = "revokers"
	// endedKeysName has the fingerprints of the key files that a revocation has ended, one on each line.
	endedKeysName = "ended-keys"
	// authoritiesName names those whose gateways this one may have given the group key, in the same way.
	authoritiesName = "authorities"
)

// LoadRevokers returns none if the file is missing or damaged.
func (f *Folder) LoadRevokers() []*x509.Certificate {
	content, _ := f.read(revokersName)
	revokers, _ := x509.ParseCertificates([]byte(content))
	return revokers
}

// SaveRevokers replaces them, atomically and durably.
func (f *Folder) SaveRevokers(revokers []*x509.Certificate) error {
	var content []byte
	for _, c := range revokers {
		content = append(content, c.Raw...)
	}
	return f.replace(revokersName, content)
}

// LoadEndedKeys returns none if the file is missing.
func (f *Folder) LoadEndedKeys() (fingerprints []string) { return f.loadWords(endedKeysName) }

// SaveEndedKeys replaces them, atomically and durably.
func (f *Folder) SaveEndedKeys(fingerprints []string) error {
	return f.saveWords(endedKeysName, fingerprints)
}

// LoadAuthorities returns none if the file is missing.
func (f *Folder) LoadAuthorities() []string { return f.loadWords(authoritiesName) }

// SaveAuthorities replaces them, atomically and durably.
func (f *Folder) SaveAuthorities(names []string) error { return f.saveWords(authoritiesName, names) }

func (f *Folder) loadWords(name string) []string {
	content, _ := f.read(name)
	return strings.Fields(content)
}

func (f *Folder) saveWords(name string, words []string) error {
	return f.replace(name, []byte(strings.Join(words, "\n")+"\n"))
}

// KeepOnly has the next Save drop all that has been read and is not in a table.
func (r *Register) KeepOnly(table register.Table) { r.table = table }
