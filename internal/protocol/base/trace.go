package base

import (
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Trace tells the lab what no datagram shows, so that it can say where time and bytes go. Tracing changes nothing.
type Trace struct {
	Kind TraceKind
	// Search is the number of one of this gateway's searches.
	Search  uint32
	Hold    Hold
	Tag     uint64
	Purpose wire.Purpose
	Range   skipplus.Range
	Ticket  wire.Ticket
	Finding wire.Finding
	// HandedOver: one gateway does the whole search for another.
	HandedOver bool
	// Messages are valid only during the call.
	Messages []byte
}

// TraceKind says which fields of a Trace are set.
type TraceKind uint8

// The kinds of trace.
const (
	// TraceSending: the next datagram carries Messages.
	TraceSending TraceKind = iota
	// TraceBegan: Search looks for Range with a Purpose. Tag is its client's, if it has one.
	TraceBegan
	// TraceAdopted: the query with Ticket, about Range, waits for Search.
	TraceAdopted
	// TraceHeard: Search has got a report with Ticket and Finding, about Range.
	TraceHeard
	// TraceSearching: Search goes on, because of Hold.
	TraceSearching
	// TraceJoining: the join goes on, because of Hold.
	TraceJoining
)

// Hold says in a few words what a search or a join waits for. It names a step of the lab's waterfalls.
// It is empty for a search that waits only for reports and its own timers.
type Hold string

// TraceOfReport describes a report. A gateway's own word is about itself, whatever stretch it vouches for.
func TraceOfReport(m *wire.Report) Trace {
	heard := Trace{Kind: TraceHeard, Search: m.Ticket.Search, Ticket: m.Ticket, Finding: m.Finding, Range: m.Range}
	if m.Finding == wire.OwnWord {
		heard.Range = skipplus.Only(m.Living[0].ID)
	}
	return heard
}
