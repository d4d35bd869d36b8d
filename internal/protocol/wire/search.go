package wire

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// NonceBytes is the size of a search's nonce.
const NonceBytes = 6

// Way says what the receiver of a Query is to do with it.
type Way uint8

// The ways.
const (
	// ByBits: pass it on toward those who share the most bits with Subject. They know it, living or dead.
	ByBits Way = iota
	// Referred: the receiver is thought to know Subject. If not, the query ends there.
	Referred
	// ByID: pass it on along the line, toward the start of Range.
	ByID
	// Beside: the receiver is next to Range, and is to have it covered.
	Beside
	// Muster: the receiver is to give only its own word and its roster of Range. The origin asks the members itself.
	Muster
	// Along: the receiver is a member of Range that covers it, or a flank that only reports.
	Along
	ways
)

// Query asks for the word of each gateway in Range and of its flanks, or for word of one Subject.
type Query struct {
	// To is the intended receiver, at the address that this datagram was sent to.
	To Pointer
	// Origin gets the reports. The first hop fills it in from the datagram.
	Origin netip.AddrPort
	Nonce  uint64
	Way    Way
	Range  skipplus.Range
	// Subject is the start of Range, unless the query is to Canvass or Collect.
	Subject skipplus.ID
	Hops    uint8
	// Passed marks the earlier hops of a lookup. The receiver adds the sender.
	Passed uint32
	// Copy numbers the copies of one query, so that they take different paths.
	Copy uint8
	// Quota, unless zero, is roughly how many gateways the origin wants to hear from.
	Quota uint8
	// Cost is what a search costs the origin, in units of PaceUnit. Whoever is far better placed takes work off it.
	Cost uint8
	// Weight is the number of requests that the query stands for.
	Weight uint16
	// Receipt, unless zero, asks the receiver for a Receipt with this number.
	Receipt uint16

	// Lookup: Range is one id, whose profile is wanted. Trace asks for the Path.
	Lookup, Trace bool
	// Canvass asks about Subject, and for the ids known in and around Range.
	Canvass bool
	// Collect asks the best kin of Subject, the home of Range, to search it for all who ask.
	Collect bool
	// Arrival: the gateway whose id is Range is joining, so no obituary may cover it any more.
	Arrival bool
	// Doubt: an earlier try met silence.
	Doubt bool
	// Detour: reports are also to go back by way of the last hop, in case the direct path is blocked.
	Detour bool
	// Careful asks every hop to get a Receipt from the next, or try another.
	Careful bool
	// Lossy: it has met a link that loses much, so it and its reports are sent twice.
	Lossy bool
	// Diverted: the receiver is asked as a deputy of Shielded. Direct: a deputy asks, so no other may gather it.
	Diverted, Direct bool
	Shielded         skipplus.ID
	// Low and High: the gateway beyond that end of Range must report too.
	Low, High bool
	// Cut: the origin's range goes on past this one, which was cut to fit Quota.
	Cut bool

	// Run lists the members that the query has passed Along, and Left is the first one's claim.
	Run  []Pointer
	Left Bound
	Path []skipplus.ID
}

func (m *Query) fields(c *codec) {
	receipt, weighted := m.Receipt != 0, m.Weight > 1
	c.flags(&m.Lookup, &m.Careful, &receipt, &m.Low, &m.High, &m.Cut, &m.Doubt, &m.Canvass)
	c.flags(&m.Trace, &m.Arrival, &m.Detour, &m.Lossy, &m.Diverted, &m.Direct, &weighted, &m.Collect)
	integer(c, &m.Way, 1)
	integer(c, &m.Nonce, NonceBytes)
	c.address(&m.Origin)
	integer(c, &m.Hops, 1)
	c.pointersThen(&m.Run, &m.To)
	c.idNear(&m.Range.From, m.To.ID)
	c.idNear(&m.Range.To, m.Range.From)
	c.failed = c.failed || m.Range.From > m.Range.To || m.Way >= ways
	if len(m.Run) > 0 {
		c.boundFrom(&m.Left, m.Run[0].ID)
	} else {
		m.Left = Bound{}
	}
	optional(c, receipt, &m.Receipt, 2, 0)
	optional(c, weighted, &m.Weight, 2, 1)
	if m.Canvass || m.Collect {
		c.idNear(&m.Subject, m.Range.From)
	} else {
		m.Subject = m.Range.From
	}
	if m.Diverted {
		c.idNear(&m.Shielded, m.Range.From)
	} else {
		m.Shielded = 0
	}
	integer(c, &m.Cost, 1)
	integer(c, &m.Copy, 1)
	integer(c, &m.Quota, 1)
	optional(c, m.Lookup && m.Hops > 1 && m.To.ID != m.Subject, &m.Passed, 4, 0)
	c.ids(&m.Path)
}

// Receipt says that the Query with this number has arrived.
type Receipt struct{ Number uint16 }

func (m *Receipt) fields(c *codec) { integer(c, &m.Number, 2) }

// Fate is what a Report says of its gateways.
type Fate uint8

// The fates. All but Alive are a witness's word about one gateway.
const (
	// Alive: each ran at its address after the query began.
	Alive Fate = iota
	// Unknown: no witness was found.
	Unknown
	// Suspected: it is being tried, and another Report follows the verdict.
	Suspected
	// Dead: it stayed silent until a verdict.
	Dead
	// Departed: it said goodbye.
	Departed
)

