package wire

import (
	"crypto/subtle"
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Nearly all of an idle leaf's data is keep-alives that say nothing new, and their answers. Those two have no messages:
//
//	tick: the end of the leaf's boot(3) whether it is paired, and the end of its counter(2) tag(8)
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

// tickPaired is the top bit of the two bytes that have the end of the counter.
const tickPaired = 1 << (8*tickCounterBytes - 1)

// Tick is a keep-alive that says nothing new.
type Tick struct {
	Header
	// Paired: the leaf has sent one to each site, with counters in a row, and only its first site answers.
	Paired bool
}

func (t Tick) purpose() string {
	if t.Paired {
		return "pair"
	}
	return "tick"
}

// SealTick returns its datagram.
func (s *Sealer) SealTick(t Tick) []byte {
	end := uint16(t.Counter) &^ tickPaired
	if t.Paired {
		end |= tickPaired
	}
	start := binary.BigEndian.AppendUint32(make([]byte, 0, TickBytes), uint32(MarkOf(t.Boot))<<8)[:tickRunBytes]
	return append(binary.BigEndian.AppendUint16(start, end), s.tickTag(s.held[0], t.Header, t.purpose())...)
}

// OpenTick opens one that is of the same run as another datagram, and later.
func (s *Sealer) OpenTick(datagram []byte, last Header) (Tick, bool) {
	end := binary.BigEndian.Uint16(datagram[tickRunBytes:])
	ahead := (end - uint16(last.Counter)) &^ tickPaired
	t := Tick{Header: last, Paired: end&tickPaired != 0}
	t.Counter += uint32(ahead)
	return t, ahead > 0 && s.fitsTag(datagram[TickBytes-tickTagBytes:], t.Header, t.purpose())
}

// Tock answers a tick.
type Tock struct {
	// Moved, Better and Uncallable are as in a Held. Both: the other site has renewed its lease too.
	Moved, Better, Both, Uncallable bool
}

func (t *Tock) fields(c *codec) { c.flags(&t.Moved, &t.Better, &t.Both, &t.Uncallable) }

// TockFor reports false for a Held that says more than a tock can.
func TockFor(m *Held) (Tock, bool) {
	return Tock{Moved: m.Moved, Better: m.Better, Uncallable: m.Uncallable}, m.Stamp == 0 && len(m.Hosts) == 0 && !m.Member.IsValid()
}

// SealTock returns its datagram.
func (s *Sealer) SealTock(t Tock, tick Header) []byte {
	var c codec
	t.fields(&c)
	return append(c.bytes, s.tickTag(s.held[0], tick, "tock"+string(c.bytes))...)
}

// OpenTock opens the answer to a tick.
func (s *Sealer) OpenTock(datagram []byte, tick Header) (t Tock, ok bool) {
	if len(datagram) != TockBytes {
		return t, false
	}
	t.fields(&codec{bytes: datagram[:1], reading: true})
	return t, s.fitsTag(datagram[1:], tick, "tock"+string(datagram[:1]))
}

// Renewed tells a leaf's first site that the other has had its paired tick.
type Renewed struct {
	Leaves []skipplus.ID
	// Counters has the end of each tick's, in two bytes.
	Counters []uint16
}

func (m *Renewed) fields(c *codec) {
	c.ascending(&m.Leaves, 0)
	for i := range count(c, &m.Counters) {
		integer(c, &m.Counters[i], 2)
	}
	c.failed = c.failed || len(m.Counters) != len(m.Leaves)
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
