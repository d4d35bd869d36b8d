package veto

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// HiddenUntil returns the last time at which a block may have hidden a running gateway from this one.
// Proof of a block is renewed only now and then, so it counts for as long as a veto does.
func (v *Vetoes) HiddenUntil() base.Time {
	if v.Tied() {
		return v.Self.Now
	}
	return min(max(v.bridgedAt, v.blockedAt, v.tiedAt)+safety.VetoLasts, v.Self.Now)
}
