package wire

import "time"

// Tie says that a block has life behind it, so that nobody denies those who fell silent as it began. Releases up to 0.6.0 skip it.
type Tie struct {
	// Lasts is how long the word holds.
	Lasts Span
	// Awaited: there is no proof. Several have fallen silent beside a slow gateway, whose word of them may yet come.
	Awaited bool
	// Hops is how many gateways have passed it on. At zero it is a single proof, which counts only where it meets a second.
	Hops uint8
	// AgeTenths is how long ago the block began, in tenths of a second.
	AgeTenths uint32
	// Way reaches across the block. It is zero if none is named.
	Way Pointer
}

// Age is how long ago the block began.
func (m *Tie) Age() time.Duration { return time.Duration(m.AgeTenths) * (time.Second / 10) }

func (m *Tie) fields(c *codec) {
	integer(c, &m.Lasts, 1)
	c.flags(&m.Awaited)
	integer(c, &m.Hops, 1)
	integer(c, &m.AgeTenths, 4)
	c.id(&m.Way.ID)
	c.address(&m.Way.Address)
}
