package merge

import (
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// doubt is word of one other fleet.
type doubt struct {
	// word is passed on as it came, since others' rosters may lack more of it.
	word wire.Fleet
	// wide: any id between the first and the last may be of that fleet, and not only those named.
	wide bool
	// listed says which ids the roster had, and knew how many. foreign: at least half of those named were new to it.
	listed  func(skipplus.ID) bool
	foreign bool
	knew    int
	// That fleet first called at firstAt, and its latest call began the doubt. That ends at until, and ended at toldUntil when the neighbors were last told.
	firstAt, began, until, toldUntil base.Time
	// heardUntil is when that fleet is forgotten, unless it calls again.
	heardUntil base.Checked[base.Time]
	// size is the word's. Junk in it would keep a mark for hours.
	size base.Checked[uint32]
}

// isOverflow reports whether a word stands for all the fleets that did not fit some gateway's table. No true fleet has a size of zero.
func isOverflow(word wire.Fleet) bool { return word.More && word.Size == 0 }

func (d *doubt) isOf(word wire.Fleet) bool {
	return d.listed != nil && d.word.More == word.More && (slices.Equal(d.word.IDs, word.IDs) || isOverflow(d.word) && isOverflow(word))
}

// mayStandFor reports whether a word may be of this doubt's fleet. A small one that lies among a large one's ids outlasts that one's merge.
func (d *doubt) mayStandFor(word wire.Fleet) bool {
	return !d.wide || !isOverflow(d.word) && !isOverflow(word) && (word.More || len(word.IDs) == 1)
}

// nextCall is how long a call is remembered. A large fleet that is mostly listed is this one, as an old disk has it.
func (d *doubt) nextCall() base.Time {
	if !d.wide {
		return safety.NextCall
	}
	return safety.NextCallOf(d.size.Get())
}

// failed reports whether that fleet has still called after it has had all its time to merge.
func (d *doubt) failed() bool {
	return d.heardUntil.Get()-d.nextCall() >= d.firstAt+safety.LongestMerge
}

// widen adds the ids of a word. Too many to name become the stretch that holds them all.
func (d *doubt) widen(word wire.Fleet) {
	ids := slices.Concat(d.word.IDs, word.IDs)
	slices.Sort(ids)
	ids = slices.Compact(ids)
	if d.wide = d.wide || word.More || len(ids) > maxNamed; d.wide {
		ids = ends(ids)
	}
	if !slices.Equal(ids, d.word.IDs) {
		d.word.IDs, d.toldUntil = ids, base.LongAgo
	}
}

func ends(ids []skipplus.ID) []skipplus.ID {
	if len(ids) == 0 {
		return nil
	}
	return slices.Compact([]skipplus.ID{ids[0], ids[len(ids)-1]})
}

// known reports whether an id is answered for as ever. A member of a fleet that is mostly new may once have been of this one, which takes it for dead.
func (d *doubt) known(id skipplus.ID) bool {
	return d.listed(id) && (!d.foreign || !slices.Contains(d.word.IDs, id))
}

// leftOut reports whether a range may have a gateway of that fleet, other than those who are in a list of it.
func (d *doubt) leftOut(ids skipplus.Range, inList func(skipplus.ID) bool) bool {
	missing := func(id skipplus.ID) bool { return ids.Contains(id) && !inList(id) && !d.known(id) }
	if named := d.word.IDs; d.wide && len(named) > 0 {
		return ids.From <= named[len(named)-1] && named[0] <= ids.To && (ids.From < ids.To || missing(ids.From))
	}
	return slices.ContainsFunc(d.word.IDs, missing)
}
