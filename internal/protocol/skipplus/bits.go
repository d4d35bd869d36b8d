package skipplus

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// DefaultNetwork is the network name that applies when none is given.
const DefaultNetwork = "fernmoor"

// Bits place a gateway in the levels of the overlay. Level 0 reads the highest bit.
type Bits uint64

// BitsOf derives a gateway's bits, so they survive an empty disk and never travel.
func BitsOf(network string, id ID) Bits {
	var scratch [64]byte
	input := append(append(scratch[:0], network...), 0)
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(input, uint64(id)))
	return Bits(binary.BigEndian.Uint64(sum[:]))
}

// String returns the bits as 16 lowercase hex digits.
func (b Bits) String() string { return ID(b).String() }

// MarshalText implements encoding.TextMarshaler.
func (b Bits) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// Level returns the highest level that two gateways share: the number of
// leading bits they have in common.
func Level(a, b Bits) int { return bits.LeadingZeros64(uint64(a ^ b)) }
