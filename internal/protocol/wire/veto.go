package wire

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Veto names gateways that some other has lately heard, so that nobody denies them for a while.
type Veto struct {
	// Lasts is that while. It counts from when each was heard.
	Lasts Span
	// Awaited: they have not been heard, but word of them may yet come through a slow witness. Such a veto is not passed on.
	Awaited bool
	// Untried: they have not been heard either, and the one that may yet hear them is trying them. It is passed on.
	Untried bool
	// Bridged: the gateway that lodged it hears two sides that do not hear each other.
	// Beyond: the gateways lie on the other side from the sender, and so may those that it has lost around them.
	Bridged, Beyond bool
	// Age is how long that gateway has been a bridge, if Bridged.
	Age Span
	// Swamped: the gateway that lodged it may not get to renew it in time.
	Swamped bool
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
	c.flags(&m.Awaited, &m.Bridged, &m.Beyond, &m.Untried, &m.Swamped)
	integer(c, &m.Age, 1)
	integer(c, &m.Hops, 1)
	for i := range count(c, &m.Named) {
		c.id(&m.Named[i].ID)
		integer(c, &m.Named[i].Ago, 1)
	}
}
