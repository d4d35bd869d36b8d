// Package base holds what all layers of the core share: time, sides, challenges,
// and the gateway's own identity, counters and warnings.
package base

import (
	"maps"
	"math/rand/v2"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Self is what every layer knows of the gateway that it is part of.
type Self struct {
	ID      skipplus.ID
	Bits    skipplus.Bits
	Network string
	// Budget is the most datagrams sent in any stretch of time one Round long.
	Round  Time
	Budget int
	// LongChain: its certificate takes several datagrams.
	LongChain bool
	// Joined: the join has been acknowledged.
	Joined bool
	// Listed is how many ids its roster had at the last repair.
	Listed int

	// Now is the time of the call under way, and BeganAt that of this run's start.
	Now, BeganAt Time
	// Lag is the longest that work has lately waited for the processor. It is zero on a machine that keeps up.
	// lateAt is when some last did. lateAgain: that was soon after the time before. behind: it was for a second.
	Lag, lateAt       Time
	lateAgain, behind bool
	// lagCheck is derived from Lag. One that told of junk, and then died, would be given the longest of trials.
	lagCheck  Time
	Processor Processor
	// RepairAt is when repair next has work, and AuditAt when derived state is next derived again.
	RepairAt, AuditAt Time

	// Random is the only source of chance, so that a run can be replayed.
	Random   rand.Rand
	Counters Counters
	// Notice reports an event to the driver.
	Notice func(Event)
	// Claimed, unless nil, is told of a datagram from outside the fleet that claims to be some gateway's.
	Claimed func(claimant wire.Pointer, kind wire.SignKind)
	// Trace is nil, except in the lab.
	Trace    func(Trace)
	warnings map[WarningCode]raised
}

// NewSelf returns a gateway's common state, with repair due at once.
func NewSelf(now Time, id skipplus.ID, network string, round Time, budget int, chance rand.Source, notice func(Event)) Self {
	return Self{
		ID: id, Bits: skipplus.BitsOf(network, id), Network: network, Round: round, Budget: budget,
		Now: now, BeganAt: now, lateAt: LongAgo, RepairAt: now, Random: *rand.New(chance), Notice: notice, warnings: map[WarningCode]raised{},
	}
}

// NoteClaim calls Claimed, if that is set.
func (s *Self) NoteClaim(claimant wire.Pointer, kind wire.SignKind) {
	if s.Claimed != nil {
		s.Claimed(claimant, kind)
	}
}

// RepairBy sees to it that repair runs again by this time.
func (s *Self) RepairBy(at Time) { s.RepairAt = min(s.RepairAt, at) }

// RepairSoon has repair run at the next Advance.
func (s *Self) RepairSoon() { s.RepairBy(s.Now) }

// Jitter spreads a period over a quarter either way, so that gateways do not act in step.
func (s *Self) Jitter(period Time) Time {
	period = max(period, 0) // it may be derived from junk
	return period*3/4 + Time(s.Random.Int64N(int64(period/2)+1))
}

// Nonce returns a random number that is not zero, with its lowest bits free to number tries.
func (s *Self) Nonce() uint32 { return max(s.Random.Uint32()&^TryMask, TryMask+1) }

// BitsOf returns the bits of an id in this network.
func (s *Self) BitsOf(id skipplus.ID) skipplus.Bits { return skipplus.BitsOf(s.Network, id) }

// Audit derives the bits again, and drops the warnings whose cause lies in the future.
func (s *Self) Audit() {
	s.Bits, s.lateAt = s.BitsOf(s.ID), min(s.lateAt, s.Now)
	maps.DeleteFunc(s.warnings, func(_ WarningCode, cause raised) bool { return cause.at > s.Now })
}
