package wire

import (
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"
)

// A brief datagram is revision and mark(1) counter(3) messages... tag(16). Its receiver
// takes the sender, the boot and the top of the counter from the last that it heard at that address.
const (
	// briefMark stands where a version would, and no version will use it.
	briefMark        = versionMask
	briefHeaderBytes = 4
	// BriefSealBytes is what sealing adds to the messages of a brief datagram.
	BriefSealBytes = briefHeaderBytes + chacha20poly1305.Overhead
)

// IsBrief reports whether a datagram is one for OpenBrief.
func IsBrief(datagram []byte) bool {
	return len(datagram) >= BriefSealBytes && len(datagram) <= MaxDatagramBytes && datagram[0]&versionMask == briefMark
}

// SealBrief is like Seal, for a receiver that has lately had a datagram of this run.
func (s *Sealer) SealBrief(buffer []byte, header Header, payload []byte) []byte {
	s.setNonce(header)
	out := append(append(buffer[:0], s.briefPrefix[0]), s.nonce[17:20]...)
	return s.held[0].cipherFor(out[0]).Seal(out, s.nonce[:], payload, s.briefPrefix[:])
}

// OpenBrief is like Open, given the header that was last heard from the datagram's source.
// A failure is taken for damage, its usual cause. The sender's next try has a full header, which tells more.
func (s *Sealer) OpenBrief(buffer, datagram []byte, last Header) (Header, []byte, error) {
	// The counter is the nearest one that ends in those three bytes.
	last.Counter += uint32(int32((binary.BigEndian.Uint32(datagram)-last.Counter)<<8) >> 8)
	last.Revision = datagram[0] >> versionBits
	s.setNonce(last)
	if payload, ok := s.openWith(s.held, buffer, datagram[briefHeaderBytes:], datagram[:1]); ok {
		return last, payload, nil
	}
	return Header{}, nil, ErrDamaged
}
