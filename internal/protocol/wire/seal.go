// Package wire is the datagram format, version 2. Each datagram is usable alone:
//
//	version(1) network(2) sender(8) boot(8) counter(4) messages... tag(16)
//
// The messages are sealed with XChaCha20-Poly1305. Its nonce is sender, boot
// and counter, and the cipher derives a subkey from the first two, so every run
// of every gateway has a key of its own while receivers keep no state for it.
// Integers are big-endian. docs/wire-format.md lists the messages.
package wire

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Version is the first byte of every datagram.
const Version = 2

const (
	prefixBytes = 3
	headerBytes = prefixBytes + 8 + 8 + 4
	// SealBytes is what sealing adds to the messages of a datagram.
	SealBytes = headerBytes + chacha20poly1305.Overhead
	// MaxPayloadBytes is the room for messages in a datagram.
	MaxPayloadBytes = MaxDatagramBytes - SealBytes
)

// The reasons for dropping a datagram.
var (
	ErrTruncated = errors.New("datagram is truncated")
	ErrOversized = errors.New("datagram is oversized")
	ErrForeign   = errors.New("datagram is of another network or version")
	ErrWrongKey  = errors.New("datagram is damaged or sealed with a key not held")
	ErrMalformed = errors.New("datagram holds a malformed message")
)

// Header says who sealed a datagram. No two datagrams may share one.
type Header struct {
	Sender skipplus.ID
	// Boot is drawn at random at each start, and whenever Counter wraps.
	Boot    uint64
	Counter uint32
}

// Sealer seals and opens the datagrams of one network. It is not safe for concurrent use.
type Sealer struct {
	prefix  [prefixBytes]byte
	nonce   [chacha20poly1305.NonceSizeX]byte
	ciphers []cipher.AEAD
}

// NewSealer returns a Sealer that seals with the first key and opens with any.
func NewSealer(network string, keys []Key) *Sealer {
	name := sha256.Sum256([]byte(network))
	s := &Sealer{prefix: [prefixBytes]byte{Version, name[0], name[1]}}
	for _, key := range keys {
		derived, err := hkdf.Key(sha256.New, key[:], nil, "fernmoor datagram 2 "+network, chacha20poly1305.KeySize)
		if err != nil {
			panic(err) // only for an impossible key length
		}
		aead, err := chacha20poly1305.NewX(derived)
		if err != nil {
			panic(err) // likewise
		}
		s.ciphers = append(s.ciphers, aead)
	}
	return s
}

// Seal builds the datagram in buffer, which must not overlap payload.
func (s *Sealer) Seal(buffer []byte, header Header, payload []byte) []byte {
	out := buffer[:0]
	out = append(out, s.prefix[:]...)
	out = binary.BigEndian.AppendUint64(out, uint64(header.Sender))
	out = binary.BigEndian.AppendUint64(out, header.Boot)
	out = binary.BigEndian.AppendUint32(out, header.Counter)
	copy(s.nonce[:], out[prefixBytes:])
	return s.ciphers[0].Seal(out, s.nonce[:], payload, s.prefix[:])
}

// Open puts a datagram's payload in buffer, which must not overlap it.
func (s *Sealer) Open(buffer, datagram []byte) (Header, []byte, error) {
	switch {
	case len(datagram) < SealBytes:
		return Header{}, nil, ErrTruncated
	case len(datagram) > MaxDatagramBytes:
		return Header{}, nil, ErrOversized
	case [prefixBytes]byte(datagram) != s.prefix:
		return Header{}, nil, ErrForeign
	}
	copy(s.nonce[:], datagram[prefixBytes:headerBytes])
	for _, aead := range s.ciphers {
		if payload, err := aead.Open(buffer[:0], s.nonce[:], datagram[headerBytes:], s.prefix[:]); err == nil {
			return Header{
				Sender:  skipplus.ID(binary.BigEndian.Uint64(s.nonce[:])),
				Boot:    binary.BigEndian.Uint64(s.nonce[8:]),
				Counter: binary.BigEndian.Uint32(s.nonce[16:]),
			}, payload, nil
		}
	}
	return Header{}, nil, ErrWrongKey
}
