package wire

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// These are the messages about leaves that pass between members.

// Listing sums up the sender's list of hosts and leaves.
type Listing struct {
	Sum uint32
	// Current: that list has every acknowledged leaf.
	Current bool
}

func (m *Listing) fields(c *codec) {
	integer(c, &m.Sum, 4)
	c.flags(&m.Current)
}

// Fellow is what hosts tell one another every second.
type Fellow struct {
	// List is the sum of the sender's list.
	List uint32
	// Quiet is how long ago it last heard a leaf.
	Quiet Span
	// Unsure: it needs a sign that leaves reach its site.
	Unsure bool
	// WaitedOut is the longest keep-alive, in seconds, of the leaves that it cannot have missed.
	WaitedOut uint16
	// Alone are all the leaves within Range that it holds, and that have lost the receiver's site.
	Range skipplus.Range
	Alone []skipplus.ID
	// Strays are leaves that it holds, though they now rank the receiver first, and the sender not at all.
	Strays []skipplus.ID
}

func (m *Fellow) fields(c *codec) {
	integer(c, &m.List, 4)
	integer(c, &m.Quiet, 1)
	c.flags(&m.Unsure)
	integer(c, &m.WaitedOut, 2)
	c.rangeNear(&m.Range, 0)
	c.ascending(&m.Alone, m.Range.From)
	c.ascending(&m.Strays, 0)
}

// Browse asks a host which leaves its list has in a range.
type Browse struct {
	Ticket Ticket
	Range  skipplus.Range
}

func (m *Browse) fields(c *codec) {
	m.Ticket.fields(c)
	c.rangeNear(&m.Range, 0)
}

// Listed answers a Browse for the first part of its range.
type Listed struct {
	Ticket Ticket
	// List is the sum of the host's list.
	List  uint32
	Range skipplus.Range
	IDs   []skipplus.ID
	// Behind: that list has yet to catch up, so no part is given. Until it has, the host acknowledges no new leaf.
	Behind bool
}

func (m *Listed) fields(c *codec) {
	m.Ticket.fields(c)
	integer(c, &m.List, 4)
	c.rangeNear(&m.Range, 0)
	c.ascending(&m.IDs, m.Range.From)
	c.flags(&m.Behind)
}

// TellWithin is how soon a host answers an Ask.
const TellWithin = 250 * time.Millisecond

// Ask asks a host about some leaves.
type Ask struct {
	Ticket Ticket
	// WithinMs is how long ago a leaf may have run, and be found with no call.
	WithinMs uint32
	// Detailed asks for profiles.
	Detailed bool
	// Watched: a leaf whose keep-alive is not overdue is found with no call, and its boot is given.
	Watched bool
	IDs     []skipplus.ID
	// Challenge, unless zero, asks a host with a certificate to sign its Tells.
	Challenge Token
	// SinceMs, unless zero, limits Watched to the leaves that have surely run that lately.
	SinceMs uint32
}

func (m *Ask) fields(c *codec) {
	m.Ticket.fields(c)
	integer(c, &m.WithinMs, 4)
	c.flags(&m.Detailed, &m.Watched)
	c.ascending(&m.IDs, 0)
	c.raw(m.Challenge[:])
	integer(c, &m.SinceMs, 4)
}

// Tell answers an Ask for some of its leaves. One that is Calling is told of again if that ends within its AgainMs.
type Tell struct {
	Ticket Ticket
	// Hosts is the digest of the ids of all the hosts that the sender knows.
	Hosts  uint32
	Leases []Lease
	// Missing are the hosts that it has not heard lately.
	Missing []skipplus.ID
	// Signature, if any, covers the Leases and the Ask's Challenge. Number names the host's certificate.
	Signature []byte
	Number    uint64
	// WaitedOut, unless zero, is the longest keep-alive in seconds for which its Sure holds.
	WaitedOut uint16
}

func (m *Tell) fields(c *codec) {
	m.Ticket.fields(c)
	integer(c, &m.Hosts, 4)
	var before skipplus.ID
	for i := range count(c, &m.Leases) {
		m.Leases[i].fields(c, before)
		before = m.Leases[i].ID
	}
	c.ascending(&m.Missing, 0)
	c.blob(&m.Signature, maxSignatureBytes)
	c.varying(&m.Number)
	integer(c, &m.WaitedOut, 2)
}

// LeaseState is what a host knows of a leaf.
type LeaseState uint8

// The states.
const (
	// NoLease: it has none, or that has lapsed.
	NoLease LeaseState = iota
	// GaveUp: its last run has said goodbye.
	GaveUp
	// Calling: it has a lease, and has yet to answer.
	Calling
	// Metered: it has a lease, and its plan pays for no call now.
	Metered
	// Running: it has run as lately as was asked.
	Running
	leaseStates
)

// Lease is a host's word on one leaf.
type Lease struct {
	ID    skipplus.ID
	State LeaseState
	// Sure, unless it is Running and no watch has asked, says that any run of the leaf would have a lease in this site.
	Sure bool
	// Power, with GaveUp, says that that was for lack of power.
	// Senior, with Running, says that the run began long ago.
	Power, Senior bool
	// HeardMs is how long ago the host last heard it, or zero if it never has.
	HeardMs uint32
	// AgainMs, with Calling or Metered, is when to ask again. That is no later than the lease lapses.
	AgainMs uint16
	// Boot names the run that has the lease or has given it up.
	// It is zero if two runs are being called. With NoLease and Running, only a watch is given it.
	Boot uint64
	// Address and Profile are sent only with Running. Address is not valid if the leaf is behind NAT.
	Address netip.AddrPort
	// Twin, if valid, is where a member has this id, or datagrams of another run come from.
	Twin    netip.AddrPort
	Profile []byte
}

func (l *Lease) fields(c *codec, before skipplus.ID) {
	c.idNear(&l.ID, before)
	booted, twinned, described := l.Boot != 0, l.Twin.IsValid(), len(l.Profile) > 0
	// One bit serves two states.
	either := l.Power || l.Senior
	c.flagsBelow((*uint8)(&l.State), &l.Sure, &booted, &twinned, &described, &either)
	l.Power, l.Senior = either && l.State == GaveUp, either && l.State == Running
	c.failed = c.failed || l.State >= leaseStates
	integer(c, &l.HeardMs, 4)
	optional(c, l.State == Calling || l.State == Metered, &l.AgainMs, 2, 0)
	if c.reading {
		l.Boot, l.Address, l.Twin, l.Profile = 0, netip.AddrPort{}, netip.AddrPort{}, nil
	}
	if booted {
		integer(c, &l.Boot, BootBytes)
	}
	if l.State == Running {
		c.address(&l.Address)
	}
	if twinned {
		c.address(&l.Twin)
	}
	if described {
		c.profile(&l.Profile)
	}
}

// FittingLeases returns as many of the first leases as a Tell holds in room bytes, and at least one.
func FittingLeases(leases []Lease, room int) []Lease {
	var scratch [PackedBytes]byte
	c := codec{bytes: scratch[:0]}
	var before skipplus.ID
	for i := range leases {
		leases[i].fields(&c, before)
		before = leases[i].ID
		if i > 0 && len(c.bytes) > room {
			return leases[:i]
		}
	}
	return leases
}
