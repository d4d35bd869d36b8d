package wire

import (
	"net/netip"
"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// From opens a datagram that would otherwise seem to come from the wrong address. It stands
// in for the datagram's source address.
type From struct{ Address netip.AddrPort }

func (m *From) fields(c *codec) { c.address(&m.Address) }

// Sync is the one exchange behind first contact, proof of address, probing
// and the upkeep of views.
type Sync struct {
	// Nonce, unless zero, asks for a Sync with that Echo.
	Nonce, Echo uint32
	// At is the address that the sender is trying to prove, if any.
	At netip.AddrPort
	// Knock: the sender does not know who is at At, so the lack of Neighbor means nothing.
	Knock bool
	// Relayed: the sender is calling because a hub passed the receiver on.
	Relayed bool
	// Hub is that hub's address, if it is known.
	Hub netip.AddrPort

	// Neighbor: the sender holds the receiver as a stable neighbor.
	Neighbor bool
	// Wanted: it does, or will once the receiver is proved.
	Wanted bool
	Joined bool
	// Settled: the sender has been locally stable for the whole hold-down.
	Settled bool
	// Flooded: the sender's link is full, so its silence means little.
	Flooded bool
	// NeedView asks for the receiver's whole view.
	NeedView bool
	// Slack is how long the sender's budget may hold an echo back, beyond what the default would, in units of SlackUnit.
	Slack uint8

	// The rest travels only with Neighbor.
	Tally Tally

	// These turn the view last sent, or with
	// Reset an empty one, into one with this Digest. With Partial, more follows.
	Reset, Partial bool
	Digest         uint32
	Removed        []skipplus.ID
	Added          []Pointer
}

const SlackUnit = 50 * time.Millisecond

type Tally struct{ Number, Got, Missed, Pressure uint8 }

func (t *Tally) fields(c *codec) {
	packed := uint16(t.Number&15)<<12 | uint16(t.Got&15)<<8 | uint16(t.Missed&3)<<3 | uint16(t.Pressure&7)
	integer(c, &packed, 2)
	*t = Tally{uint8(packed >> 12), uint8(packed >> 8 & 15), uint8(packed >> 3 & 3), uint8(packed & 7)}
}

func (m *Sync) fields(c *codec) {
	c.flags(&m.Neighbor, &m.Wanted, &m.Joined, &m.Settled, &m.Flooded, &m.NeedView, &m.Reset, &m.Partial)
	integer(c, &m.Nonce, 4)
	integer(c, &m.Echo, 4)
	slow := m.Slack > 0
	if !m.Neighbor {
		c.flags(&m.Knock, &m.Relayed, &slow)
		m.slackField(c, slow)
		c.address(&m.At)
		if m.Relayed {
			c.address(&m.Hub)
		} else {
			m.Hub = netip.AddrPort{}
		}
		m.Tally = Tally{}
		m.Digest, m.Removed, m.Added = 0, m.Removed[:0], m.Added[:0]
		return
	}
	m.At, m.Hub, m.Knock, m.Relayed = netip.AddrPort{}, netip.AddrPort{}, false, false
	c.flags(&slow)
	m.slackField(c, slow)
	m.Tally.fields(c)
	integer(c, &m.Digest, 4)
	c.ids(&m.Removed)
	c.pointers(&m.Added)
}

// slackField costs a gateway on the default budget nothing.
func (m *Sync) slackField(c *codec, present bool) {
	if present {
		integer(c, &m.Slack, 1)
	} else {
		m.Slack = 0
	}
}

// BoundKind says where a claim ends.
type BoundKind uint8

// The kinds of Bound.
const (
	// BoundNone: there is no claim.
	BoundNone BoundKind = iota
	// BoundGateway: the claim ends at the gateway ID.
	BoundGateway
	// BoundEnd: the claim runs to the end of the line.
	BoundEnd
)

// Bound ends a gateway's claim that no acknowledged gateway lies between it and there.
type Bound struct {
	Kind BoundKind
	ID   skipplus.ID
}

// BoundAt returns the bound of a claim that ends at a gateway.
func BoundAt(id skipplus.ID) Bound { return Bound{Kind: BoundGateway, ID: id} }

// Gap speaks of the sender's claim toward the gateway To. It follows a Sync, unless it is a grant.
type Gap struct {
	To skipplus.ID
	// Adjoins: the claim ends at the receiver.
	Adjoins bool
	// Sealed: the receiver's claim was once seen to end at the sender as well.
	Sealed bool
	// Grant hands over the part of the claim that lay beyond the receiver,
	// if that still runs under the number Boot. A Taken with the Nonce confirms it.
	Grant Bound
	Boot  uint64
	Nonce uint32
}

func (m *Gap) fields(c *codec) {
	c.id(&m.To)
	c.flags(&m.Adjoins, &m.Sealed)
	if c.bound(&m.Grant); m.Grant.Kind != BoundNone {
		integer(c, &m.Boot, 8)
		integer(c, &m.Nonce, 4)
	} else {
		m.Boot, m.Nonce = 0, 0
	}
}

// Refer is hearsay: gateways that the receiver may want as neighbors.
type Refer struct{ Pointers []Pointer }

func (m *Refer) fields(c *codec) { c.pointers(&m.Pointers) }

// Suspect names gateways that do not answer the sender. It is a reason to probe, never a verdict.
type Suspect struct {
	// Reach, unless zero, is an alarm: several have just failed together, so all
	// gateways within that many hops should probe all their neighbors.
	Reach uint8
	IDs   []skipplus.ID
}

func (m *Suspect) fields(c *codec) {
	integer(c, &m.Reach, 1)
	c.ids(&m.IDs)
}

// Handoff moves pointers toward their place on the line. With a Nonce, the
// receiver becomes answerable for those that it confirms with Taken.
type Handoff struct {
	To    skipplus.ID
	Nonce uint32
	// Alive: all of them have answered somebody lately.
	Alive bool
	// Hub, if valid, is the address that all of them called, unanswered.
	Hub      netip.AddrPort
	Pointers []Pointer
}

func (m *Handoff) fields(c *codec) {
	c.id(&m.To)
	integer(c, &m.Nonce, 4)
	c.flags(&m.Alive)
	c.address(&m.Hub)
	c.pointers(&m.Pointers)
}

// Taken says that the sender now holds every pointer of the Handoff with this Nonce, or has had the grant.
type Taken struct{ Nonce uint32 }

func (m *Taken) fields(c *codec) { integer(c, &m.Nonce, 4) }

// Goodbye announces a clean stop, and leaves the sender's claims to its neighbors.
type Goodbye struct{ Left, Right Bound }

func (m *Goodbye) fields(c *codec) {
	c.bound(&m.Left)
	c.bound(&m.Right)
}

// Twin says that the receiver's id answers at Address too.
type Twin struct{ Address netip.AddrPort }

func (m *Twin) fields(c *codec) { c.address(&m.Address) }

// Heard goes to the source address of a stranger that advertises another, so
// that it can tell an unusable advertised address from a dead network.
type Heard struct{}

func (*Heard) fields(*codec) {}
