// Package oracle computes SKIP+ straight from its definition. It shares no
// logic with the gateways that it judges.
package oracle

import (
	"crypto/sha256"
	"encoding/binary"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Bits returns the first 8 bytes of SHA-256 over the network name, a zero byte and the id.
func Bits(network string, id skipplus.ID) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(network+"\x00"), uint64(id)))
	return binary.BigEndian.Uint64(sum[:8])
}

// FleetBits returns the bits of each of ids.
func FleetBits(network string, ids []skipplus.ID) []uint64 {
	bits := make([]uint64, len(ids))
	for i, id := range ids {
		bits[i] = Bits(network, id)
	}
	return bits
}

// Fleet returns the neighbors of each of ids, which must be sorted, as sorted places in ids.
func Fleet(network string, ids []skipplus.ID) [][]int32 { return Neighbors(FleetBits(network, ids)) }

// Neighbors takes the bits of a fleet in id order, and returns each gateway's
// neighbors as sorted places in that order.
func Neighbors(bits []uint64) [][]int32 {
	tracker := NewTracker(bits)
	tracker.Regroup(make([]int32, len(bits)), func(int32, []int32) {})
	return tracker.neighbors
}
