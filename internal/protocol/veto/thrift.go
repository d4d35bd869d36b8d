package veto

import (
	"net/netip"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

const (
	// What has come through a way may be answered through it for answerWithin.
	answerWithin = time.Second
	maxCarried   = 32
	// Each gateway gives a way that stays full a datagram of repair every rationEvery. It can pass on fewer, and more would only flood its downlink.
	rationEvery = 500 * time.Millisecond
	// fullWeight is what one datagram counts for in the share of those that say that their relay is full.
	fullWeight = 0.25
	// A way is full above mostlyFull of those, and rationed above alwaysFull. A ration costs edges, so a burst must not bring it on.
	mostlyFull, alwaysFull = 0.5, 0.95
)

// Thrift keeps a full way across a tie for what only that can do. It cannot carry every edge that the block has cut,
// and the trials of those that it drops, and the handshakes that follow, would keep it full for as long as the block lasts.
type Thrift struct {
	*Detours
	// fullAt is when a relay last said that it is full, and joiningAt when one last served this gateway's join.
	fullAt, joiningAt base.Time
	// fullShare is the share of the last few datagrams that said so. A wide relay is full only for moments.
	fullShare float64
	// sentAt is when repair last took its turn on a full way.
	sentAt base.Time
	// carried are those whose datagrams have lately come through one, the oldest first.
	carried []telling
}

// OnCarried notes a datagram that a relay has brought, and whether that was short of budget.
func (v *Thrift) OnCarried(origin netip.AddrPort, full bool) {
	if !(v.fullShare >= 0 && v.fullShare <= 1) {
		v.fullShare = 0
	}
	if v.fullShare -= v.fullShare * fullWeight; full {
		v.fullAt, v.fullShare = v.Self.Now, v.fullShare+fullWeight
	}
	if !v.Self.Joined {
		v.joiningAt = v.Self.Now
	}
	v.carried = slices.DeleteFunc(v.carried, func(t telling) bool { return t.to == origin || (v.Self.Now-t.at).Abs() > answerWithin })
	v.carried = append(v.carried[max(len(v.carried)+1-maxCarried, 0):], telling{origin, v.Self.Now})
}

// Burdens reports whether a datagram for an address would go through such a way.
func (v *Thrift) Burdens(to netip.AddrPort) bool {
	return v.Port.Relays(to) && v.isFullWay(v.Port.NextHop(to))
}

func (v *Thrift) isFullWay(address netip.AddrPort) bool { return v.wayIsFull() && v.wayIsAt(address) }

// wayIsFull reports whether most of what has come across a tie says so, be that through a way or through a relay that uses one.
func (v *Thrift) wayIsFull() bool {
	return v.fullShare > mostlyFull && (v.Self.Now-v.fullAt).Abs() < safety.TieRemembered && v.Self.Joined && v.Tied()
}

func (v *Thrift) wayIsAt(address netip.AddrPort) bool {
	return slices.ContainsFunc(v.across, func(w way) bool { return w.Address == address })
}

// Spares reports whether to keep a datagram of repair from such a way, and counts it if not.
// The way still carries those that prove the tie, and a ration of answers and of the edges that work.
func (v *Thrift) Spares(to netip.AddrPort) bool {
	now := v.Self.Now
	arriving := (now - v.joiningAt).Abs() < safety.TieRemembered // the far side has not lost it, and must hear of it
	if arriving || !v.wayIsFull() || v.wayIsAt(to) || slices.Contains(v.Ends(), to) {
		return false
	}
	if slices.ContainsFunc(v.detours, func(d detour) bool { return d.Address == to }) {
		return false
	}
	answers := slices.ContainsFunc(v.carried, func(t telling) bool { return t.to == to && (now-t.at).Abs() <= answerWithin })
	works := slices.ContainsFunc(v.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Address == to && !n.Doubted() })
	if !answers && !works || v.fullShare > alwaysFull && (now-v.sentAt).Abs() < rationEvery {
		return true
	}
	v.sentAt = now
	return false
}
