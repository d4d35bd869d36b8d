// Package veto keeps a gateway from being denied while another still reaches it.
//
// A verdict rests on helpers that would have reached the suspect. Where only a bridge can, and has more asked of it than it can carry,
// the verdict shows no death. So whoever hears a gateway that others have given up lodges a veto on its id. That spreads among those who
// could deny the id, and lapses unless it is renewed. It names only gateways that were just heard, so a needless one holds up no answer.
package veto

import (
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// maxLeases caps the vetoes that are kept, and maxNamed the ids of one message.
	maxLeases, maxNamed = 512, 96
	// closerKin is how many ways a veto takes toward those who could deny its id.
	closerKin = 2
	// maxHops is enough to climb to an id's kin in the largest fleet, and to go round its neighbors.
	maxHops = 12
)

// Parts are the layers that vetoes work with.
type Parts struct {
	Self     *base.Self
	Port     *session.Port
	Pacer    *pacer.Pacer
	Table    *overlay.Table
	Detector *detector.Detector
}

// Vetoes are those that have been lodged with this gateway, and those that it has cause to lodge.
type Vetoes struct {
	Parts
	leases   []lease
	holes    []hole
	disputes []dispute
	load
	bridge
	// words are the vetoes that this gateway last lodged, on the heard and on the untried. untold are still to be handed them.
	words  [2]wire.Veto
	untold []netip.AddrPort
	// callers are the last strangers that wanted this gateway while it was a bridge.
	callers [2]netip.AddrPort
	// reviewedAt, lodgedAt and maydayAt are when each was last done.
	reviewedAt, lodgedAt, maydayAt base.Time
}

// New returns no vetoes.
func New(parts Parts) Vetoes {
	return Vetoes{
		Parts:      parts,
		load:       load{swampedUntil: base.LongAgo, drownedUntil: base.LongAgo, drowningSince: base.Never},
		bridge:     bridge{inTouchUntil: base.LongAgo, bridgingUntil: base.LongAgo},
		reviewedAt: base.LongAgo, lodgedAt: base.LongAgo, maydayAt: base.LongAgo,
	}
}

// Audit drops the vetoes that have lapsed, and junk.
func (v *Vetoes) Audit() {
	now := v.Self.Now
	v.leases = append([]lease(nil), slices.DeleteFunc(v.leases, func(l lease) bool {
		end := max(l.until, l.passedUntil, l.missedAt+safety.LongestVeto)
		return end <= now || end > now+safety.LongestVeto
	})...)
	for _, n := range v.Table.Neighbors {
		n.HeldSince, n.DirectAt = min(n.HeldSince, now), min(n.DirectAt, now)
	}
	v.auditHoles()
	v.disputes = append([]dispute(nil), slices.DeleteFunc(v.disputes, func(d dispute) bool {
		return max(d.since, d.at, d.heardAt) > now || d.accused() && d.accusedAt > now
	})...)
	for _, until := range []*base.Time{&v.swampedUntil, &v.drownedUntil, &v.inTouchUntil, &v.bridgingUntil} {
		if *until > now+safety.VetoLasts {
			*until = base.LongAgo
		}
	}
}
