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
)

// Thrift keeps a full way across a tie for what only that can do. It cannot carry every edge that the block has cut,
// and the trials of those that it drops, and the handshakes that follow, would keep it full for as long as the block lasts.
type Thrift struct {
	*Detours
	// fullAt is when a relay last said that it is full, and joiningAt when one last served this gateway's join.
	fullAt, joiningAt base.Time
	// carried are those whose datagrams have lately come through one, the oldest first.
	carried []telling
}

// OnCarried notes a datagram that a relay has brought, and whether that was short of budget.
func (v *Thrift) OnCarried(origin netip.AddrPort, full bool) {
	if full {
		v.fullAt = v.Self.Now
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

func (v *Thrift) isFullWay(address netip.AddrPort) bool {
	return (v.Self.Now-v.fullAt).Abs() < safety.TieRemembered && v.Self.Joined && v.Tied() && v.wayIsAt(address)
}

func (v *Thrift) wayIsAt(address netip.AddrPort) bool {
	return slices.ContainsFunc(v.across, func(w way) bool { return w.Address == address })
}

// Spares reports whether to keep repair from such a way. That still carries answers, the edges that work, and those that prove the tie.
func (v *Thrift) Spares(to, via netip.AddrPort) bool {
	arriving := (v.Self.Now - v.joiningAt).Abs() < safety.TieRemembered // the far side has not lost it, and must hear of it
	if arriving || !v.isFullWay(via) || v.wayIsAt(to) || slices.Contains(v.Ends(), to) {
		return false
	}
	answers := slices.ContainsFunc(v.carried, func(t telling) bool { return t.to == to && (v.Self.Now-t.at).Abs() <= answerWithin })
	proves := slices.ContainsFunc(v.detours, func(d detour) bool { return d.Address == to })
	return !answers && !proves && !slices.ContainsFunc(v.Table.Neighbors, func(n *overlay.Neighbor) bool { return n.Address == to && !n.Doubted() })
}
