package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// sivSince is the first revision that seals with AES-SIV (RFC 5297), whose nonce is derived from the header and the messages.
// Two copies of a resumed snapshot then share none, unless they send the very same datagram.
const sivSince = 2

// sivKeyBytes are two keys of AES-256.
const sivKeyBytes = 64

var errForged = errors.New("the tag does not fit")

// siv has the shape and the overhead of the other cipher. The header that makes that one's nonce is only associated data here.
//
// The mode is written out over the standard library's AES, since Tink's expands its key and allocates for each datagram.
// Tests hold it to Tink's and to the RFC. See journal/nonces.md. It is not safe for concurrent use.
type siv struct {
	mac, stream cipher.Block
	// whole and padded are CMAC's subkeys for a last block of that kind. start is the first value of S2V, doubled.
	whole, padded, start block
	// scratch is where the ciphers work, since a local would escape.
	scratch [aes.BlockSize]byte
}

// block is big-endian.
type block struct{ high, low uint64 }

func blockOf(bytes []byte) block {
	return block{binary.BigEndian.Uint64(bytes), binary.BigEndian.Uint64(bytes[8:])}
}

func (b block) put(bytes []byte) {
	binary.BigEndian.PutUint64(bytes, b.high)
	binary.BigEndian.PutUint64(bytes[8:], b.low)
}

func (b block) xor(other block) block { return block{b.high ^ other.high, b.low ^ other.low} }

func (b block) doubled() block {
	const polynomial = 0x87
	return block{b.high<<1 | b.low>>63, b.low<<1 ^ polynomial&-(b.high>>63)}
}

// pad makes a block of fewer bytes.
func pad(bytes []byte) block {
	var padded [aes.BlockSize]byte
	padded[copy(padded[:], bytes)] = 0x80
	return blockOf(padded[:])
}

func newSIV(key []byte) (cipher.AEAD, error) {
	mac, macErr := aes.NewCipher(key[:len(key)/2])
	stream, streamErr := aes.NewCipher(key[len(key)/2:])
	if err := errors.Join(macErr, streamErr); err != nil {
		return nil, err
	}
	s := &siv{mac: mac, stream: stream}
	s.whole = s.encrypt(mac, block{}).doubled()
	s.padded = s.whole.doubled()
	s.start = s.cmac(block{}, make([]byte, aes.BlockSize)).doubled()
	return s, nil
}

func (*siv) NonceSize() int { return chacha20poly1305.NonceSizeX }
func (*siv) Overhead() int  { return aes.BlockSize }

// Seal puts the tag last, where the other cipher has it.
func (s *siv) Seal(out, header, payload, prefix []byte) []byte {
	tag := s.tag(prefix, header, payload)
	out = s.appendXOR(slices.Grow(out, len(payload)+aes.BlockSize), tag, payload)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, tag.high), tag.low)
}

func (s *siv) Open(out, header, sealed, prefix []byte) ([]byte, error) {
	tagAt := len(sealed) - aes.BlockSize
	if tagAt < 0 {
		return nil, errForged
	}
	opened := s.appendXOR(out, blockOf(sealed[tagAt:]), sealed[:tagAt])
	payload := opened[len(out):]
	s.tag(prefix, header, payload).put(s.scratch[:])
	if subtle.ConstantTimeCompare(s.scratch[:], sealed[tagAt:]) != 1 {
		clear(payload)
		return nil, errForged
	}
	return opened, nil
}

func (s *siv) encrypt(with cipher.Block, b block) block {
	b.put(s.scratch[:])
	with.Encrypt(s.scratch[:], s.scratch[:])
	return blockOf(s.scratch[:])
}

// chain goes on with CMAC over whole blocks that are not the last.
func (s *siv) chain(state block, blocks []byte) block {
	for ; len(blocks) > 0; blocks = blocks[aes.BlockSize:] {
		state = s.encrypt(s.mac, state.xor(blockOf(blocks)))
	}
	return state
}

// cmac goes on from a state to the end of a text (RFC 4493).
func (s *siv) cmac(state block, text []byte) block {
	lastAt := max(len(text)-1, 0) / aes.BlockSize * aes.BlockSize
	state = s.chain(state, text[:lastAt])
	if last := text[lastAt:]; len(last) < aes.BlockSize {
		return s.encrypt(s.mac, state.xor(pad(last)).xor(s.padded))
	}
	return s.encrypt(s.mac, state.xor(blockOf(text[lastAt:])).xor(s.whole))
}

// tag is S2V, with prefix and header as its one string of associated data.
func (s *siv) tag(prefix, header, payload []byte) block {
	var buffer [2 * aes.BlockSize]byte
	sum := s.start.xor(s.cmac(block{}, append(append(buffer[:0], prefix...), header...)))
	if len(payload) < aes.BlockSize {
		return s.encrypt(s.mac, sum.doubled().xor(pad(payload)).xor(s.whole))
	}
	// The sum goes into the last 16 bytes, which may begin in the block before the last.
	tailAt := (len(payload) - aes.BlockSize) / aes.BlockSize * aes.BlockSize
	tail := append(buffer[:0], payload[tailAt:]...)
	end := tail[len(tail)-aes.BlockSize:]
	blockOf(end).xor(sum).put(end)
	return s.cmac(s.chain(block{}, payload[:tailAt]), tail)
}

// appendXOR encrypts or decrypts in counter mode. The two bits that are cleared keep the count from carrying.
func (s *siv) appendXOR(out []byte, tag block, text []byte) []byte {
	const cleared = 1<<63 | 1<<31
	counter, at := block{tag.high, tag.low &^ cleared}, len(out)
	out = append(out, text...)
	for rest := out[at:]; len(rest) > 0; counter.low++ {
		stream := s.encrypt(s.stream, counter)
		if len(rest) < aes.BlockSize {
			subtle.XORBytes(rest, rest, s.scratch[:])
			break
		}
		blockOf(rest).xor(stream).put(rest)
		rest = rest[aes.BlockSize:]
	}
	return out
}
