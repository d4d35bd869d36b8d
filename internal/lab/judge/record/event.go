// Package record holds what a runner observed while it played a scenario, and
// the client behavior and metering that all runners share.
//
// A record has one part a writer: a simulator, a process or a machine. Parts
// are independent, so merging is putting their files in one folder. Times count
// from the scenario's t=0, may be negative, and are kept to the microsecond.
//
// A part is the line "fernlab record 1", then blocks:
//
//	length (4 bytes, little-endian) | CRC-32C (4 bytes) | class (1 byte) | events, as one zstd frame
//
// Length and checksum cover class and events. The first block holds the Header
// as JSON. Reading ends quietly at the first block that is short or damaged.
package record

import (
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Header describes a part.
type Header struct {
	// Writer names the part, and must be unique in the run.
	Writer string
	// Gateways are those that this writer observes. Nil means the whole fleet.
	Gateways []skipplus.ID
	// Since is when a writer that came up during the run began to observe. It is otherwise zero.
	Since time.Duration
	// ClockError bounds how far the writer's clock is from the agreed one.
	ClockError time.Duration
	// DeadlineSlack is how long after an attempt's timeout its answer may reach
	// the client, for scheduling and HTTP. A simulator needs none.
	DeadlineSlack time.Duration

	// Network is the default one if empty.
	Network string
}

// The limits that P5 promises.
const (
	MaxDatagramBytes = 1200
	MaxPointers      = 2048
)

// Event is one observation: Fault, Join, Neighbor, Table, TableSize, Traffic, Usage, Watched or Request.
type Event interface{ encode(*encoder) }

// Fault says that a fault took effect at some moment from Begin to End. For a
// clean stop, End is when the gateway was gone. For a start, Begin must precede
// all events of the new run. If several writers apply one fault, each records it.
type Fault struct {
	// Index is the fault's place in Scenario.Faults.
	Index      int
	Begin, End time.Duration
}

// Join says that a gateway's join was seen to be acknowledged, or withdrawn.
// In a scenario that is not cold, those up at t=0 count as joined without one.
type Join struct {
	At        time.Duration
	Gateway   skipplus.ID
	Withdrawn bool
}

// Change is a kind of Neighbor event.
type Change uint8

// The kinds of change.
const (
	// Added puts the peer in the stable set, in place of any pointer with its id.
	Added Change = iota
	// Removed takes the peer out, unless the set has its id at another address.
	Removed
	// Evicted notes a verdict of silence. The set changes only by Removed or a Table.
	Evicted
)

// Neighbor is a change to a gateway's stable set. A start empties the set by itself.
type Neighbor struct {
	At      time.Duration
	Gateway skipplus.ID
	Change  Change
	Peer    scenario.Pointer
}

// Table is a gateway's whole stable set. It may be mixed with Neighbor events.
// The sets at t=0 must be recorded, in either form, at or before t=0.
type Table struct {
	At        time.Duration
	Gateway   skipplus.ID
	Neighbors []scenario.Pointer
}

// TableSize holds until the gateway's next one. A Meter writes just enough of them.
type TableSize struct {
	At                time.Duration
	Gateway           skipplus.ID
	Stable, Temporary int
}

// Traffic is what a gateway sent from From to To, counted outside its core.
// Bytes leave out IP and UDP headers.
type Traffic struct {
	From, To         time.Duration
	Gateway          skipplus.ID
	Datagrams, Bytes int
	// The most in any one round, and the longest datagram. Zero means not measured.
	PeakDatagrams, PeakBytes, LargestBytes int
}

// Outcome is how an attempt ended.
type Outcome uint8

// The outcomes. NoAnswer means that the origin was down, or never replied.
const (
	NoAnswer Outcome = iota
	Retry
	Found
	NotFound
	Complete
)

// Reply is what came back from one attempt.
type Reply struct {
	Outcome Outcome
	// Gateways holds the one found, or those that a range listed, also with Retry.
	Gateways []scenario.Pointer
	// Silent holds those that it named as silent with an address.
	Silent []scenario.Pointer
	Hops   int
	// More says that a Complete page ends early. The following one starts at Next.
	More bool
	Next skipplus.ID
	// Partitioned is the mark of an origin that is cut off.
	Partitioned bool
	// Stalled is how long past the timeout the origin was waiting for the processor. Only the simulator knows that.
	Stalled time.Duration
}

// Attempt is one call to the origin's API.
type Attempt struct {
	Sent, Answered, Timeout time.Duration
	// From is where the range asked for began. It ended where the request's does.
	From skipplus.ID
	// Lines are those of a stream, in the order in which they came. Its Reply is the verdict, with those that it leaves up.
	Lines []Line
	Reply
}

// Request is a finished row of the trace. A Call builds it. Every row needs
// one, so a runner keeps going past the scenario's end until all calls are done.
type Request struct {
	scenario.Request
	// Streamed says that its attempts asked for streams.
	Streamed bool
	Attempts []Attempt
}
