package wire

import (
	"hash/crc32"
	"net/netip"
	"slices"
)

// These are the messages between a leaf and a host. Each travels in a datagram of its own.

const holdKind, rungKind, errandKind = 76, 67, 74

// FromLeaf reports whether a payload is one that only a leaf sends.
func FromLeaf(payload []byte) bool {
	return len(payload) > 0 && slices.Contains([]byte{holdKind, rungKind, errandKind}, payload[0])
}

// Hold asks a host for a lease, or gives one up.
type Hold struct {
	// Turn names the renewal that this is a try of.
	Turn uint8
	// Slow: the leaf has lost this site, and will try again only slowly. Alone: it has lost the other site, or is about to.
	Slow, Alone bool
	// Unanswered: it knows no host, and has long been trying its seeds.
	Unanswered bool
	// Goodbye: it is stopping. Power: that is for lack of power.
	Goodbye, Power bool
	// Terms are zero if they are as before.
	Terms Terms
	// Described: Profile is given.
	Described bool
	Profile   []byte
	// Located, if the leaf has a certificate, may be its signature for the address of its terms.
	Located []byte
	// Traits are packed. They are empty if they are as before.
	Traits []byte
	// Met are the hosts' certificates that the leaf has accepted. They are empty if they are as before.
	Met []Acquaintance
}

// Terms are what a host must know of a leaf's run.
type Terms struct {
	// Seconds is the time between keep-alives. It is not zero.
	Seconds uint16
	// Hosts is the digest of the hosts that the leaf knows.
	Hosts uint16
	// Address is the leaf's own. Unless it is Advertised, it holds only if datagrams come from there.
	Address    netip.AddrPort
	Advertised bool
	// OtherPort: they come from another port of that address, since its own gets no answer.
	OtherPort bool
	// CallEveryMs is the mean time between calls that the leaf's plan pays for, or zero for any.
	CallEveryMs uint32
}

func (m *Hold) fields(c *codec) {
	integer(c, &m.Turn, 1)
	c.flags(&m.Slow, &m.Alone, &m.Goodbye, &m.Power, &m.Described, &m.Terms.Advertised, &m.Unanswered, &m.Terms.OtherPort)
	integer(c, &m.Terms.Seconds, 2)
	integer(c, &m.Terms.Hosts, 2)
	c.address(&m.Terms.Address)
	c.profile(&m.Profile)
	integer(c, &m.Terms.CallEveryMs, 4)
	c.blob(&m.Located, maxSignatureBytes)
	c.blob(&m.Traits, MaxTraitsBytes)
	c.acquaintances(&m.Met)
}

// Held answers a Hold.
type Held struct {
	Turn uint8
	// Unlisted: some member may not know of the leaf yet.
	// Enlisting: the host is sure of that, so no other's word counts.
	Unlisted, Enlisting bool
	// Full: it is not listed, and the list has no room.
	Full bool
	// Moved: the Hold came from another address than the last.
	Moved bool
	// Better: the host that the leaf ranks first in this site runs, and is another.
	Better bool
	// Direct: the Hold came from the address of its terms.
	Direct bool
	// CutOff: the host is, so its list does not spread.
	CutOff bool
	// Uncallable: the host's calls have often been lost while keep-alives came.
	Uncallable bool
	// Stamp, unless zero, is to be answered like a Ring's. Until then the host takes this run's Holds for possible replays.
	Stamp uint32
	// Hosts, if there are any, replace those that the leaf knows.
	Hosts []Pointer
	// Member, if valid, is where a member or another leaf runs with the leaf's id.
	Member netip.AddrPort
	// These are for a leaf that is alone. Covers: the host is not cut off, so its lease is enough for now.
	// OtherSiteOff: it hears no host of the other site.
	Covers, OtherSiteOff bool
}

func (m *Held) fields(c *codec) {
	integer(c, &m.Turn, 1)
	c.flags(&m.Unlisted, &m.Moved, &m.Better, &m.Enlisting, &m.Full, &m.Direct, &m.CutOff, &m.Uncallable)
	integer(c, &m.Stamp, 4)
	c.pointers(&m.Hosts)
	c.address(&m.Member)
	c.flags(&m.Covers, &m.OtherSiteOff)
}

// DigestOfHosts returns that of a Held's list. It is zero for none.
func DigestOfHosts(hosts []Pointer) uint16 {
	if len(hosts) == 0 {
		return 0
	}
	c := codec{}
	c.pointers(&hosts)
	return max(uint16(crc32.Checksum(c.bytes, castagnoli)), 1)
}

// Ring calls a leaf.
type Ring struct {
	// Stamp is the host's clock, in microseconds.
	Stamp uint32
	// OtherSiteBack: the host hears that again.
	OtherSiteBack bool
}

func (m *Ring) fields(c *codec) {
	integer(c, &m.Stamp, 4)
	c.flags(&m.OtherSiteBack)
}

// Rung answers a Ring, and repeats its stamp.
type Rung struct{ Stamp uint32 }

func (m *Rung) fields(c *codec) { integer(c, &m.Stamp, 4) }
