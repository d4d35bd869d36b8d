package textfile

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// ReadCertificates returns those of a PEM file.
func ReadCertificates(path string) (*x509.CertPool, error) {
	text, err := Read(path)
	if err != nil {
		return nil, fmt.Errorf("certificate file: %w", err)
	}
	if _, err := PEMBlocks(text); err != nil {
		return nil, fmt.Errorf("certificate file %s: %w", path, err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM([]byte(text)) {
		return nil, fmt.Errorf("certificate file %s holds no PEM certificate", path)
	}
	return pool, nil
}

// commentLine begins with a mark that neither a block nor its base64 can begin with.
var commentLine = regexp.MustCompile(`(?m)^[ \t]*([^-\w\s+/]|// |//-).*`)

// PEMBlocks returns all of a text's. The decoder skips a damaged block, which must not pass for a shorter file.
func PEMBlocks(text string) (blocks []*pem.Block, err error) {
	const begin, end = "-----BEGIN", "-----END"
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	text = commentLine.ReplaceAllString(text, "")
	lastLine := text[strings.LastIndex(text, "\n")+1:]
	if len(blocks) != strings.Count(text, begin) || len(blocks) != strings.Count(text, end) || lastLine != "" && strings.HasPrefix(begin, lastLine) {
		return nil, errors.New("it is damaged or cut short")
	}
	return blocks, nil
}
