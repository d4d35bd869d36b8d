// Package scenario reads and writes scenario folders: a fleet, its links, the
// faults it suffers and the requests it must answer. All times count from t=0.
package scenario

import (
	"iter"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// Slot stands for an address. A runner maps each slot to an endpoint that it owns.
type Slot int32

// NoSlot stands for an address that no slot maps to.
const NoSlot Slot = -1

// GroupAll is the built-in group that holds the whole fleet.
const GroupAll = "all"

// Scenario is a whole folder. One built in memory works like a loaded one.
type Scenario struct {
	// Name and Seed say how it was generated, if it was.
	Name string
	Seed uint64
	// Folder is the name of the one that a command read it from, for reports.
	Folder string
	// JoinAllowance, unless zero, replaces the 5 s after which a gateway with a way in counts as acknowledged.
	JoinAllowance time.Duration

	Length time.Duration
	// Slots is the number of addresses, which run from 0.
	Slots    int
	Links    map[string]Link
	Machines Machines
	Phases   []Phase
	Leaves   Leaves `json:",omitzero"`
	// Round and RoundDatagrams are the fleet's settings, or zero for the default. BudgetOf is the way to read them.
	Round          time.Duration
	RoundDatagrams int
	Fleet          []Gateway
	// Groups leaves out GroupAll. Members knows both kinds.
	Groups map[string][]skipplus.ID
	// Cold says that nobody has joined at t=0, and that Pointers is all that
	// anyone knows. Otherwise the gateways that are up converged before t=0.
	Cold     bool
	Pointers []Holding
	// Watches holds the ranges that a client follows at each gateway, from just before t=0 and after each start.
	Watches map[skipplus.ID][]skipplus.Range
	// Faults are in time order.
	Faults []Fault
	// Trace streams the requests in time order, afresh on each use, and stops
	// at the first error. Nil means none. Requests is the way to read it.
	Trace iter.Seq2[Request, error]
}

// Link is one gateway's connection. A datagram pays the links of both ends.
type Link struct {
	// Delay is one way, and up to Jitter is added at random.
	Delay, Jitter time.Duration
	Loss          float64
	// KbitPerSecond caps each direction, behind a drop-tail queue. Zero is no cap.
	KbitPerSecond float64
	// Queue is how long a datagram may wait in that. Zero is link.MaxQueueDelay.
	Queue time.Duration `json:",omitzero"`
	// Shared says that a feeder's gateways on this link divide that rate, and wait in one queue.
	Shared bool
	// MTU is the largest packet that passes, in bytes with headers. Zero is any.
	MTU int
}

// Profile returns the link as the link model takes it.
func (l Link) Profile() link.Profile {
	return link.Profile{DelayMs: Millis(l.Delay), JitterMs: Millis(l.Jitter), Loss: l.Loss, KbitS: l.KbitPerSecond, QueueMs: Millis(l.Queue), MTU: l.MTU}
}

// Phase is a named stretch of a run, whose repair is timed from LastFault.
type Phase struct {
	Name                string
	From, To, LastFault time.Duration
	// ConvergedBy, unless nil, is when the fleet must be exact SKIP+.
	ConvergedBy *time.Duration
}

// Gateway is a row of fleet.csv.
type Gateway struct {
	ID       skipplus.ID
	District string
	// Feeder and PrefixBits give the id prefix of the gateway's feeder.
	Feeder     skipplus.ID
	PrefixBits int
	Link       string
	Slot       Slot
	// Up says that it runs at t=0.
	Up   bool
	Role Role `json:",omitzero"`
	// Round and RoundDatagrams are its own settings, or zero for the fleet's.
	Round          time.Duration
	RoundDatagrams int
}

// Pointer names a gateway and an address, truly or not.
type Pointer struct {
	ID   skipplus.ID
	Slot Slot
}

// Holding is a row of pointers.csv.
type Holding struct {
	Holder skipplus.ID
	Pointer
}

// Request is a row of trace.csv.
type Request struct {
	// Row counts the trace's requests from 0.
	Row    int
	At     time.Duration
	Origin skipplus.ID
	// IsRange tells a range from a lookup, whose target is both ends of Range.
	IsRange bool
	Range   skipplus.Range
	Tag     string
}

// Requests streams the trace.
func (s *Scenario) Requests() iter.Seq2[Request, error] {
	if s.Trace == nil {
		return TraceOf(nil)
	}
	return s.Trace
}

// TraceOf makes a trace of requests held in memory, and numbers their rows.
func TraceOf(requests []Request) iter.Seq2[Request, error] {
	return func(yield func(Request, error) bool) {
		for row, request := range requests {
			request.Row = row
			if !yield(request, nil) {
				return
			}
		}
	}
}

// Members returns the ids in a group. The caller must not change them.
func (s *Scenario) Members(group string) []skipplus.ID {
	if group != GroupAll {
		return s.Groups[group]
	}
	ids := make([]skipplus.ID, len(s.Fleet))
	for i, gateway := range s.Fleet {
		ids[i] = gateway.ID
	}
	return ids
}

// FieldLink returns one end's half of a field link: two of them make 40 ms one
// way, up to 10 ms of jitter and 1% loss.
func FieldLink() Link {
	return Link{Delay: 20 * time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.005, KbitPerSecond: 1000}
}

// GatewaysPerFieldRequest gives field load: one request a second for this many gateways.
const GatewaysPerFieldRequest = 3
