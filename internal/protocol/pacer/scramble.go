package pacer

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scramble sets the estimates and timers to junk, and fills the lanes with it.
func (p *Pacer) Scramble(s base.Scrambler) {
	p.up.scramble(s)
	p.down.scramble(s)
	p.sent, p.received, p.variance, p.path, p.sampledAt = s.Rate(), s.Rate(), float64(junk(s))*1e5, uint8(s.Uint32()), s.Time()
	p.passes, p.unanswered, p.fadedAt = uint8(s.Uint32()), uint8(s.Uint32()), s.Time()
	p.movedAt, p.moves = s.Time(), s.Rate()
	p.jam = jam{points: float64(junk(s)) * jamPoints, ceiling: float64(junk(s)) * freeCeiling, at: s.Time(), cutAt: s.Time(), roseAt: s.Time()}
	p.timing = timing{floor: p.floor, smooth: s.Time(), deviation: s.Time(), loss: s.NormFloat64()}
	p.gate.idleAt, p.gate.drainedAt, p.gate.owedUntil, p.gate.crowdedAt = s.Time(), s.Time(), s.Time(), s.Time()
	p.floodedUntil, p.distrustUntil = s.Time(), s.Time()
	for range s.IntN(32) {
		p.Post(Queries, s.Pointer().Address, &wire.Query{To: s.Pointer(), Origin: s.Pointer().Address, Subject: s.Pointer().ID})
		p.Post(Chores, s.Pointer().Address, &wire.Taken{Nonce: s.Uint32()})
	}
}

func (b *belief) scramble(s base.Scrambler) {
	// Most of the weight goes to one rate and weather, which is harder to recover from than noise.
	b.chances[s.IntN(rungs)][s.IntN(len(weathers))] = junk(s) * 1000
	b.atMost[s.IntN(rungs)], b.named, b.changedAt, b.fellAt = junk(s), uint8(s.Either(s.Uint64N(rungs))), s.Time(), s.Time()
}

// Scramble sets an edge to junk.
func (e *Edge) Scramble(s base.Scrambler) {
	small := func() uint8 { return uint8(s.Either(s.Uint64N(wire.TallyNumbers))) }
	*e = Edge{
		number: small(), judged: small(), unheard: small(), got: small(), missed: small(), lag: small(), paths: small(),
		started: s.Flag(), calibrated: s.Flag(), offset: uint16(s.Uint32()), numberedAt: s.Time(),
	}
	for i := range e.loads {
		e.loads[i] = junk(s) * 1e5
	}
}

func junk(s base.Scrambler) float32 {
	return float32([...]float64{s.Float64(), s.Float64(), s.NormFloat64(), math.NaN(), math.Inf(1)}[s.IntN(5)])
}
