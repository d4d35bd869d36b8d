package pacer

import (
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scramble sets the estimates and timers to junk, and fills the lanes with it.
func (p *Pacer) Scramble(s base.Scrambler) {
	p.capacity.scramble(s)
	p.sent, p.received, p.sampledAt, p.restedAt, p.fadedAt, p.unanswered = s.Rate(), s.Rate(), s.Time(), s.Time(), s.Time(), uint8(s.Uint32())
	p.jam = jam{slowPeers: float64(junk(s)), points: float64(junk(s)) * jamPoints, ceiling: float64(junk(s)) * freeCeiling, at: s.Time(), cutAt: s.Time(), roseAt: s.Time()}
	p.timing = timing{floor: p.floor, smooth: s.Time(), deviation: s.Time(), loss: s.NormFloat64()}
	p.gate.idleAt, p.gate.drainedAt, p.gate.owedUntil, p.gate.crowdedAt = s.Time(), s.Time(), s.Time(), s.Time()
	p.floodedUntil = s.Time()
	for range s.IntN(32) {
		p.Post(Queries, s.Pointer().Address, &wire.Query{To: s.Pointer(), Origin: s.Pointer().Address, Subject: s.Pointer().ID})
		p.Post(Chores, s.Pointer().Address, &wire.Taken{Nonce: s.Uint32()})
	}
}

func (c *capacity) scramble(s base.Scrambler) {
	// Most of the weight goes to one guess, which is harder to recover from than noise.
	c.chances = [rungs + 1][len(kinds)]float32{}
	c.chances[s.IntN(rungs)][s.IntN(len(kinds))], c.weather = junk(s), weather{junk(s), junk(s), junk(s)}
	c.passes = uint8(s.Uint32())
	c.ahead[s.IntN(rungs)], c.aheadAt = junk(s), s.Time()
	c.rung, c.changedAt, c.fellAt, c.expected = uint8(s.Either(s.Uint64N(rungs))), s.Time(), s.Time(), s.Flag()
}

// Scramble sets an edge to junk.
func (e *Edge) Scramble(s base.Scrambler) {
	*e = Edge{
		nonce: s.Uint32(), inbound: junk(s) * 1e5, usual: junk(s), timed: s.Flag(),
		triedAt: s.Time(), sentAt: s.Time(), askedAt: s.Time(),
	}
	e.ahead[s.IntN(rungs)] = junk(s)
}

func junk(s base.Scrambler) float32 {
	return float32([...]float64{s.Float64(), s.Float64(), s.NormFloat64(), math.NaN(), math.Inf(1)}[s.IntN(5)])
}
