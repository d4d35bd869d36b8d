package veto

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A bridge's veto names all its neighbors, since any may be behind the block. A block can last for days, and must not keep those who die beside it.
// So the veto says how long the block has stood, and does not cover a gateway that has answered directly since.

// noteBlock follows proof that this gateway is a bridge.
func (v *Vetoes) noteBlock() {
	now := v.Self.Now
	if now-v.blockedAt > safety.VetoLasts || v.blockedSince > now {
		v.blockedSince = now
	}
	v.blockedAt = now
}

// seenFor is how long that has gone on.
func (v *Vetoes) seenFor() wire.Span {
	if v.Self.Now-v.blockedAt > safety.VetoLasts {
		return 0
	}
	return wire.SpanOf(v.Self.Now - v.blockedSince)
}

// stood is the age of the block that a testimony crosses. This gateway's own proof outranks the bridge's word, since it may be of a second block.
func (v *Vetoes) stood(t *testimony) wire.Span {
	stood := base.Never
	for _, c := range v.crossings {
		if c.proves() && slices.ContainsFunc(t.Heard, func(named wire.Named) bool { return named.ID == c.id }) {
			stood = min(stood, v.Self.Now-c.since)
		}
	}
	if stood == base.Never {
		return t.Stood
	}
	return wire.SpanOf(stood)
}

// onThisSide reports whether a gateway has echoed directly since the block of a veto began. With few ways, a second block is too likely to have the same bridge.
func (v *Vetoes) onThisSide(id skipplus.ID, m *wire.Veto) bool {
	if m.Stood == 0 || v.Detector.Ways().Few() {
		return false
	}
	since := v.Self.Now - m.Stood.Duration() + safety.VetoEvery
	if n := v.Table.Neighbors.Find(id); n != nil {
		return n.DirectAt > since
	}
	return v.hasLost(id) && v.find(id).directAt > since
}
