package wire

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Limits that every gateway relies on.
const (
	// MaxDatagramBytes fits one IPv6 packet at the smallest MTU, 1280.
	MaxDatagramBytes = 1200
	// PackedBytes is how far a datagram is filled. It fits the 576 bytes that IPv4 paths carry
	// whole, so no gateway has to find a path's MTU, which filtered ICMP would hide.
	PackedBytes = 548
	// MaxProfileBytes bounds what a gateway publishes about itself.
	MaxProfileBytes = 256
)

// Key is a fleet key.
type Key [32]byte

// Pointer says where a gateway was last known to be.
type Pointer struct {
	ID      skipplus.ID
	Address netip.AddrPort
}
