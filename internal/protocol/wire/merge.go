package wire

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Fleet names members of a fleet, for those who may never have heard of it.
type Fleet struct {
	// IDs are in order. With More, they are a sample of many, which begins with the first and ends with the last.
	IDs  []skipplus.ID
	More bool
	// Ask: the receiver should name its own fleet in turn, if that is another.
	Ask bool
	// Lasts is how long they must not be denied. It is zero if the sender is one of them.
	Lasts Span
	// Size is how many ids that fleet's roster has.
	Size uint32
}

func (m *Fleet) fields(c *codec) {
	c.ascending(&m.IDs, 0)
	c.flags(&m.More, &m.Ask)
	integer(c, &m.Lasts, 1)
	integer(c, &m.Size, 4)
}

// Unmerged tells a joiner of the fleets that have been heard and have not merged, since their next call may be a minute away.
type Unmerged struct {
	// IDs are in order. With More, any id between the first and the last may be one of theirs.
	IDs  []skipplus.ID
	More bool
	// Outside: they are of this fleet, whether or not a roster has them, and cannot be given its key. That is passed on to all.
	Outside bool
	// Seconds is how much longer they are remembered.
	Seconds uint16
}

func (m *Unmerged) fields(c *codec) {
	c.ascending(&m.IDs, 0)
	c.flags(&m.More, &m.Outside)
	integer(c, &m.Seconds, 2)
}

// Knocking tells a gateway that returns together with the sender which seeds it may leave to the sender for now.
type Knocking struct {
	// Seeds are fingerprints of their addresses.
	Seeds []uint16
}

func (m *Knocking) fields(c *codec) {
	for i := range count(c, &m.Seeds) {
		integer(c, &m.Seeds[i], 2)
	}
}
