// Package coretest holds what the tests of the core's packages share.
package coretest

import (
	"math/rand/v2"
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/coretest/scramble"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Peer returns a different gateway for each id.
func Peer(id skipplus.ID) wire.Pointer {
	ip := netip.AddrFrom4([4]byte{10, byte(id >> 16), byte(id >> 8), byte(id)})
	return wire.Pointer{ID: id, Address: netip.AddrPortFrom(ip, 7470)}
}

// Scrambler returns a source of junk that replays from a seed.
func Scrambler(seed uint64, now base.Time) scramble.Scrambler {
	return scramble.Scrambler{Rand: rand.New(rand.NewPCG(seed, 0)), Now: now, Junk: []wire.Pointer{Peer(901), Peer(902), Peer(903), Peer(904)}}
}
