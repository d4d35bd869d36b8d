package wire

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Pass notes a hop of a lookup.
func (m *Query) Pass(id skipplus.ID) { m.Passed |= m.markOf(id) }

// MayHavePassed is true of every hop that was noted, and of about one other gateway in 32 for each.
// Those others differ from copy to copy, so no way stays barred.
func (m *Query) MayHavePassed(id skipplus.ID) bool { return m.Passed&m.markOf(id) != 0 }

func (m *Query) markOf(id skipplus.ID) uint32 {
	const golden = 0x9e3779b97f4a7c15
	mixed := (uint64(id) ^ (m.Nonce+uint64(m.Copy))*golden) * golden
	return 1 << ((mixed ^ mixed>>32) * golden >> 59)
}
