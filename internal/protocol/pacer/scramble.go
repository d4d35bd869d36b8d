package pacer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scramble sets the estimates and timers to junk, and fills the lanes with it.
func (p *Pacer) Scramble(s base.Scrambler) {
	p.gate.link = capacity{
		most: p.gate.link.most, up: junkDirection(s), down: junkDirection(s), carried: s.Rate().Level,
		sampledAt: s.Time(), forgotAt: s.Time(), queuedAt: s.Time(), reroutedAt: s.Time(), reroutedPeer: s.Pointer().ID,
	}
	p.gate.idleAt, p.gate.drainedAt, p.gate.owedUntil, p.gate.crowdedAt = s.Time(), s.Time(), s.Time(), s.Time()
	p.timing = timing{floor: p.floor, quickest: s.Time(), delayed: uint8(s.Uint32()), smooth: s.Time(), deviation: s.Time(), loss: s.NormFloat64()}
	p.floodedUntil, p.distrustUntil, p.pathEpoch = s.Time(), s.Time(), s.Uint32N(2)
	for range s.IntN(32) {
		p.Post(Queries, s.Pointer().Address, &wire.Query{To: s.Pointer(), Origin: s.Pointer().Address, Nonce: s.Uint64()})
		p.Post(Chores, s.Pointer().Address, &wire.Taken{Nonce: s.Uint32()})
	}
}

// Scramble sets a meter to junk.
func (l *LagMeter) Scramble(s base.Scrambler) {
	*l = LagMeter{offset: uint16(s.Uint32()), started: s.Flag(), calibrated: s.Flag(), owed: s.Time(), load: s.Rate().Level, epoch: s.Uint32N(2)}
}

func junkDirection(s base.Scrambler) direction {
	return direction{
		believed: s.NormFloat64() * 1e5, traffic: s.Rate(), queued: uint8(s.Uint32()), lastQueued: s.Pointer().ID,
		cleared: s.Rate().Level, changedAt: s.Time(),
	}
}