// Gone reports whether a gateway with this fate may be denied.
func (f Fate) Gone() bool { return f == Dead || f == Departed }

// PaceUnit is the unit of Query.Cost, Report.Pace and Report.Due.
const PaceUnit = 32 * time.Millisecond

// InPaceUnits rounds a time up to what a Report can say.
func InPaceUnits(d time.Duration) uint8 { return uint8(min(max(d+PaceUnit-1, 0)/PaceUnit, 255)) }

// Report answers a Query. It speaks for a run of gateways, of which each two in a row vouched for the gap between them.
type Report struct {
	Nonce uint64
	Fate  Fate
	Run   []Pointer
	// Left and Right are the outer claims of the run.
	Left, Right Bound
	Hops        uint8
	// Pace is the sender's usual round trip, and Due, unless zero, how long until more is heard without asking.
	Pace, Due uint8
	// Slow, unless zero, is how much longer the gateway at Right takes to answer than the sender's other neighbors.
	Slow uint8
	// Cut: the Query went no further to the right than this run.
	Cut bool
	// Hoping: the Query has also been sent to the address where its target was last seen.
	Hoping bool
	// Dark: the dead are in the way, so the origin had better canvass. Crowded: ranges take much of the sender's budget.
	Dark, Crowded bool
	// Proved: the sender has had a whole proof of Span, so nobody but the Run lives there. The Run then has no claims.
	// With the fate Unknown it only names the flanks, and Due is what is left of a lease on the empty Span.
	Proved bool
	Span   skipplus.Range
	// Unasked: nobody has asked those in the Roster.
	Unasked bool
	// Near lists ids, in order, that are worth a Canvass. They may be living or dead.
	Near []skipplus.ID
	// Roster lists the members and flanks that the sender expects to report, so that the origin can ask any that do not.
	Roster []Pointer
	// Silent lists gateways beside the run that are known to have stopped answering.
	Silent  []Pointer
	Profile []byte
	Path    []skipplus.ID
	// Twin, if valid, is where another gateway runs with the id of the run's last.
	Twin netip.AddrPort
}

func (m *Report) fields(c *codec) {
	integer(c, &m.Nonce, NonceBytes)
	integer(c, &m.Hops, 1)
	integer(c, &m.Pace, 1)
	c.pointers(&m.Run)
	if len(m.Run) == 0 {
		c.failed = true
		return
	}
	c.boundFrom(&m.Left, m.Run[0].ID)
	c.boundFrom(&m.Right, m.Run[len(m.Run)-1].ID)
	c.flags(&m.Cut, &m.Hoping, &m.Dark, &m.Crowded, &m.Proved, &m.Unasked)
	if m.Proved {
		c.idNear(&m.Span.From, m.Run[0].ID)
		c.idNear(&m.Span.To, m.Span.From)
		c.failed = c.failed || m.Span.From > m.Span.To
	} else {
		m.Span = skipplus.Range{}
	}
	integer(c, &m.Fate, 1)
	c.failed = c.failed || m.Fate > Departed
	integer(c, &m.Due, 1)
	previous := m.Run[0].ID
	for i := range count(c, &m.Near) {
		c.idNear(&m.Near[i], previous)
		previous = m.Near[i]
	}
	c.pointers(&m.Roster)
	c.pointers(&m.Silent)
	c.profile(&m.Profile)
	c.ids(&m.Path)
	c.address(&m.Twin)
	integer(c, &m.Slow, 1)
}

// Bundle asks its receiver to send one Report to many origins, for a sender that cannot.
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
func (a *Asker) Bytes() int { return 3 + a.Origin.Addr().BitLen()/8 + NonceBytes + 2 + 8*len(a.Path) }

func (m *Bundle) fields(c *codec) {
	c.flags(&m.Final)
	for i := range count(c, &m.Askers) {
		a := &m.Askers[i]
		c.address(&a.Origin)
		integer(c, &a.Nonce, NonceBytes)
		integer(c, &a.Hops, 1)
		c.ids(&a.Path)
	}
	m.Report.fields(c)
}

// Shield asks that the queries for Topic go to a neighbor of Subject, and not to
// Subject itself. Subject sends it to its neighbors, and they to theirs.
type Shield struct {
	Subject skipplus.ID
	Topic   skipplus.Range
	// Gap: Topic is the gap on one side of Subject, and covers each query that lies within it.
	// Otherwise it covers only those for exactly Topic.
	Gap bool
	// Home: Subject is the home of Topic, and the shield covers only the queries that ask it to collect.
	Home bool
	// Deputize: the sender is Subject, and the receiver is to gather for it and tell its own neighbors.
	Deputize bool
	// Swamped: the sender is a deputy with too many of these queries, so the receiver is to gather them first.
	Swamped bool
	Edition uint8
	// LifeMillis is how long it stays in force. PollMillis is the least time between two polls of one gateway.
	LifeMillis, PollMillis uint16
}

func (m *Shield) fields(c *codec) {
	c.flags(&m.Gap, &m.Deputize, &m.Swamped, &m.Home)
	c.id(&m.Subject)
	c.idNear(&m.Topic.From, m.Subject)
	c.idNear(&m.Topic.To, m.Topic.From)
	c.failed = c.failed || m.Topic.From > m.Topic.To
	integer(c, &m.Edition, 1)
	integer(c, &m.LifeMillis, 2)
	integer(c, &m.PollMillis, 2)
}
