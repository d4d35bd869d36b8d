// Package contact holds the candidates: every pointer outside the stable set. It sees each to
// its end, which is to be proved and made a neighbor, handed off toward its place, or knocked on for ever.
//
// What is to be done follows from overlay.Rule. This package decides only when.
package contact

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/detector"
	"fernmoor.example/fernmoor/internal/protocol/overlay"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
	"fernmoor.example/fernmoor/internal/protocol/session"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Hooks is what this package needs of the layers above.
type Hooks interface {
	// Yielded is called when this gateway has given its id up to a twin.
	Yielded()
	// Greet may put further messages into the datagram of a call that could be the first between two fleets.
	Greet(id skipplus.ID, seed bool)
}

// parts are what the types of this package work with.
type parts struct {
	self       *base.Self
	port       *session.Port
	pacer      *pacer.Pacer
	table      *overlay.Table
	detector   *detector.Detector
	candidates *table
	cookies    cookies
	hooks      Hooks
}

// Contacts takes pointers in, and proves those that the stable set wants.
type Contacts struct {
	parts
	// own is what parts.candidates points at.
	own table

	// rescanAt is when the rule is next applied to the hints.
	rescanAt base.Time
	// blocked: the hints hold a wanted gateway that does not answer.
	// gapBlocked: it lies nearer than the adjacent neighbor, so the gap may not be empty.
	blocked, gapBlocked bool
	// patient: remembered peers that have missed a try are still counted on.
	patient bool
	// retried is the last candidate to get a second try, or a later one.
	retried wire.Pointer
	heard   heardSet
	// tried: see [Contacts.Tried].
	tried bool

	Knocks  Knocks
	Courier Courier
	Twin    Twin
}

// Init readies an empty set of contacts in place, since its parts point at it.
func (c *Contacts) Init(self *base.Self, port *session.Port, link *pacer.Pacer, stable *overlay.Table, watch *detector.Detector, hooks Hooks) {
	shared := parts{self, port, link, stable, watch, &c.own, cookies{self, port}, hooks}
	*c = Contacts{
		parts: shared, own: table{self: self, port: port, stable: stable},
		Knocks: Knocks{shared}, Courier: Courier{parts: shared}, Twin: Twin{parts: shared, contacts: c},
	}
}

// NewSync returns a Sync with what every receiver is told about this gateway.
func (p *parts) NewSync(echo uint32) wire.Sync {
	m := wire.Sync{Echo: echo, Joined: p.self.Joined}
	p.detector.Own.Describe(&m)
	return m
}

// Len returns the number of candidates, leaving out seeds and lost peers.
func (c *Contacts) Len() int { return len(c.candidates.active) }

// IsHub reports whether this gateway has far more candidates than it can challenge.
func (c *Contacts) IsHub() bool { return c.Len() > hubCandidates }

// Blocked reports whether the hints hold a wanted gateway that does not answer.
func (c *Contacts) Blocked() bool { return c.blocked }

// Unsettled reports whether a candidate, or a silent hint inside a gap, may yet change the stable set.
func (c *Contacts) Unsettled() bool {
	return c.gapBlocked || slices.ContainsFunc(c.candidates.active, c.promising)
}

// Remembered returns the peers worth keeping on disk, in a stable order. The reserve comes last.
func (c *Contacts) Remembered() []wire.Pointer {
	peers := slices.Grow([]wire.Pointer(nil), len(c.table.Neighbors)+len(c.candidates.lost))
	for _, n := range c.table.Neighbors[:min(len(c.table.Neighbors), MaxRecalled-maxLost)] {
		peers = append(peers, n.Pointer)
	}
	for _, shelf := range [...][]*candidate{c.candidates.lost, c.candidates.active} {
		for _, k := range shelf {
			if k.duty == held && len(peers) < MaxRecalled {
				peers = append(peers, k.Pointer)
			}
		}
	}
	reserve := slices.DeleteFunc(c.candidates.spare(), func(peer wire.Pointer) bool { return !base.Usable(peer.Address) })
	slices.SortFunc(reserve, base.ComparePointers)
	return append(peers, reserve...)
}
