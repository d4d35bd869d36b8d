package base

import (
	"math/rand/v2"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Scrambler draws junk that is near enough to real values to be believed, or far enough to overflow.
type Scrambler struct {
	*rand.Rand
	Now Time
	// Junk is where ids and addresses are drawn from. It must not be empty.
	Junk []wire.Pointer
}

// Flag draws a boolean.
func (s Scrambler) Flag() bool { return s.IntN(2) == 0 }

// Either draws the plausible number or any other.
func (s Scrambler) Either(plausible uint64) uint64 {
	if s.Flag() {
		return plausible
	}
	return s.Uint64()
}

// Time draws a moment or a period.
func (s Scrambler) Time() Time {
	return [...]Time{0, Never, LongAgo, s.Now, s.Now + Time(s.Int64N(int64(SweepEvery))), Time(s.Int64N(int64(Never)))}[s.IntN(6)]
}

// Pointer draws one of the junk pointers.
func (s Scrambler) Pointer() wire.Pointer { return s.Junk[s.IntN(len(s.Junk))] }

// Rate draws a moving average.
func (s Scrambler) Rate() Rate { return Rate{Level: s.NormFloat64() * 1000, At: s.Time()} }

// Range draws a stretch of the line.
func (s Scrambler) Range() skipplus.Range {
	a, b := s.Pointer().ID, s.Pointer().ID
	return skipplus.Range{From: min(a, b), To: max(a, b)}
}

// Challenge draws a challenge, open or not.
func (s Scrambler) Challenge() Challenge {
	return Challenge{Nonce: uint32(s.Either(0)), Tries: uint8(s.Either(0)), FirstAt: s.Time(), LastAt: s.Time()}
}

// Disorder swaps two entries of a table, half the time, and as often puts a double of one anywhere.
func Disorder[Table ~[]Entry, Entry any](s Scrambler, table Table, double func(Entry) Entry) Table {
	if len(table) > 0 && s.Flag() {
		i, j := s.IntN(len(table)), s.IntN(len(table))
		table[i], table[j] = table[j], table[i]
	}
	if len(table) > 0 && s.Flag() {
		table = slices.Insert(table, s.IntN(len(table)+1), double(table[s.IntN(len(table))]))
	}
	return table
}

// Scramble sets the common state to junk. It may withdraw a join, but never makes one up, since the driver is told of each.
func (s *Self) Scramble(junk Scrambler) {
	s.Bits, s.RepairAt, s.AuditAt = skipplus.Bits(junk.Either(uint64(s.Bits))), junk.Time(), junk.Time()
	s.Lag, s.lateAt, s.lateAgain, s.behind = junk.Time(), junk.Time(), junk.Flag(), junk.Flag()
	s.Listed = int(junk.Either(0))
	for _, code := range [...]WarningCode{WarnDuplicateID, WarnOverBudget} {
		s.warnings[code] = raised{junk.Time(), junk.Pointer().Address}
	}
	if s.Joined && junk.Flag() {
		s.Joined = false
		s.Notice(Event{Kind: EventUnjoined})
	}
}
