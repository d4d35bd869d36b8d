package wire

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Vouch asks a host of the other site whether it has the leases that the sender has from its disk, or answers that.
type Vouch struct {
	Answers bool
	Leaves  []skipplus.ID
	// Sums has that of each one's run, address and profile, or zero if it has no lease.
	// A question has them too, so that it is as long as its answer.
	Sums []uint32
}

func (m *Vouch) fields(c *codec) {
	c.flags(&m.Answers)
	c.ascending(&m.Leaves, 0)
	for i := range count(c, &m.Sums) {
		integer(c, &m.Sums[i], 4)
	}
	c.failed = c.failed || len(m.Sums) != len(m.Leaves)
}
