package wire

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Purpose says what a Query asks for.
type Purpose uint8

// The purposes.
const (
	// Locate asks for Subject's word and profile.
	Locate Purpose = iota
	// Call asks for Subject's word, with the stretch around it that is empty.
	Call
	// Open is a Call that also asks for the addresses known in Range.
	Open
	// List asks for the first Limit gateways of Range. Subject only names its collector.
	List
	// Expect asks for the ids that the receiver's roster has in Range.
	Expect
	// Introduce asks for nothing. It tells Subject's kin that Subject lives, at Origin.
	Introduce
	purposes
)

// Way says how a Query travels on from its receiver.
type Way uint8

// The ways.
const (
	// ByKin leads toward those who share the most bits with Subject.
	ByKin Way = iota
	// ByID leads along the line, toward Subject.
	ByID
	// Last ends at the receiver, which is Subject or is thought to know of it.
	Last
	// Help has the receiver run the whole search for the origin.
	Help
	ways
)

// Leg says how far a Query has come on its way across a block. Zero is for a search that makes no such crossing.
type Leg uint8

// The legs, by what the receiver of a List is. Any of them tells the keeper of one id that it need not ask across itself.
const (
	// NearWay reaches across, by its own links or by another way's.
	NearWay Leg = iota + 1
	// FarWay is that other.
	FarWay
	// Scout calls the members that it reaches.
	Scout
)

// Ticket comes back in the Report that answers a Query.
type Ticket struct {
	Search uint32
	// Stamp is when the query was sent, in microseconds since the search began. A gateway that
	// keeps a query until it can deny its subject adds that time, so a stamp always dates what the report says.
	Stamp uint32
}

func (t *Ticket) fields(c *codec) {
	integer(c, &t.Search, 4)
	integer(c, &t.Stamp, 4)
}

// Span is a short time as it travels, in units of 64 ms.
type Span uint8

const spanUnit = 64 * time.Millisecond

// SpanOf rounds a time up, to at most 16 s.
func SpanOf(d time.Duration) Span { return Span(min(max(d+spanUnit-1, 0)/spanUnit, 255)) }

// Duration returns the time that a Span stands for.
func (s Span) Duration() time.Duration { return time.Duration(s) * spanUnit }

// Query asks about one gateway or one range.
type Query struct {
	// To is the intended receiver, at the address that this datagram was sent to.
	To Pointer
	// Origin gets the report. The first hop fills it in from the datagram.
	Origin  netip.AddrPort
	Ticket  Ticket
	Purpose Purpose
	Way     Way
	Subject skipplus.ID
	// Range travels with Open, List and Expect, and Limit with List.
	Range skipplus.Range
	Limit uint16
	// Left is how much longer the origin will wait. Word that was given up to Age before the query left will do, and is what Ticket dates.
	Left, Age Span
	// Copy numbers the queries for one subject, so that they take different paths.
	Hops, Copy uint8
	// Passed marks the earlier hops, a bit each. A hop adds itself when it sends the query on.
	Passed uint32
	// Weight is how many requests it stands for, if more than one.
	Weight uint8
	// Receipt, unless zero, asks the receiver for a Receipt with this number.
	Receipt uint16
	// Doubt: Subject has been silent, so its neighbors are to try it and to answer for it.
	Doubt bool
	// Careful asks every hop to get a Receipt from the next, or try another.
	Careful bool
	// Twice: it has met a link that loses much, so it and its report are each sent twice.
	Twice bool
	// Trace asks for the Path.
	Trace bool
	Path  []skipplus.ID
	// Detailed asks for each member's Detail, and Early for the living of a List ahead of its Result.
	Detailed, Early bool
	// Standing, with Locate or Call, asks a subject on a weak link to repeat its word for some seconds. It travels in Early's place.
	Standing bool
	// Calls, unless zero, asks the subject of an Open to call the members of that stretch for the origin.
	Calls skipplus.Range
	Leg   Leg
	// Shared: a keeper that must still wait has copied it to the receiver, in case that may deny Subject sooner.
	Shared bool
}

func (m *Query) fields(c *codec) {
	receipt, ageLast := m.Receipt != 0, m.Age != 0 && !m.handsOver()
	ahead := m.Early || m.Standing
	c.flags(&m.Doubt, &m.Careful, &m.Twice, &m.Trace, &receipt, &m.Detailed, &ahead, &ageLast)
	packed := uint8(m.Purpose)<<4 | uint8(m.Way)
	integer(c, &packed, 1)
	m.Purpose, m.Way = Purpose(packed>>4), Way(packed&15)
	c.failed = c.failed || m.Purpose >= purposes || m.Way >= ways
	m.Early, m.Standing = ahead && m.Purpose > Call, ahead && m.Purpose <= Call
	m.Ticket.fields(c)
	flat := beforeFirst
	c.pointerAfter(&m.To, &flat)
	c.idNear(&m.Subject, m.To.ID)
	integer(c, &m.Left, 1)
	if m.handsOver() {
		integer(c, &m.Age, 1)
	}
	if m.Purpose == Open || m.Purpose == List || m.Purpose == Expect {
		c.rangeNear(&m.Range, m.Subject)
	} else {
		m.Range = skipplus.Range{}
	}
	optional(c, m.Purpose == List, &m.Limit, 2, 0)
	optional(c, receipt, &m.Receipt, 2, 0)
	c.address(&m.Origin)
	integer(c, &m.Hops, 1)
	integer(c, &m.Copy, 1)
	integer(c, &m.Weight, 1)
	integer(c, &m.Passed, 4)
	c.ids(&m.Path)
	if !m.handsOver() {
		optional(c, ageLast, &m.Age, 1, 0)
	}
	c.id(&m.Calls.From)
	c.id(&m.Calls.To)
	integer(c, &m.Leg, 1)
	c.flags(&m.Shared)
}

func (m *Query) handsOver() bool { return m.Purpose == List || m.Way == Help }

// Mark returns a hop's bit in Passed. Which others share it differs from copy to copy, so no way stays barred.
func (m *Query) Mark(hop skipplus.ID) uint32 {
	const golden = 0x9e3779b97f4a7c15
	mixed := (uint64(hop) ^ (uint64(m.Ticket.Search)+uint64(m.Copy))*golden) * golden
	return 1 << ((mixed ^ mixed>>32) * golden >> 59)
}

// Receipt says that the Query with this number has arrived.
type Receipt struct{ Number uint16 }

func (m *Receipt) fields(c *codec) { integer(c, &m.Number, 2) }

// Spare says that Subject draws more queries than one gateway can take. They are to go to its neighbors, who gather them.
type Spare struct {
	Subject skipplus.ID
	// Rest is the least time between two calls from one neighbor.
	Rest Span
	// Onward asks the receiver to tell its own neighbors.
	Onward bool
}

func (m *Spare) fields(c *codec) {
	c.id(&m.Subject)
	c.flags(&m.Onward)
	integer(c, &m.Rest, 1)
}

// Crowd says that so many ask for a range that its origins are to go straight to its collectors. It rides on queries.
type Crowd struct {
	Range      skipplus.Range
	Collectors uint8
	// Left is how much longer that holds, in CrowdUnit.
	Left uint8
}

// CrowdUnit lets a Crowd hold for a minute.
const CrowdUnit = 250 * time.Millisecond

func (m *Crowd) fields(c *codec) {
	c.rangeNear(&m.Range, 0)
	integer(c, &m.Collectors, 1)
	integer(c, &m.Left, 1)
}
