package watch

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Watchers and callers must agree on all of this, so it is part of the wire format.

// mix folds a word into a hash.
func mix(hash, word uint64) uint64 {
	hash = (hash ^ word) * 0x9e3779b97f4a7c15
	return hash ^ hash>>29
}

// bootMark is what the gateway beside one tells of its boot. A twin changes it too, since a roll call asks only every second member.
func bootMark(boot uint64, twinned bool) uint16 {
	if twinned {
		return ^uint16(boot)
	}
	return uint16(boot)
}

func (m *member) bootMark() uint16 { return bootMark(m.boot, m.twin().IsValid()) }

// markOf stands for a gateway at one address and in one boot, as far as the gateway beside it tells that.
func markOf(gateway wire.Pointer, boot uint16) uint32 {
	return base.Fingerprint(gateway) + uint32(boot)
}

// hashOf stands for what a gateway says of its twin and of those beside it.
func hashOf(seen *wire.Surroundings) uint32 {
	hash := mix(0, uint64(base.Fingerprint(wire.Pointer{Address: seen.Twin})))
	for _, next := range &seen.Sides {
		word := uint64(markOf(next.Pointer, next.Mark))
		if next.Doubted {
			word |= 1 << 32
		}
		if next.Vouched {
			word |= 1 << 33
		}
		hash = mix(hash, word)
	}
	return uint32(hash >> 32)
}

// digestOf stands for a gateway's id, address and boot, and the hash of its surroundings. It is never zero.
func digestOf(gateway wire.Pointer, boot uint64, surroundings uint32) uint32 {
	return max(uint32(mix(mix(0, boot), uint64(base.Fingerprint(gateway))<<32|uint64(surroundings))>>32), 1)
}

func sumOf(digests []uint32) (sum uint32) {
	for _, digest := range digests {
		sum += digest
	}
	return sum
}

// keyOf names a list of callees.
func keyOf(callees []wire.Pointer) (key uint64) {
	for _, callee := range callees {
		key = mix(key, uint64(base.Fingerprint(callee)))
	}
	return key
}
