package model

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/claims"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const maxGateways = 6

// gateway is a place on the line. As a bound it may also be just off either end, or none.
type gateway int8

const none gateway = -2

type bounds [2]gateway

var noBounds = bounds{none, none}

type phase uint8

const (
	unborn phase = iota
	joining
	acknowledged
	crashed
	// buried: its witnesses have given their verdicts.
	buried
)

func (p phase) running() bool { return p == joining || p == acknowledged }

// stage is how far a joiner has come on one side.
type stage uint8

const (
	covered stage = iota
	cleared
	safe
)

// member is one gateway, with what is on its way to it and what its witnesses hold.
type member struct {
	phase phase
	// claim is what it reports, or did when it crashed. On a side where it is not owned, it is a legacy.
	claim bounds
	owned [2]bool
	// grant is the far end of a piece that is on its way.
	grant bounds
	stage [2]stage
	// adjacent is the neighbor with which it cleared a side, and which so knows of it.
	adjacent bounds

	// will is what its worst informed witness holds: an origin may always come upon that one.
	will bounds
	// untold: a Sync with its present claims is due or on its way. denied: the witness holds a verdict on it.
	untold, denied bool
	// heard is, for each side, a word that an origin may have had since this gateway's acknowledgement, and that passes over it.
	heard [2]word
}

type state struct {
	members                   [maxGateways]member
	crashes, restarts, losses uint8
}

type machine struct {
	Fleet
	Rules
	size gateway
	// verdicts remembers what package proof made of two words.
	verdicts map[[2]word]bool
}

func (g gateway) id() skipplus.ID { return skipplus.ID(g+1) * 10 }

func (g gateway) next(side base.Side) gateway { return g + gateway(side.Step()) }

func (g gateway) sideOf(other gateway) base.Side { return base.SideOf(g.id(), other.id()) }

func (m *machine) holds(g gateway) bool { return g >= 0 && g < m.size }

func (m *machine) bound(b gateway) wire.Bound {
	switch {
	case b == none:
		return wire.Bound{}
	case m.holds(b):
		return wire.BoundAt(b.id())
	}
	return wire.Bound{Kind: wire.BoundEnd}
}

func (m *machine) passes(owner gateway, held bounds, over gateway) bool {
	return claims.Passes(owner.id(), m.bound(held[owner.sideOf(over)]), over.id())
}

// start is a calm fleet without its newcomers.
func (m *machine) start() state {
	s := state{crashes: m.Crashes, restarts: m.Restarts, losses: m.Losses}
	for g := range m.size {
		self := &s.members[g]
		*self = member{claim: noBounds, grant: noBounds, adjacent: noBounds}
		for _, side := range base.BothSides {
			if m.Roles[g] != Newcomer {
				far := g.next(side)
				for m.holds(far) && m.Roles[far] == Newcomer {
					far = far.next(side)
				}
				self.phase, self.claim[side], self.owned[side], self.stage[side] = acknowledged, far, true, safe
			}
		}
		self.will = self.claim
	}
	return s
}

// setClaim has a longer claim reach the witness at once, and a shorter one at any later time. No other order could be worse.
func (b *member) setClaim(side base.Side, to gateway) {
	if b.claim[side] == to {
		return
	}
	if will := &b.will[side]; !b.denied && (*will == none || (to-*will)*gateway(side.Step()) > 0) {
		*will = to
	}
	b.claim[side] = to
	b.untold = b.denied || b.will != b.claim
}

// forget leaves what the witnesses hold.
func (b *member) forget(now phase) {
	*b = member{phase: now, claim: noBounds, grant: noBounds, adjacent: noBounds, will: b.will, denied: b.denied}
}
