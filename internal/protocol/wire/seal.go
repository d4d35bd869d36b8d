// Package wire is the datagram format, version 4:
//
//	revision and version(1) network(1) check(2) sender(8) boot(6) counter(4) messages... tag(16)
//
// The messages are sealed with AES-SIV, which stays safe if a header repeats. Revision 1
// sealed with XChaCha20-Poly1305, with sender, boot and counter as its nonce, and still opens.
// The check needs no key, and tells why a datagram does not open. A routine
// probe between neighbors has a brief header instead, which leaves out what they know.
// Integers are big-endian. docs/wire-format.md lists the messages.
package wire

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Where each part of the header starts. Every later version keeps all that comes before the sender.
const (
	checkAt     = 2
	senderAt    = checkAt + 2
	bootAt      = senderAt + 8
	counterAt   = bootAt + BootBytes
	headerBytes = counterAt + 4
)

const (
	// SealBytes is what sealing adds to the messages of a datagram.
	SealBytes = headerBytes + chacha20poly1305.Overhead
	// MaxPayloadBytes is the room for messages in a datagram.
	MaxPayloadBytes = MaxDatagramBytes - SealBytes
	// maxRetiredKeys bounds the work that a datagram under an unknown key can cause.
	maxRetiredKeys = 8
)

// The reasons for dropping a datagram.
var (
	ErrTruncated    = errors.New("datagram is truncated")
	ErrOversized    = errors.New("datagram is oversized")
	ErrDamaged      = errors.New("datagram was damaged on the way")
	ErrForeign      = errors.New("datagram is not of this network")
	ErrOtherVersion = errors.New("datagram is of another wire version")
	ErrWrongKey     = errors.New("datagram is sealed with a key not held")
	ErrRetiredKey   = errors.New("datagram is sealed with a retired key")
	ErrStale        = errors.New("datagram is a replay, or brief and not from a neighbor")
	ErrMalformed    = errors.New("datagram holds a malformed message")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sealer seals and opens the datagrams of one network. It is not safe for concurrent use.
type Sealer struct {
	network string
	// name starts the hash of the network's name.
	name        [4]byte
	prefix      [checkAt]byte
	briefPrefix [1]byte
	nonce       [chacha20poly1305.NonceSizeX]byte
	// retired keys, the newest first, only tell why a datagram is refused.
	held, retired []keyed
	openedWith    Key
	// passSecret, unless nil, makes the [Pass] of each datagram.
	passSecret *Key
}

// keyed has a key's ciphers.
type keyed struct {
	key          Key
	counted, siv cipher.AEAD
}

// cipherFor goes by the revision in a datagram's first byte.
func (k keyed) cipherFor(first byte) cipher.AEAD {
	if first>>versionBits >= sivSince {
		return k.siv
	}
	return k.counted
}

// derive returns a cipher with a key of its own.
func derive(key Key, purpose string, bytes int, newCipher func([]byte) (cipher.AEAD, error)) cipher.AEAD {
	derived, err := hkdf.Key(sha256.New, key[:], nil, purpose, bytes)
	if err != nil {
		panic(err) // only for an impossible key length
	}
	aead, err := newCipher(derived)
	if err != nil {
		panic(err) // likewise
	}
	return aead
}

// NewSealer returns a Sealer that seals with the first key and opens with any.
func NewSealer(network string, keys []Key) *Sealer {
	name := sha256.Sum256([]byte(network))
	s := &Sealer{network: network, name: [4]byte(name[:]), prefix: [checkAt]byte{Revision<<versionBits | Version, name[0]}}
	s.briefPrefix[0] = s.prefix[0] | briefMark
	s.SetKeys(keys)
	return s
}

// SetKeys replaces the keys. Those that it leaves out are retired.
func (s *Sealer) SetKeys(keys []Key) {
	if slices.EqualFunc(s.held, keys, func(k keyed, key Key) bool { return k.key == key }) {
		return // Each audit sets them, and a key takes as long to derive as a datagram to handle.
	}
	s.retired = slices.DeleteFunc(append(s.held, s.retired...), func(k keyed) bool { return slices.Contains(keys, k.key) })
	s.held, s.retired = nil, s.retired[:min(len(s.retired), maxRetiredKeys)]
	for _, key := range keys {
		s.held = append(s.held, keyed{
			key:     key,
			counted: derive(key, "fernmoor datagram 4 "+s.network, chacha20poly1305.KeySize, chacha20poly1305.NewX),
			siv:     derive(key, "fernmoor siv datagram 4 "+s.network, sivKeyBytes, newSIV),
		})
	}
}

// Seal builds the datagram in buffer, which must not overlap payload.
func (s *Sealer) Seal(buffer []byte, header Header, payload []byte) []byte {
	if s.passSecret != nil {
		header.Boot = Pass(*s.passSecret, header, payload)
	}
	s.setNonce(header)
	out := append(append(buffer[:0], s.prefix[0], s.prefix[1], 0, 0), s.nonce[:8]...)
	out = s.held[0].cipherFor(out[0]).Seal(append(out, s.nonce[16-BootBytes:20]...), s.nonce[:], payload, s.prefix[:])
	binary.BigEndian.PutUint16(out[checkAt:], s.check(out[0], out))
	return out
}

// Peek returns the header that a datagram of this network claims to have.
func (s *Sealer) Peek(datagram []byte) (Header, error) {
	if err := s.screen(datagram); err != nil {
		return Header{}, err
	}
	return Header{
		Sender:   skipplus.ID(binary.BigEndian.Uint64(datagram[senderAt:])),
		Boot:     binary.BigEndian.Uint64(datagram[bootAt:]) >> (64 - 8*BootBytes),
		Counter:  binary.BigEndian.Uint32(datagram[counterAt:]),
		Revision: datagram[0] >> versionBits,
	}, nil
}

// SealsWith reports whether a key is the one that seals.
func (s *Sealer) SealsWith(key Key) bool { return len(s.held) > 0 && s.held[0].key == key }

// Open puts a datagram's payload in buffer, which must not overlap it.
func (s *Sealer) Open(buffer, datagram []byte) (Header, []byte, error) {
	header, err := s.Peek(datagram)
	if err != nil {
		return Header{}, nil, err
	}
	s.setNonce(header)
	sealed, prefix := datagram[headerBytes:], datagram[:checkAt]
	if payload, ok := s.openWith(s.held, buffer, sealed, prefix); ok {
		return header, payload, nil
	}
	if _, ok := s.openWith(s.retired, buffer, sealed, prefix); ok {
		return Header{}, nil, ErrRetiredKey
	}
	return Header{}, nil, ErrWrongKey
}

// OpenedWith returns the key of the last datagram that has opened.
func (s *Sealer) OpenedWith() Key { return s.openedWith }

// screen finds all that can be wrong with a datagram but its key.
func (s *Sealer) screen(datagram []byte) error {
	switch {
	case len(datagram) < SealBytes:
		return ErrTruncated
	case len(datagram) > MaxDatagramBytes:
		return ErrOversized
	}
	check, ours := binary.BigEndian.Uint16(datagram[checkAt:]), datagram[1] == s.name[0]
	switch intact := check == s.check(datagram[0], datagram); {
	case intact && ours && datagram[0]&versionMask == Version:
		return nil
	case intact && ours:
		return ErrOtherVersion
	case !intact && !ours:
		return ErrForeign
	case ours && datagram[0] < Version && datagram[checkAt] == s.name[1] && check != s.check(s.prefix[0], datagram):
		return ErrOtherVersion // versions 1 and 2 had more of the name where the check is
	}
	return ErrDamaged
}

// check returns the checksum that a datagram of this network has if it starts with the given byte.
func (s *Sealer) check(first byte, datagram []byte) uint16 {
	return uint16(crc32.Update(binary.BigEndian.Uint32(s.name[:])^uint32(first), castagnoli, datagram[senderAt:]))
}

func (s *Sealer) setNonce(header Header) {
	binary.BigEndian.PutUint64(s.nonce[:], uint64(header.Sender))
	binary.BigEndian.PutUint64(s.nonce[8:], header.Boot&(1<<(8*BootBytes)-1))
	binary.BigEndian.PutUint32(s.nonce[16:], header.Counter)
}

func (s *Sealer) openWith(keys []keyed, buffer, sealed, associated []byte) ([]byte, bool) {
	for _, key := range keys {
		if payload, err := key.cipherFor(associated[0]).Open(buffer[:0], s.nonce[:], sealed, associated); err == nil {
			s.openedWith = key.key
			return payload, true
		}
	}
	return nil, false
}
