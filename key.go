package fernmoor

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/textfile"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// MaxKeys is the most keys that a gateway accepts at once.
const MaxKeys = node.MaxKeys

// Key is a fleet key: 32 secret bytes that every gateway of a fleet shares.
type Key = wire.Key

// NewKey returns a random key.
func NewKey() (key Key) {
	_, _ = rand.Read(key[:]) // It is documented never to fail.
	return key
}

// FormatKey returns a key as a line of a key file, without the line break.
func FormatKey(key Key) string { return base64.StdEncoding.EncodeToString(key[:]) }

// ReadKeyFile reads a key file. See [ParseKeys].
func ReadKeyFile(path string) ([]Key, error) {
	text, err := textfile.ReadSecret(path)
	if err != nil {
		return nil, invalid.Errorf("key file: %w", err)
	}
	keys, err := ParseKeys(text)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return keys, nil
}

// ParseKeys reads the content of a key file: one key a line, in base64. Blank
// lines are skipped, and '#' starts a comment. Errors never quote the content.
func ParseKeys(text string) ([]Key, error) {
	var keys []Key
	for i, line := range strings.Split(textfile.UnixLines(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		raw, err := base64.StdEncoding.DecodeString(line)
		if err != nil || len(raw) != len(Key{}) {
			return nil, invalid.Errorf("line %d is not a key: want the 44 base64 characters that 'fernmoor keygen' prints", i+1)
		}
		if !slices.Contains(keys, Key(raw)) {
			keys = append(keys, Key(raw))
		}
	}
	return keys, node.CheckKeys(keys)
}
