package node

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/clock"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// Kind says what an Observation is about.
type Kind string

// The kinds of observation. The first five are the core's events.
const (
	Joined          Kind = "joined"
	Unjoined        Kind = "unjoined"
	NeighborAdded   Kind = "neighbor_added"
	NeighborRemoved Kind = "neighbor_removed"
	PeerLost        Kind = "peer_lost"
	// Table: the number of stable or temporary pointers changed.
	Table Kind = "table"
	// Peak: one of the meter's peaks rose.
	Peak Kind = "peak"
)

var eventKinds = map[base.EventKind]Kind{
	base.EventJoined:          Joined,
	base.EventUnjoined:        Unjoined,
	base.EventNeighborAdded:   NeighborAdded,
	base.EventNeighborRemoved: NeighborRemoved,
	base.EventPeerLost:        PeerLost,
}

// Observation is one change in a node. Only the fields of its kind are set.
type Observation struct {
	// UnixNs is for the observer alone: the protocol never sees the time of day.
	UnixNs int64 `json:"unix_ns"`
	Kind   Kind  `json:"kind"`

	ID      skipplus.ID    `json:"id,omitzero"`
	Address netip.AddrPort `json:"address,omitzero"`

	Stable    int `json:"stable,omitzero"`
	Temporary int `json:"temporary,omitzero"`

	Peaks transport.Peaks `json:"peaks,omitzero"`
}

type observer struct{ observe func(Observation) }

// seen is the state that observers have been told of.
type seen struct {
	joined            bool
	joinedAt          time.Time
	stable, temporary int
	peaks             transport.Peaks
	// address is the last that the core knew as its own.
	address netip.AddrPort
	// translated: that was a router's, so the machine cannot tell whether it still holds.
	translated bool
}

// Observe calls observe with each change until stop is called. It first
// replays the present state: the join at its own time, each neighbor, the
// table's size and the peaks. Observe runs under the node's mutex.
func (n *Node) Observe(observe func(Observation)) (stop func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.seen.joined {
		observe(Observation{UnixNs: n.seen.joinedAt.UnixNano(), Kind: Joined})
	}
	now := time.Now().UnixNano()
	for _, neighbor := range n.role.Status(clock.Now()).Neighbors {
		observe(Observation{UnixNs: now, Kind: NeighborAdded, ID: neighbor.ID, Address: neighbor.Address})
	}
	observe(Observation{UnixNs: now, Kind: Table, Stable: n.seen.stable, Temporary: n.seen.temporary})
	observe(Observation{UnixNs: now, Kind: Peak, Peaks: n.seen.peaks})

	added := &observer{observe}
	n.observers = append(n.observers, added)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.observers = slices.DeleteFunc(n.observers, func(o *observer) bool { return o == added })
	}
}

func (n *Node) publish(observation Observation) {
	if len(n.observers) == 0 {
		return
	}
	observation.UnixNs = time.Now().UnixNano()
	for _, o := range n.observers {
		o.observe(observation)
	}
}

func (n *Node) noticeSizes() {
	n.keeper.NoticeFleet()
	if stable, temporary := n.core.TableSize(); stable != n.seen.stable || temporary != n.seen.temporary {
		n.seen.stable, n.seen.temporary = stable, temporary
		n.publish(Observation{Kind: Table, Stable: stable, Temporary: temporary})
	}
	if n.meter.Peaks != n.seen.peaks {
		n.seen.peaks = n.meter.Peaks
		n.publish(Observation{Kind: Peak, Peaks: n.seen.peaks})
	}
}

func (n *Node) notice(event base.Event) {
	switch event.Kind {
	case base.EventJoined:
		if n.seen.joinedAt.IsZero() {
			close(n.ready)
		}
		n.seen.joined, n.seen.joinedAt = true, time.Now()
		n.log.Info("joined")
	case base.EventUnjoined:
		n.seen.joined = false
		n.log.Error("withdrew from the directory, because another gateway has this id")
	case base.EventNeighborAdded:
		n.logPeer(slog.LevelDebug, "neighbor added", event.Peer)
	case base.EventNeighborRemoved:
		n.logPeer(slog.LevelDebug, "neighbor removed", event.Peer)
	case base.EventPeerLost:
		n.logPeer(slog.LevelInfo, "neighbor stopped answering", event.Peer)
	default:
	}
	n.keeper.Notice(event)
	if kind, observed := eventKinds[event.Kind]; observed {
		n.publish(Observation{Kind: kind, ID: event.Peer.ID, Address: event.Peer.Address})
	}
}

func (n *Node) logPeer(level slog.Level, message string, peer wire.Pointer) {
	if ctx := context.Background(); n.log.Enabled(ctx, level) {
		n.log.Log(ctx, level, message, "peer", peer.ID, "address", peer.Address)
	}
}
