package leaf

import (
	"cmp"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Status is a snapshot of a leaf.
type Status struct {
	Joined bool
	// Run is what watches give for this run.
	Run uint32
	// Holders are the hosts that have its leases.
	Holders []wire.Pointer
	// Keepalive is the time between keep-alives.
	Keepalive base.Time
	Plan      Plan
	// NameAge is how long a seed's name holds while the leaf is isolated.
	NameAge base.Time
	// UsedBytes counts both ways, as a plan does.
	UsedBytes uint64
	// Peak is the most datagrams sent in a round.
	Peak     int
	Counters base.Counters
	Warnings []base.Warning
}

// Status returns a snapshot, and changes nothing.
func (l *Leaf) Status(now base.Time) Status {
	status := Status{
		Joined: l.self.Joined, Run: uint32(l.port.header.Boot) | 1, Keepalive: l.config.Keepalive,
		Plan: l.config.Plan, UsedBytes: l.port.used, Peak: l.port.peak, NameAge: l.nameAge(now),
		Counters: l.self.Counters, Warnings: l.self.RaisedWarnings(now),
	}
	moving := false
	for _, s := range l.sites {
		holder := l.hosts.find(s.holder)
		switch {
		case holder == nil:
		case s.state == lost:
			status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnHostMissing, Peer: holder.Address})
		case s.tested:
			status.Holders, moving = append(status.Holders, holder.Pointer), moving || s.moves == hostid.ShortBinding || s.uncallable
		}
	}
	if member := cmp.Or(l.sites[0].member, l.sites[1].member); member.IsValid() {
		status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnDuplicateID, Peer: member})
	}
	if l.sites[0].full || l.sites[1].full {
		status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnFleetTooLarge})
	}
	if !l.self.Joined && (l.sites[0].cutOff || l.sites[1].cutOff) {
		status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnPartitioned})
	}
	if moving {
		status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnShortBinding})
	}
	if l.revoked {
		status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnRevoked})
	} else if l.Isolated() {
		status.Warnings = append(status.Warnings, base.Warning{Code: base.WarnIsolated})
	}
	return status
}

// Isolated reports whether no host has a lease, as far as the leaf knows, or none answers its requests.
// A client with another agent then need not wait for this one.
func (l *Leaf) Isolated() bool {
	return l.errands.inVain() || !slices.ContainsFunc(l.sites[:], func(s site) bool { return s.tested && s.state != lost })
}

// Address returns the leaf's own as a holder has confirmed it, or none.
func (l *Leaf) Address() netip.AddrPort {
	for _, s := range l.sites {
		if s.told.Address.IsValid() {
			return s.told.Address
		}
	}
	return netip.AddrPort{}
}
