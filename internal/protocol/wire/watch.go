package wire

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Subscribe asks a gateway for an Update now, and for one at each change from now on.
type Subscribe struct {
	Nonce uint32
	// At is where it was sent. The answer repeats that, and so proves the address.
	At netip.AddrPort
	// Seconds is how long the subscription is to last.
	Seconds uint16
	// Run is that of the last answer. While it lasts, the profile is left out.
	Run uint32
	// Returns is how often that run has returned from an outage, as far as the asker knows.
	Returns uint32
}

func (m *Subscribe) fields(c *codec) {
	integer(c, &m.Nonce, 4)
	c.address(&m.At)
	integer(c, &m.Seconds, 2)
	integer(c, &m.Run, 4)
	integer(c, &m.Returns, 4)
}

// Update says what a gateway sees beside it. With a nonce it answers a Subscribe, and proves that the gateway runs.
// Without, it is news, which only says where to look.
type Update struct {
	From skipplus.ID
	Surroundings
	// Spread is the time over which its subscribers should spread their questions, since they are many or it is slow.
	Spread Span
	// Narrow: its link is narrow or full, so a burst can silence it for seconds.
	Narrow bool
	// Senior: it joined so long ago that every watch within reach has seen it.
	Senior bool
	// Capacity is the power of two that gives how many it can call for a RollCall in 3 s. It is zero if it takes none.
	Capacity uint8
	// Returns is the latest that a Subscribe has had for this run.
	Returns uint32
	// Marks are of At. News has only Relayed.
	Marks AddressMarks
	// Missed is for how long the gateway on each side has not answered, if it is doubted. If not, it is the length of a long silence that has just ended.
	Missed [2]Span
	// Revised is the digest of its profile, or zero if that is still the one with which this run began.
	Revised uint32
	// Others are more subscribers, to whom the receiver is to pass it on.
	Others []Recipient

	Nonce uint32
	// The rest is sent only with a nonce.
	At netip.AddrPort
	// Run is drawn at each start, and is not zero. Unlike the boot number, it outlasts a stall.
	Run  uint32
	Boot uint64
	// Full: there was no room for the subscription.
	Full    bool
	Profile []byte
}

// Recipient is a subscriber, with the nonce of its question if it has one open.
type Recipient struct {
	Address netip.AddrPort
	Nonce   uint32
}

// Bytes returns what a recipient adds to an Update.
func (r Recipient) Bytes() int { return 3 + r.Address.Addr().BitLen()/8 + 4*int(min(r.Nonce, 1)) }

func (m *Update) fields(c *codec) {
	c.id(&m.From)
	answers := m.Nonce != 0
	c.flagsBelow(&m.Capacity, &answers, &m.Full, &m.Narrow)
	m.Surroundings.fields(c, &m.Senior)
	integer(c, &m.Spread, 1)
	for i := range count(c, &m.Others) {
		c.address(&m.Others[i].Address)
		optional(c, answers, &m.Others[i].Nonce, 4, 0)
	}
	optional(c, answers, &m.Nonce, 4, 0)
	if answers {
		c.address(&m.At)
		integer(c, &m.Run, 4)
		integer(c, &m.Boot, BootBytes)
		c.profile(&m.Profile)
	} else {
		m.At, m.Run, m.Boot, m.Profile = netip.AddrPort{}, 0, 0, nil
	}
	integer(c, &m.Returns, 4)
	c.flags(&m.Marks.Relayed, &m.Marks.Translated)
	for side := range m.Missed {
		integer(c, &m.Missed[side], 1)
	}
	integer(c, &m.Revised, 4)
}

// Surroundings are the gateways on the left and on the right of one.
type Surroundings struct {
	Sides [2]Adjacent
	// Twin, if valid, is where another gateway uses the same id.
	Twin netip.AddrPort
}

// Adjacent is the nearest neighbor on one side. With none, its address is not valid.
type Adjacent struct {
	Pointer
	// Mark is the end of its boot number.
	Mark uint16
	// Doubted: it has stopped answering. Vouched: no acknowledged gateway lies before it.
	Doubted, Vouched bool
	// Departed may name one that was adjacent before.
	Departed Departure
}

// Departure repeats a goodbye, unless its Boot is zero. With Power, that was a last gasp.
type Departure struct {
	ID    skipplus.ID
	Boot  uint64
	Power bool
}

// fields also moves a flag for which the Update's own byte has no room.
func (m *Surroundings) fields(c *codec, senior *bool) {
	previous := beforeFirst
	for side := range m.Sides {
		a := &m.Sides[side]
		present, departed := a.Address.IsValid(), a.Departed.Boot != 0
		a.Departed.Power = a.Departed.Power && departed
		c.flags(&present, &a.Doubted, &a.Vouched, &departed, &a.Departed.Power, senior)
		if present {
			c.pointerAfter(&a.Pointer, &previous)
		} else {
			a.Pointer = Pointer{}
		}
		optional(c, present, &a.Mark, 2, 0)
		if departed {
			c.idNear(&a.Departed.ID, a.ID)
			integer(c, &a.Departed.Boot, BootBytes)
		} else {
			a.Departed = Departure{}
		}
	}
	c.address(&m.Twin)
}
