package gateway

import (
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/census"
	"fernmoor.example/fernmoor/internal/protocol/host"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Status is a snapshot of a gateway.
type Status struct {
	ID      skipplus.ID
	Network string
	Bits    skipplus.Bits
	Address netip.AddrPort
	// Run is what watches give for this run.
	Run    uint32
	Joined bool
	// Stable says that the gateway is locally stable: its neighbors' views are
	// current, its edges mutual, and nothing in them would change its set.
	Stable bool
	// Neighbors is the stable set in id order.
	Neighbors []Neighbor
	// Temporary counts pointers outside the stable set, leaving out Lost, Hints and seeds.
	Temporary int
	Lost      int
	Hints     int
	Reach     census.Reach
	// RosterIDs is the size of the roster.
	RosterIDs     int
	RosterTrusted bool
	Round         time.Duration
	Budget        int
	// LinkBytes is what the link is believed to carry in a round, with headers. It is at most what the budget is sized for.
	LinkBytes int
	Link      pacer.Link
	// Lag is the longest that work has lately waited for the processor.
	Lag time.Duration
	// Peak is the most datagrams sent in any one round since the start.
	Peak     int
	Counters base.Counters
	Warnings []base.Warning
	Hosting  Hosting
	// Leaf and Host are nil unless the gateway is one.
	Leaf *leaf.Status
	Host *host.Status
}

// Neighbor is a member of the stable set.
type Neighbor struct {
	wire.Pointer
	// Level is the highest level shared with it.
	Level int
	// RoundTrip is zero until it has been measured.
	RoundTrip time.Duration
}
