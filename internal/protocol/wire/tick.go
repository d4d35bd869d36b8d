package wire

import (
	"crypto/subtle"
	"encoding/binary"
)

// Nearly all of an idle leaf's data is keep-alives that say nothing new, and their answers. Those two have no messages:
//
//	tick: the end of the leaf's boot(3) the end of its counter(2) tag(8)
//	tock: flags(1) tag(8)
//
// Their lengths tell them from any other datagram. Both tags cover the tick's whole header, which the host has from
// the lease. Only the receiver can test a guess at one, so 64 bits are enough.
const (
	tickRunBytes, tickCounterBytes, tickTagBytes = 3, 2, 8
	// TickBytes and TockBytes are their sizes.
	TickBytes = tickRunBytes + tickCounterBytes + tickTagBytes
	TockBytes = 1 + tickTagBytes
)

// RunMark is the part of a boot number that a tick has. By that a host finds the lease, whatever a NAT has done.
type RunMark uint32

// MarkOf returns that of a boot number.
func MarkOf(boot uint64) RunMark { return RunMark(boot & (1<<(8*tickRunBytes) - 1)) }

// TickMark returns that of a tick, and reports false for any other datagram.
func TickMark(datagram []byte) (RunMark, bool) {
	if len(datagram) != TickBytes {
		return 0, false
	}
	return RunMark(binary.BigEndian.Uint32(datagram) >> 8), true
}

// Tick returns one with a header.
func (s *Sealer) Tick(header Header) []byte {
	start := binary.BigEndian.AppendUint32(make([]byte, 0, TickBytes), uint32(MarkOf(header.Boot))<<8)[:tickRunBytes]
	start = binary.BigEndian.AppendUint16(start, uint16(header.Counter))
	return append(start, s.tickTag(s.held[0], header, "tick")...)
}

// OpenTick returns the header of a tick that is of the same run as another datagram, and later.
func (s *Sealer) OpenTick(datagram []byte, last Header) (Header, bool) {
	ahead := binary.BigEndian.Uint16(datagram[tickRunBytes:]) - uint16(last.Counter)
	last.Counter += uint32(ahead)
	return last, ahead > 0 && s.fitsTag(datagram[TickBytes-tickTagBytes:], last, "tick")
}

// The flags of a tock are two of a Held's.
const (
	tockMoved = 1 << iota
	tockBetter
)

// Tock returns the answer to a tick. It reports false for a Held that says more than one can.
func (s *Sealer) Tock(tick Header, m *Held) ([]byte, bool) {
	var flags byte
	if m.Moved {
		flags |= tockMoved
	}
	if m.Better {
		flags |= tockBetter
	}
	tock := append([]byte{flags}, s.tickTag(s.held[0], tick, "tock"+string(rune(flags)))...)
	return tock, m.Stamp == 0 && len(m.Hosts) == 0 && !m.Member.IsValid()
}

// OpenTock returns nil unless a datagram answers a tick. The Held has no turn.
func (s *Sealer) OpenTock(datagram []byte, tick Header) *Held {
	if len(datagram) != TockBytes || !s.fitsTag(datagram[1:], tick, "tock"+string(rune(datagram[0]))) {
		return nil
	}
	return &Held{Moved: datagram[0]&tockMoved != 0, Better: datagram[0]&tockBetter != 0}
}

// tickTag's purpose is longer than the associated data of any other datagram.
func (s *Sealer) tickTag(key keyed, tick Header, purpose string) []byte {
	s.setNonce(tick)
	return key.siv.Seal(nil, s.nonce[:], nil, []byte(purpose))[:tickTagBytes]
}

func (s *Sealer) fitsTag(tag []byte, tick Header, purpose string) bool {
	for _, key := range s.held {
		if subtle.ConstantTimeCompare(tag, s.tickTag(key, tick, purpose)) == 1 {
			return true
		}
	}
	return false
}
