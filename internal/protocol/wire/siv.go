package wire

import (
	"crypto/cipher"
	"slices"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"
	"golang.org/x/crypto/chacha20poly1305"
)

// sivSince is the first revision that seals with AES-SIV (RFC 5297), whose nonce is derived from the header and the messages.
// Two copies of a resumed snapshot then share none, unless they send the very same datagram.
// See journal/nonces.md.
const sivSince = 2

// siv has the shape and the overhead of the other cipher. The header that makes that one's nonce is only associated data here.
type siv struct{ *subtle.AESSIV }

func newSIV(key []byte) (cipher.AEAD, error) {
	aead, err := subtle.NewAESSIV(key)
	return siv{aead}, err
}

func (siv) NonceSize() int { return chacha20poly1305.NonceSizeX }
func (siv) Overhead() int  { return chacha20poly1305.Overhead }

// Seal puts the tag last, where the other cipher has it.
func (s siv) Seal(out, header, payload, prefix []byte) []byte {
	sealed, err := s.EncryptDeterministically(payload, slices.Concat(prefix, header))
	if err != nil {
		panic(err) // only for an impossible length
	}
	return append(append(out, sealed[s.Overhead():]...), sealed[:s.Overhead()]...)
}

func (s siv) Open(out, header, sealed, prefix []byte) ([]byte, error) {
	tagAt := max(len(sealed)-s.Overhead(), 0)
	payload, err := s.DecryptDeterministically(slices.Concat(sealed[tagAt:], sealed[:tagAt]), slices.Concat(prefix, header))
	return append(out, payload...), err
}
