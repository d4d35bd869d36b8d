// Package scramble sets the state of a gateway, or of any part of one, to junk. P2 says that it must recover from that.
//
// It walks the state by reflection and draws each value by its type, so a new field is covered without a line of code.
// rules.go lists what is spared, and the few ranges that a type cannot tell.
package scramble

import (
	"math"
	"math/rand/v2"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scrambler draws junk that is near enough to real values to be believed, or far enough to overflow.
type Scrambler struct {
	*rand.Rand
	Now base.Time
	// Junk is where ids and addresses are drawn from. It must not be empty.
	Junk []wire.Pointer
}

func (s Scrambler) oneIn(n int) bool { return s.IntN(n) == 0 }

func anyOf[T any](s Scrambler, choices ...T) T { return choices[s.IntN(len(choices))] }

// time is a moment or a period.
func (s Scrambler) time() base.Time {
	soon := s.Now + base.Time(s.Int64N(int64(base.SweepEvery)))
	return anyOf(s, 0, base.Never, base.LongAgo, s.Now, soon, base.Time(s.Int64N(int64(base.Never))))
}

// number is cut to the width of its field. Small ones are states, counts and places in tables, and the largest are about to wrap.
func (s Scrambler) number(old uint64) uint64 {
	return anyOf(s, old, 0, s.Uint64N(8), s.Uint64N(64), s.Uint64N(1000), math.MaxUint64-s.Uint64N(2), s.Uint64(), s.Uint64())
}

func (s Scrambler) fraction() float64 {
	return anyOf(s, s.Float64(), s.Float64(), s.NormFloat64(), 1000*s.NormFloat64(), 1e5*s.Float64(), math.NaN(), math.Inf(1))
}

func (s Scrambler) pointer() wire.Pointer { return anyOf(s, s.Junk...) }

func (s Scrambler) stretch() skipplus.Range {
	a, b := s.pointer().ID, s.pointer().ID
	return skipplus.Range{From: min(a, b), To: max(a, b)}
}

func (s Scrambler) query() wire.Query {
	return wire.Query{
		To: s.pointer(), Origin: s.pointer().Address, Ticket: wire.Ticket{Search: s.Uint32()},
		Way: anyOf(s, wire.ByKin, wire.ByID, wire.Last, wire.Help), Subject: s.pointer().ID, Careful: s.oneIn(2),
	}
}
