package wire

import (
	"math/rand/v2"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// Version changes only when gateways can no longer talk to each other.
	Version = 4
	// Revision counts the releases that have added kinds or fields to this version.
	// Every datagram states it, so a gateway knows what a peer understands as soon as it hears from it.
	// Releases 0.6.0 and 0.6.1 state 1, and 0.7.0 states 2.
	Revision = 2

	versionBits = 3
	versionMask = 1<<versionBits - 1
	// BootBytes is the size of a boot number.
	BootBytes = 6
)

// Header says who sealed a datagram. No two datagrams may share one.
type Header struct {
	Sender  skipplus.ID
	Boot    uint64
	Counter uint32
	// Revision is the sender's. Open fills it in, and Seal ignores it.
	Revision uint8
}

// Reboot draws a new boot number. The counter starts at random too, so that a
// nonce repeats only if 48 bits match and two runs also count through the same stretch of 2³¹.
func (h *Header) Reboot(random *rand.Rand) {
	h.Boot, h.Counter = random.Uint64()>>(64-8*BootBytes), random.Uint32()>>1
}

// Advance makes this the header of the next datagram.
func (h *Header) Advance(random *rand.Rand) {
	if h.Counter++; h.Counter == 0 {
		h.Reboot(random)
	}
}
