package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// stranding is a spell in which this gateway is cut off, and yet has word from across.
type stranding struct {
	strandedSince, strandedUntil base.Time
	// crossedAt is when the oldest crossing began.
	crossedAt base.Time
}

// Stranded reports whether all that this gateway has lost, and all that repair cannot find for it, may be behind one block that a bridge crosses.
func (v *Vetoes) Stranded() bool { return v.Self.Now < v.strandedUntil }

// reviewStranding renews the spell. A full bridge may pass no word for seconds, so it outlasts the last by its own age, and a false one costs little.
func (v *Vetoes) reviewStranding() {
	now, crossed := v.Self.Now, slices.ContainsFunc(v.crossings, func(c crossing) bool { return c.persists() })
	switch {
	case !crossed && !v.Stranded():
	case v.mending() || !v.CutOff():
		v.strandedUntil = base.LongAgo
	case crossed:
		if !v.Stranded() || v.strandedSince > now {
			v.strandedSince = now
		}
		v.crossedAt, v.strandedUntil = v.crossings[0].since, now+min(safety.VetoEvery+now-v.strandedSince, safety.LongestVeto-safety.VetoLasts)
	}
}
