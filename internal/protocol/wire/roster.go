package wire

import "fernmoor.example/fernmoor/internal/protocol/skipplus"

// Bulletin carries ids that are new to the roster, in order. They rise to the editor, which sends them down a tree to every gateway.
type Bulletin struct {
	// Number is returned in a Noted. Zero asks for none.
	Number uint16
	// Rising: they are on their way to the editor. Onward: the receiver is to pass them on to all in Range.
	Rising, Onward bool
	IDs            []skipplus.ID
	Range          skipplus.Range
}

func (m *Bulletin) fields(c *codec) {
	integer(c, &m.Number, 2)
	c.flags(&m.Rising, &m.Onward)
	c.ascending(&m.IDs, 0)
	c.rangeNear(&m.Range, 0)
}

// Noted confirms a Bulletin.
type Noted struct{ Number uint16 }

func (m *Noted) fields(c *codec) { integer(c, &m.Number, 2) }

// Extend asks for the ids from From on, in up to so many Stretches. A gateway answers once it knows all who run at From.
type Extend struct {
	From     skipplus.ID
	Leftward bool
	// AtOnce: a later answer is of no use.
	AtOnce    bool
	Stretches uint8
}

func (m *Extend) fields(c *codec) {
	c.id(&m.From)
	c.flags(&m.Leftward, &m.AtOnce)
	integer(c, &m.Stretches, 1)
}

// Stretch answers an Extend. Nobody runs in Range but these.
type Stretch struct {
	Range skipplus.Range
	IDs   []skipplus.ID
	// Last: it ends the answer.
	Last bool
}

func (m *Stretch) fields(c *codec) {
	c.rangeNear(&m.Range, 0)
	c.runs(&m.IDs, m.Range.From)
	c.flags(&m.Last)
}
