package gateway

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Status is a snapshot of a gateway.
type Status struct {
	ID      skipplus.ID
	Bits    skipplus.Bits
	Address netip.AddrPort
	Joined  bool
	// Stable says that the gateway is locally stable: its neighbors' views are
	// current, its edges mutual, and nothing in them would change its set.
	Stable bool
	// Neighbors is the stable set in id order.
	Neighbors []Neighbor
	// Temporary counts pointers outside the stable set, leaving out Lost, Hints and seeds.
	Temporary int
	Lost      int
	Hints     int
	Round     time.Duration
	Budget    int
	// Peak is the most datagrams sent in any one round since the start.
	Peak     int
 LinkRate float64
	Counters Counters
	Warnings []Warning
}

// Neighbor is a member of the stable set.
type Neighbor struct {
	wire.Pointer
	// Level is the highest level shared with it.
	Level int
	// RoundTrip is zero until it has been measured.
	RoundTrip time.Duration
}

// Counters only grow while a gateway runs.
type Counters struct {
	SentDatagrams, SentBytes         uint64
	ReceivedDatagrams, ReceivedBytes uint64
	// Datagrams dropped on arrival, by cause.
	Truncated, Oversized, Damaged, Malformed    uint64
	Foreign, OtherVersion, WrongKey, RetiredKey uint64
	// Requests of this gateway's own clients, by outcome.
	Found, NotFound, Complete, Retry uint64
	// Forwarded counts requests passed on, Hedged the repeats of requests along
	// other paths, and Shed the messages dropped for want of budget.
	Forwarded, Hedged, Shed uint64
	// NeighborChanges counts entries to and exits from the stable set.
	NeighborChanges uint64
	// Evictions counts neighbors given up for silence.
	Evictions uint64
}

// WarningCode is a stable name for a kind of trouble.
type WarningCode string

// The kinds of trouble.
const (
	// WarnIsolated: no neighbor answers. A gateway that sends but cannot receive shows this.
	WarnIsolated WarningCode = "isolated"
	// WarnWrongKey: datagrams of this network arrive from Peer under a key not held here.
	WarnWrongKey WarningCode = "wrong_key"
	// WarnRetiredKey: they arrive under a key that has been taken out of the key file since the start.
	WarnRetiredKey WarningCode = "retired_key"
	// WarnOtherVersion: they arrive in a wire version that this build does not speak.
	WarnOtherVersion WarningCode = "other_version"
	// WarnDuplicateID: a gateway with this id runs at Peer too.
	WarnDuplicateID WarningCode = "duplicate_id"
	// WarnUnreachableAddress: peers hear this gateway but cannot reach its advertised address.
	WarnUnreachableAddress WarningCode = "unreachable_address"
	// WarnOverBudget: requests were shed lately.
	WarnOverBudget WarningCode = "over_budget"
	// WarnHighDegree: SKIP+ gives this gateway more than 6·log2 n neighbors, by its estimate of n.
	WarnHighDegree WarningCode = "high_degree"
)

// Warning is trouble that holds now. Peer is the other party, if there is one.
type Warning struct {
	Code WarningCode
	Peer netip.AddrPort
}
