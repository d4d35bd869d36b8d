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
// and time on the way or on a disk counts for nothing. No time of day goes into them.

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

func (r *Register) timeAt(t tick) base.Time { return r.began + base.Time(t)*wire.AgeUnit }

// madeBy returns a time by which an entry that now has this age was made.
func (r *Register) madeBy(age uint64) tick {
	return r.tickAt(r.Self.Now) + 1 - tick(min(age, maxTicks))
}

// aged yields entries that have come in a message, each with a time by which it was made.
func (r *Register) aged(entries []wire.AgedEntry) iter.Seq2[Entry, tick] {
	return func(yield func(Entry, tick) bool) {
		for _, e := range entries {
			if !yield(e.Entry, r.madeBy(e.Age)) {
				return
			}
		}
	}
}

// ageless is the same for entries that have no age.
func (r *Register) ageless(entries []Entry) iter.Seq2[Entry, tick] {
	return func(yield func(Entry, tick) bool) {
		for _, e := range entries {
			if !yield(e, r.madeBy(0)) {
				return
			}
		}
	}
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
