package register

import (
	"iter"
	"math"
	"slices"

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
		at -= wire.AgeUnit
	}
	return tick(min(max((at-r.began)/wire.AgeUnit, -maxTicks), maxTicks))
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

// redated returns the table with other times by which its entries were made. It copies only the pieces that change.
func (t Table) redated(madeBy func(item) tick) Table {
	t.pieces = slices.Clone(t.pieces)
	for index, piece := range t.pieces {
		if slices.ContainsFunc(piece, func(i item) bool { return madeBy(i) != i.madeBy }) {
			t.pieces[index] = slices.Clone(piece)
			for at, i := range piece {
				if i.sound() {
					t.pieces[index][at] = newItem(i.Entry, madeBy(i))
				}
			}
		}
	}
	return t
}
