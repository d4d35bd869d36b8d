package wire

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// From opens a datagram that would otherwise seem to come from the wrong address. It stands
// in for the datagram's source address.
type From struct {
	Address netip.AddrPort
	// InUse: the address is of the other IP version than this datagram, and others have just reached the sender by that.
	InUse bool
}

func (m *From) fields(c *codec) {
	c.address(&m.Address)
	c.flags(&m.InUse)
}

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
	// Flooded: the sender's link is full, so its silence means little.
	Flooded bool
	// Deaf: the sender has received nothing for a while, though it keeps asking. Hearing it is then no reason to wait for it.
	Deaf bool
	// Fragile: it has lately been jammed, or seems about to be, and so may lose most datagrams without warning.
	Fragile bool
	// NeedView asks for the receiver's whole view.
	NeedView bool
	// Slack is how long the sender's echoes may take, if its budget is small or its link slow, in units of SlackUnit.
	Slack uint8
	// Lag is how long its work has lately waited for the processor, in the same units.
	Lag uint8
	// Stall is how long it may go without a turn after such a lag, in units of StallUnit.
	Stall uint8
	// Overrun: its process keeps several gateways waiting. It travels last, after Stall.
	Overrun bool
	// Returned: its link has only just come back, which explains why others have missed it. It travels with Overrun.
	Returned bool
	// Loss is the percentage of its tries that go unanswered, if that is more than field links lose.
	Loss uint8
	// Cost is how long it would take to call a feeder, in units of SlackUnit, if that is long.
	Cost uint8
	// Steady: its machine never has to ask for its next hop's address again, after a fade or under loss.
	Steady bool

	// The rest travels only with Neighbor.
	// Held is how long the Echo waited at the sender, in units of HeldUnit, up to MaxHeld.
	Held uint8
	// Slowed: the sender's link carries less than its budget. Busy: it is carrying enough to fill a slow one.
	Slowed, Busy bool
	// Slowest is the most Slack that any other neighbor of the sender has stated.
	Slowest uint8
	// SlowestIsLate: only lag makes that one slow, and no neighbor's link is. It travels with Overrun.
	SlowestIsLate bool
	// Suspected: the sender or another neighbor has not heard the receiver for some tries.
	Suspected bool
	// SteadyWays: the sender and all its neighbors are Steady.
	SteadyWays bool

	// These turn the view last sent, or with
	// Reset an empty one, into one with this Digest. With Partial, more follows.
	Reset, Partial bool
	Digest         uint32
	Removed        []skipplus.ID
	Added          []Pointer
}

// The unit and the limit of Sync.Held.
const (
	HeldUnit = 8 * time.Millisecond
	MaxHeld  = 63
)

// The units of Sync.Slack and Sync.Stall.
const (
	SlackUnit = 50 * time.Millisecond
	StallUnit = 100 * time.Millisecond
)

func (m *Sync) fields(c *codec) {
	c.flags(&m.Neighbor, &m.Wanted, &m.Joined, &m.Flooded, &m.NeedView, &m.Reset, &m.Partial, &m.Fragile)
	asks, echoes, slow, lags := m.Nonce != 0, m.Echo != 0, m.Slack|m.Lag|m.Loss|m.Cost != 0, m.Slowest > 0 && m.Neighbor
	// Three bits mean one thing to a stranger, and another to a neighbor.
	first, second, third := &m.Steady, &m.Knock, &m.Relayed
	if m.Neighbor {
		first, second, third = &m.Suspected, &m.Steady, &m.SteadyWays
	}
	c.flags(&asks, &echoes, &slow, first, second, third, &m.Deaf, &lags)
	optional(c, asks, &m.Nonce, 4, 0)
	optional(c, echoes, &m.Echo, 4, 0)
	optional(c, slow, &m.Slack, 1, 0)
	optional(c, slow, &m.Lag, 1, 0)
	optional(c, slow, &m.Loss, 1, 0)
	optional(c, slow, &m.Cost, 1, 0)
	if !m.Neighbor {
		c.address(&m.At)
		if m.Relayed {
			c.address(&m.Hub)
		} else {
			m.Hub = netip.AddrPort{}
		}
		m.Held, m.Slowed, m.Busy, m.Suspected, m.SteadyWays, m.Slowest = 0, false, false, false, false, 0
		m.SlowestIsLate, m.Digest, m.Removed, m.Added = false, 0, m.Removed[:0], m.Added[:0]
		integer(c, &m.Stall, 1)
		c.flags(&m.Overrun, &m.Returned)
		return
	}
	m.At, m.Hub, m.Knock, m.Relayed = netip.AddrPort{}, netip.AddrPort{}, false, false
	m.loadFields(c)
	optional(c, lags, &m.Slowest, 1, 0)
	integer(c, &m.Digest, 4)
	c.ids(&m.Removed)
	c.pointers(&m.Added)
	integer(c, &m.Stall, 1)
	c.flags(&m.Overrun, &m.Returned, &m.SlowestIsLate)
}

// loadFields moves Held, Slowed and Busy as one byte.
func (m *Sync) loadFields(c *codec) {
	load := m.Held << 2
	if m.Slowed {
		load |= 2
	}
	if m.Busy {
		load |= 1
	}
	integer(c, &load, 1)
	m.Held, m.Slowed, m.Busy = load>>2, load&2 != 0, load&1 != 0
}

// Refer is hearsay: gateways that the receiver may want as neighbors.
type Refer struct{ Pointers []Pointer }

func (m *Refer) fields(c *codec) { c.pointers(&m.Pointers) }

// Suspect names gateways that do not answer the sender. It is a reason to probe, never a verdict.
type Suspect struct {
	// Reach, unless zero, is an alarm: several have just failed together, so all
	// gateways within that many hops should probe all their neighbors.
	Reach uint8
	// IDs have missed several tries while others answered. Against Unsure there is less evidence.
	IDs, Unsure []skipplus.ID
	// Swamped do answer, but on links far slower than the sender's, which are busy.
	Swamped []skipplus.ID
}

func (m *Suspect) fields(c *codec) {
	integer(c, &m.Reach, 1)
	c.ids(&m.IDs)
	c.ids(&m.Unsure)
	c.ids(&m.Swamped)
	// Revision 1 reads a list of ids and a byte here, so a new field must come after two zeros.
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

// Taken says that the sender now holds every pointer of the Handoff with this Nonce.
type Taken struct{ Nonce uint32 }

func (m *Taken) fields(c *codec) { integer(c, &m.Nonce, 4) }

// Twin says that the sender knows the receiver's id at Address too.
type Twin struct {
	Address netip.AddrPort
	// Boot is that of the run that it last heard there.
	Boot uint64
	// Witnessed: it has just heard both runs at once, so they are twins, and not one gateway that has moved.
	Witnessed bool
}

func (m *Twin) fields(c *codec) {
	c.address(&m.Address)
	integer(c, &m.Boot, BootBytes)
	c.flags(&m.Witnessed)
}

// Heard goes to the source address of a stranger that advertises another, so
// that it can tell an unusable advertised address from a dead network.
type Heard struct {
	// Confined: its address holds only on a link that the two share, so nothing else that it sends is heard.
	Confined bool
}

func (m *Heard) fields(c *codec) { c.flags(&m.Confined) }
