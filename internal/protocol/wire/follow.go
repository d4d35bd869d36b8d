package wire

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// FollowLasts is how long a host sends news after a Follow.
const FollowLasts = time.Minute

// Follow asks a host for news of the leases in a range, or confirms some.
type Follow struct {
	Range skipplus.Range
	// Feed and Number are those of the last News.
	Feed   uint32
	Number uint16
	// Asks: it wants a News even if there is none.
	Asks bool
}

func (m *Follow) fields(c *codec) {
	integer(c, &m.Feed, 4)
	integer(c, &m.Number, 2)
	c.flags(&m.Asks)
	c.rangeNear(&m.Range, 0)
}

// News names leaves whose leases have changed, and is repeated until it is confirmed. It only says whom to ask about.
type News struct {
	// Feed is not zero. It changes if anything may have been missed.
	Feed   uint32
	Number uint16
	// List is the sum of the host's list.
	List      uint32
	Listening bool
	// Range is the one that is followed.
	Range skipplus.Range
	IDs   []skipplus.ID
}

func (m *News) fields(c *codec) {
	integer(c, &m.Feed, 4)
	integer(c, &m.Number, 2)
	integer(c, &m.List, 4)
	c.flags(&m.Listening)
	c.rangeNear(&m.Range, 0)
	c.ascending(&m.IDs, m.Range.From)
}
