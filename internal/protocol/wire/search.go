package wire

import (
	"net/netip"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Query asks each gateway in Range, and those on either side, for a Report.
// A lookup is a Query for a range of one id.
type Query struct {
	// To is the intended receiver, at the address that this datagram was sent to.
	To Pointer
	// Origin gets the reports. The first hop fills it in from the datagram.
	Origin netip.AddrPort
	Nonce  uint64
	Range  skipplus.Range
	Hops   uint8
	// Quota is roughly how many gateways the origin wants to hear from.
	Quota uint8
	// Copy numbers the copies of one query, so that they take different paths.
	Copy uint8
	// Weight is the number of requests that the query stands for.
	Weight uint16
	// Receipt, unless zero, asks the receiver for a Receipt with this number.
	Receipt uint16

	// Arrived: routing is over. The receiver reports and, if it is in Range, covers the rest of it.
	Arrived bool
	// Low and High: the gateway beyond that end of Range must report too.
	Low, High bool
	// Cut: the origin's range goes on past this one, which was cut to fit Quota.
	Cut bool
	// Careful asks every hop to get a Receipt from the next, or try another.
	Careful bool
	// Diverted: the receiver is asked as a deputy. Direct: the query may be diverted only on its last hop.
	Diverted, Direct bool
	// Hoped: it has been sent to its target's last known address as well.
	Hoped bool
	// Lossy: it has met a link that loses much, so it and its reports are sent twice.
	Lossy bool
	// Lookup: Range is one id, whose profile is wanted. Trace asks for the path.
	Lookup, Trace bool
	Path          []skipplus.ID
}

func (m *Query) fields(c *codec) {
	single, receipt, weighted := m.Range.From == m.Range.To, m.Receipt != 0, m.Weight > 1
	aimed := single && m.Range.From == m.To.ID
	c.flags(&single, &receipt, &weighted, &m.Arrived, &m.Low, &m.High, &m.Cut, &m.Careful)
	c.flags(&m.Diverted, &m.Direct, &m.Lookup, &m.Trace, &m.Hoped, &aimed, &m.Lossy)
	c.pointer(&m.To)
	c.address(&m.Origin)
	integer(c, &m.Nonce, 8)
	integer(c, &m.Hops, 1)
	integer(c, &m.Copy, 1)
	switch {
	case aimed:
		m.Range, m.Quota = skipplus.Range{From: m.To.ID, To: m.To.ID}, 1
	case single:
		c.id(&m.Range.From)
		m.Range.To, m.Quota = m.Range.From, 1
	default:
		c.idRange(&m.Range)
		integer(c, &m.Quota, 1)
	}
	if receipt {
		integer(c, &m.Receipt, 2)
	} else {
		m.Receipt = 0
	}
	if weighted {
		integer(c, &m.Weight, 2)
	} else {
		m.Weight = 1
	}
	if m.Trace {
		c.ids(&m.Path)
	} else {
		m.Path = m.Path[:0]
	}
}

// Receipt says that the Query with this number has arrived.
type Receipt struct {
	Number uint16
	// Parked: it asks about a gap that is being mended, and is kept until that is done.
	Parked bool
}

func (m *Receipt) fields(c *codec) {
	integer(c, &m.Number, 2)
	c.flags(&m.Parked)
}

// Report is the word, given after the query with this Nonce began, of a run of
// gateways: each ran at its address, and each two in a row vouched for the gap
// between them. A gateway reports a run of one, itself. A deputy relays longer ones.
type Report struct {
	Nonce uint64
	Run   []Pointer
	// Left and Right are the outer claims of the run.
	Left, Right Bound
	Hops        uint8
	// Cut: the Query went no further to the right than this run.
	Cut bool
	// Hoping: the Query has also been sent to the address where the target was last seen.
	Hoping  bool
	Profile []byte
	Path    []skipplus.ID
}

func (m *Report) fields(c *codec) {
	described := len(m.Profile)+len(m.Path) > 0
	c.flags(&m.Cut, &m.Hoping, &described)
	integer(c, &m.Nonce, 8)
	integer(c, &m.Hops, 1)
	c.pointers(&m.Run)
	c.bound(&m.Left)
	c.bound(&m.Right)
	if described {
		c.profile(&m.Profile)
		c.ids(&m.Path)
	} else {
		m.Profile, m.Path = m.Profile[:0], m.Path[:0]
	}
}

// Bundle asks its receiver to send one Report to many origins, for a sender that lacks the budget.
type Bundle struct {
	// Report is the same for all, but for what each Asker says.
	Report Report
	Askers []Asker
	// Final: the receiver may not bundle them again.
	Final bool
}

// Asker is one origin's part of a Bundle.
type Asker struct {
	Origin netip.AddrPort
	Nonce  uint64
	Hops   uint8
	Path   []skipplus.ID
}

// For returns the report as one origin is to get it.
func (m *Report) For(a Asker) Report {
	addressed := *m
	addressed.Nonce, addressed.Hops, addressed.Path = a.Nonce, a.Hops, a.Path
	return addressed
}

// Bytes returns the room that an Asker takes.
func (a *Asker) Bytes() int { return 3 + a.Origin.Addr().BitLen()/8 + 8 + 2 + 8*len(a.Path) }

func (m *Bundle) fields(c *codec) {
	c.flags(&m.Final)
	m.Report.fields(c)
	for i := range count(c, &m.Askers) {
		a := &m.Askers[i]
		c.address(&a.Origin)
		integer(c, &a.Nonce, 8)
		integer(c, &a.Hops, 1)
		c.ids(&a.Path)
	}
}

// Shield asks that the queries for Topic go to a neighbor of Subject, and not to
// Subject itself. Subject sends it to its neighbors, and they to theirs.
type Shield struct {
	Subject skipplus.ID
	Topic   skipplus.Range
	// Gap: Topic is the gap on one side of Subject, and covers each query that lies within it.
	// Otherwise it covers only those for exactly Topic.
	Gap bool
	// Mending: Subject cannot vouch for that gap yet, so polls are futile.
	Mending bool
	// Swamped: the sender gets too many of these queries, so the receiver is to gather them first.
	Swamped bool
	// Widen: those queries are for many different ids, so the receiver is to tell its own neighbors as well.
	Widen bool
	// Deputize: the sender is Subject, and the receiver is to gather for it and tell its own neighbors.
	Deputize bool
	Edition  uint8
	// LifeMillis is how long it stays in force. PollMillis is the least time between two polls of one gateway.
	LifeMillis, PollMillis uint16
}

func (m *Shield) fields(c *codec) {
	c.flags(&m.Gap, &m.Mending, &m.Swamped, &m.Deputize, &m.Widen)
	c.id(&m.Subject)
	c.idRange(&m.Topic)
	integer(c, &m.Edition, 1)
	integer(c, &m.LifeMillis, 2)
	integer(c, &m.PollMillis, 2)
}
