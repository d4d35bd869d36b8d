package register

import (
	"iter"
	"math"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// An entry travels with how long it has existed at least. Each holder adds the time for which it has had it in this run,
// and time on the way or on a disk counts for nothing. Ages decide no merge, and no time of day goes into them.

// tick is a time in units of [wire.AgeUnit] from the start of this run.
type tick int32

// maxTicks are over three years. The sum of two still fits.
const maxTicks = math.MaxInt32 / 2

// tickAt rounds down.
func (r *Register) tickAt(at base.Time) tick {
	if at < r.began {
		return math.MinInt32
	}
	return tick(min((at-r.began)/wire.AgeUnit, maxTicks))
}

// madeBy returns a time by which an entry that now has this age was made.
func (r *Register) madeBy(age uint64) tick {
	return r.tickAt(r.Self.Now) + 1 - tick(min(age, maxTicks))
}

// fitting returns as many of some items as a message holds, less any junk, and the part of the keys that they cover.
func (r *Register) fitting(items iter.Seq[item], keys skipplus.Range) ([]wire.AgedEntry, skipplus.Range) {
	now := r.tickAt(r.Self.Now)
	return wire.FittingEntries(func(yield func(wire.AgedEntry) bool) {
		for i := range items {
			if i.sound() && !yield(wire.AgedEntry{Entry: i.Entry, Age: uint64(max(now-i.madeBy, 0))}) {
				return
			}
		}
	}, keys, entryRoom)
}

// undated returns the table as a disk would, without the ticks of an earlier run.
func (t Table) undated() Table {
	for i := range t.items(skipplus.WholeLine) {
		if i.madeBy != 0 {
			t, _ = Table{}.With(t.All())
			break
		}
	}
	return t
}
