package base

import "fernmoor.example/fernmoor/internal/protocol/wire"

// EventKind says what an Event is about.
type EventKind uint8

// The kinds of event.
const (
	// EventJoined: the join was acknowledged.
	EventJoined EventKind = iota + 1
	// EventUnjoined: the gateway withdrew, because a twin has its id.
	EventUnjoined
	// EventNeighborAdded: Peer entered the stable set.
	EventNeighborAdded
	// EventNeighborRemoved: Peer left the stable set, for whatever reason.
	EventNeighborRemoved
	// EventPeerLost: Peer was a neighbor and stopped answering.
	EventPeerLost
	// EventRosterChanged: the roster is worth saving again.
	EventRosterChanged
	// EventRateChanged: so is the link's measured rate.
	EventRateChanged
	// EventRegisterChanged: so is a register.
	EventRegisterChanged
	// EventHostsChanged: so are a leaf's hosts.
	EventHostsChanged
	// EventManySuspects: several neighbors have stopped answering at once, and others have not. That is how a cut begins.
	EventManySuspects
)

// Event is a change in a gateway's state.
type Event struct {
	Kind EventKind
	Peer wire.Pointer
}

// Counters only grow while a gateway runs.
type Counters struct {
	SentDatagrams, SentBytes         uint64
	ReceivedDatagrams, ReceivedBytes uint64
	// Datagrams dropped on arrival, by cause.
	Truncated, Oversized, Damaged, Stale, Malformed uint64
	Foreign, OtherVersion, WrongKey, RetiredKey     uint64
	// Unknown counts the messages skipped because only a later build knows their kind.
	Unknown uint64
	// Unproved counts those dropped because no signature came for the gateway that they spoke for.
	Unproved uint64
	// Requests of this gateway's own clients, by outcome.
	Found, NotFound, Complete, Retry uint64
	// GivenUp counts the searches that ended in retry, those of watches too.
	GivenUp uint64
	// Forwarded counts requests passed on, Hedged the repeats of requests along
	// other paths, and Shed the messages dropped for want of budget.
	Forwarded, Hedged, Shed uint64
	// Unheard counts the searches that were left to a neighbor because no report came.
	Unheard uint64
	// NeighborChanges counts entries to and exits from the stable set.
	NeighborChanges uint64
	// Evictions counts neighbors given up for silence, and Goodbyes those that left.
	Evictions, Goodbyes uint64
	// Holds counts those that this gateway has begun or lengthened, by their reason.
	Holds [HoldReasons]uint32
}
