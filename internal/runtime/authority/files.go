// Package authority keeps the folders of a fleet with certificates: the authority's, and each gateway's credentials.
// All their keys and certificates are PEM, as openssl reads and writes them.
package authority

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/protocol/credential"
)

// The names of the files.
const (
	// TrustFile is in both kinds of folder.
	TrustFile = "ca.crt"

	CertificateFile = "gateway.crt"
	KeyFile         = "gateway.key"
	RequestFile     = "gateway.csr"

	authorityKeyFile   = "ca.key"
	issuedFile         = "issued"
	RevokerRequestFile = "revoker.csr"
)

const certificateBlock, keyBlock, requestBlock = "CERTIFICATE", "PRIVATE KEY", "CERTIFICATE REQUEST"

// parseBlocks returns those whose type ends so.
func parseBlocks(text, kind string) ([]*pem.Block, error) {
	blocks, err := textfile.PEMBlocks(text)
	blocks = slices.DeleteFunc(blocks, func(block *pem.Block) bool { return !strings.HasSuffix(block.Type, kind) })
	if err == nil && len(blocks) == 0 {
		err = fmt.Errorf("want PEM text with the line -----BEGIN %s-----", kind)
	}
	return blocks, err
}

func parseCertificates(text string) (certificates []*x509.Certificate, err error) {
	blocks, err := parseBlocks(text, certificateBlock)
	for i, block := range blocks {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d is damaged: %w", i+1, err)
		}
		certificates = append(certificates, certificate)
	}
	return certificates, err
}

// parseKey never quotes the text.
func parseKey(text string) (crypto.Signer, error) {
	blocks, err := parseBlocks(text, keyBlock)
	if err != nil {
		return nil, err
	}
	if strings.Contains(blocks[0].Type+blocks[0].Headers["Proc-Type"], "ENCRYPTED") {
		return nil, errors.New("it has a passphrase: remove that with 'openssl pkey'")
	}
	key, err := x509.ParsePKCS8PrivateKey(blocks[0].Bytes)
	if err != nil {
		key, err = x509.ParseECPrivateKey(blocks[0].Bytes)
	}
	signer, signs := key.(crypto.Signer)
	if err != nil || !signs {
		return nil, errors.New("it is damaged, or neither an Ed25519 nor an ECDSA key")
	}
	_, err = credential.PublicKeyOf(signer.Public())
	return signer, err
}

func parseRequest(text string) (*x509.CertificateRequest, error) {
	blocks, err := parseBlocks(text, requestBlock)
	if err != nil {
		return nil, err
	}
	request, err := x509.ParseCertificateRequest(blocks[0].Bytes)
	if err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	_, err = credential.PublicKeyOf(request.PublicKey)
	return request, errors.Join(err, request.CheckSignature())
}

// read names the file in each error.
func read[T any](path string, parse func(string) (T, error)) (value T, err error) {
	text, err := textfile.Read(path)
	if err != nil {
		return value, invalid.Mark(err)
	}
	if value, err = parse(text); err != nil {
		return value, invalid.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// mustHold says what kind of folder is wanted, if one lacks the file that makes it so.
func mustHold(dir, name, wanted string) error {
	if _, err := os.Stat(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrPermission) {
		return invalid.Errorf("%w: give %s", err, wanted)
	}
	return nil
}

// file is one that is about to be written.
type file struct {
	name    string
	content []byte
}

func pemFile(name, kind string, blocks ...[]byte) file {
	f := file{name: name}
	for _, der := range blocks {
		f.content = append(f.content, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})...)
	}
	return f
}

func keyFile(name string, key crypto.Signer) file {
	der, _ := x509.MarshalPKCS8PrivateKey(key) // It takes both kinds.
	return pemFile(name, keyBlock, der)
}

func trustFile(certificates []*x509.Certificate) file {
	var blocks [][]byte
	for _, c := range certificates {
		blocks = append(blocks, c.Raw)
	}
	return pemFile(TrustFile, certificateBlock, blocks...)
}
