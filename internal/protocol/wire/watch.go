package wire

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Hail asks a gateway for its Word, and for its News from now on.
type Hail struct {
	Nonce uint32
	// At is where it was sent. The Word repeats that, and so proves the address.
	At netip.AddrPort
	// LeaseSeconds is how long the News is wanted.
	LeaseSeconds uint16
	// Run is that of the last Word. While it lasts, the profile is left out.
	Run uint32
}

func (m *Hail) fields(c *codec) {
	integer(c, &m.Nonce, 4)
	c.address(&m.At)
	integer(c, &m.LeaseSeconds, 2)
	integer(c, &m.Run, 4)
}

// Word answers a Hail.
type Word struct {
	Nonce uint32
	At    netip.AddrPort
	// Run is drawn at each start, and is not zero. Unlike the header's boot number, it outlasts a stall.
	Run uint32
	// Full: there was no room for the lease.
	Full    bool
	Outlook Outlook
	Profile []byte
	// Others have hailed too, and the receiver is to pass the word on to them.
	Others []Hailer
	// From and Boot are those of the gateway whose word it is, if it has been passed on. Otherwise Boot is zero.
	From skipplus.ID
	Boot uint64
	// Twin, if valid, is where another gateway uses the same id.
	Twin netip.AddrPort
}

// Hailer is a watcher that waits for a Word.
type Hailer struct {
	Address netip.AddrPort
	Nonce   uint32
}

func (m *Word) fields(c *codec) {
	integer(c, &m.Nonce, 4)
	c.address(&m.At)
	integer(c, &m.Run, 4)
	m.Outlook.fields(c)
	c.flags(&m.Full)
	c.profile(&m.Profile)
	for i := range count(c, &m.Others) {
		c.address(&m.Others[i].Address)
		integer(c, &m.Others[i].Nonce, 4)
	}
	c.id(&m.From)
	integer(c, &m.Boot, BootBytes)
	c.address(&m.Twin)
}

// News tells a watcher that a gateway's Outlook has changed. It proves nothing, and only says where to look.
type News struct {
	From    skipplus.ID
	Outlook Outlook
	// Others are more watchers, whom the receiver is to tell.
	Others []netip.AddrPort
}

func (m *News) fields(c *codec) {
	c.id(&m.From)
	m.Outlook.fields(c)
	for i := range count(c, &m.Others) {
		c.address(&m.Others[i])
	}
}

// Outlook is what a gateway sees on its left and on its right.
type Outlook struct {
	Sides [2]Adjacent
	// Watchers counts the gateway's leases, scaled by how slowly it serves them.
	Watchers uint16
	// Twinned: it knows of another gateway with its id.
	Twinned bool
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

// Departure names a gateway if it has said Goodbye. With Power, that was its last gasp.
type Departure struct {
	ID             skipplus.ID
	Goodbye, Power bool
}

func (m *Outlook) fields(c *codec) {
	left, right := &m.Sides[0], &m.Sides[1]
	present := [...]bool{left.Address.IsValid(), right.Address.IsValid()}
	c.flags(&present[0], &present[1], &left.Doubted, &right.Doubted, &left.Vouched, &right.Vouched, &m.Twinned)
	flat := beforeFirst
	for side := range m.Sides {
		if a := &m.Sides[side]; present[side] {
			c.pointerAfter(&a.Pointer, &flat)
			integer(c, &a.Mark, 2)
		} else {
			a.Pointer, a.Mark = Pointer{}, 0
		}
	}
	integer(c, &m.Watchers, 2)
	c.flags(&left.Departed.Goodbye, &right.Departed.Goodbye, &left.Departed.Power, &right.Departed.Power)
	for side := range m.Sides {
		if a := &m.Sides[side]; a.Departed.Goodbye {
			c.idNear(&a.Departed.ID, a.ID)
		} else {
			a.Departed.ID = 0
		}
	}
}
