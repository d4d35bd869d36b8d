package wire

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Veto names gateways that some other has lately heard, so that nobody denies them for a while.
type Veto struct {
	// Lasts is that while. It counts from when each was heard.
	Lasts Span
	// Awaited: they have not been heard, but word of them may yet come through a slow witness. Such a veto is not passed on.
	Awaited bool
	// Untried: they have not been heard either, and the one that may yet hear them is trying them. It is passed on.
	Untried bool
	// Bridged: the gateway that lodged it has proof of a block, which a bridge crosses.
	// Beyond: the gateways lie on the other side from the sender, and so may those that it has lost around them.
	Bridged, Beyond bool
	// Walled: the bridge has seen many on both sides.
	Walled bool
	// Arrived: they have joined since a tie began, and the ways lodge it on every side.
	Arrived bool
	// Age is how long the block has been known, if Beyond, and how old the testimony is, if Bridged.
	Age Span
	// Bridge, if Bridged, has given the testimony.
	Bridge netip.AddrPort
	// Hops is how many gateways have passed it on.
	Hops  uint8
	Named []Named
}

// Named is a gateway that was heard some time ago.
type Named struct {
	ID  skipplus.ID
	Ago Span
}

func (m *Veto) fields(c *codec) {
	integer(c, &m.Lasts, 1)
	c.flags(&m.Awaited, &m.Bridged, &m.Beyond, &m.Untried, &m.Walled, &m.Arrived)
	integer(c, &m.Age, 1)
	integer(c, &m.Hops, 1)
	c.named(&m.Named)
	c.address(&m.Bridge)
}

func (c *codec) named(list *[]Named) {
	for i := range count(c, list) {
		c.id(&(*list)[i].ID)
		integer(c, &(*list)[i].Ago, 1)
	}
}

// Plea asks a gateway for its Testimony. Word of some that the sender misses has come through it.
type Plea struct {
	// Proved: they have been heard there, and have not answered the sender since.
	Proved bool
	Missed []skipplus.ID
}

func (m *Plea) fields(c *codec) {
	c.flags(&m.Proved)
	c.ids(&m.Missed)
}

// Testimony lists the sender's neighbors, and when each was last heard. It is not passed on.
type Testimony struct {
	// Weak: their silence there shows little, and the next Testimony may be late.
	Weak bool
	// Unpaced: its link has filled before it has learned the rate.
	Unpaced bool
	// Walled: several that it hears are missed by several others.
	Walled bool
	// Proved: the receiver is to lodge it without a proof of its own. Another has one.
	Proved bool
	// Every is how often the sender can give a few.
	Every Span
	Heard []Named
}

func (m *Testimony) fields(c *codec) {
	c.flags(&m.Weak, &m.Proved, &m.Unpaced, &m.Walled)
	integer(c, &m.Every, 1)
	c.named(&m.Heard)
}
