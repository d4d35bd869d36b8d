package register

import (
	"iter"
	"math"
)

// Copies merge by their versions, as in every release. But of two decisions that have crossed, the higher may be the earlier.
// Whoever has both in hand gives the one that is to stand a version above the other's. It keeps its note, and so its time.
//
// The later stands where moments or ages show the order, or where it has come of the other: see marks.go. Otherwise the undoing stands, since a retirement could hide an outage.
// So no date ever lets a retirement overrule an undoing, but among those that release 0.5.0 has left.

// beyondDates begins the versions of decisions that follow one with a later date. A clock was wrong then, so no date overrules them.
const beyondDates = 0xf800_0000

// Following returns a decision that is known to be later than another, in a form that outlasts that one whatever their dates say.
func Following(earlier, e Entry) Entry {
	date := DateOf(e)
	if Read(e).Form != Imported {
		e = after(earlier, e)
	}
	datesAgree := date == 0 || date >= DateOf(earlier)
	if datesAgree && !undatedAgainst(earlier, e) {
		return e
	}
	e.Version = pastDates(e.Version)
	if Read(e).Form == Imported {
		return Copied(Retirement(e.Key, e.Version, date))
	}
	return e
}

// pastDates returns a version that says the same, and that no date overrules.
func pastDates(version uint64) uint64 {
	return withMarks(max(version, beyondDates+version%2), version)
}

// Settled returns the one that stands of two decisions that have crossed, as far as their dates tell.
func Settled(a, b Entry) Entry {
	if outranks(a, b) {
		a, b = b, a
	}
	if goByDates(a, b) && DateOf(b) != 0 && DateOf(a) > DateOf(b) {
		return above(b, a)
	}
	return b
}

// above returns an entry with the lowest version that says the same, is higher than another's, and has the marks of both.
func above(other, e Entry) Entry {
	next := withMarks(other.Version, e.Version) + 1
	e.Version = next + (next+e.Version)%2
	return e
}

func goByDates(lower, higher Entry) bool {
	if Read(higher).Form == Imported {
		return true
	}
	return Read(lower).Form == Imported && higher.Version < beyondDates
}

// undatedAgainst reports whether two are an undoing and a retirement under release 0.5.0, of which 0.6.0 has taken the first over with no date.
func undatedAgainst(undoing, retirement Entry) bool {
	u, r := Read(undoing), Read(retirement)
	return u.Kind == Unretired && u.Form == Bare && RankDate(u.Version) != 0 && r.Kind == Retired && r.Form == Imported
}

// settle returns the entry that is to stand of two, and which of them it has come of. That is the higher itself if nothing need change.
func (r *Retirements) settle(lower, higher item) (Entry, item) {
	switch {
	case goByDates(lower.Entry, higher.Entry):
		if r.isLaterUnderEarlierRelease(lower, higher) {
			return above(higher.Entry, lower.Entry), lower
		}
		return higher.Entry, higher
	case r.isSurelyLater(lower, higher):
		return proved(lower.Entry, higher.Entry, higher.Entry), lower
	case !r.isSurelyLater(higher, lower):
		return settleUnordered(lower, higher)
	case hasCrossed(lower.Entry, higher.Entry):
		return proved(higher.Entry, lower.Entry, higher.Entry), higher
	}
	return higher.Entry, higher
}

// proved returns the later of two entries in a form that outlasts both. Unless they share a timeline, others may be unable to tell their order.
// So it then also outranks what those make of the two.
func proved(later, earlier, higher Entry) Entry {
	both := withMarks(withMarks(higher.Version, earlier.Version), later.Version)
	if !onOneTimeline(later, earlier) {
		both = pastDates(both) + 2
	}
	return above(Entry{Version: both}, overruling(earlier, later))
}

// settleUnordered is settle where no clock shows the order.
func settleUnordered(lower, higher item) (Entry, item) {
	crossed, later := hasCrossed(lower.Entry, higher.Entry), seemsLater(lower.Entry, higher.Entry)
	alike := IsRetired(lower.Version) == IsRetired(higher.Version)
	switch {
	case alike && later:
		return above(higher.Entry, overruling(higher.Entry, lower.Entry)), lower
	case alike:
		e := higher.Entry
		if crossed {
			e = overruling(lower.Entry, e)
		}
		e.Version = withMarks(e.Version, lower.Version)
		return e, higher
	case !crossed && !later:
		return higher.Entry, higher
	}
	undoing, retirement := lower, higher
	if IsRetired(lower.Version) {
		undoing, retirement = higher, lower
	}
	both := pastDates(withMarks(higher.Version, lower.Version))
	return above(Entry{Version: both}, overruling(retirement.Entry, unordered(undoing.Entry))), undoing
}

// isLaterUnderEarlierRelease reports whether the lower of two entries is the later, where release 0.5.0 has left only dates.
func (r *Retirements) isLaterUnderEarlierRelease(lower, higher item) bool {
	date := DateOf(lower.Entry)
	switch {
	case undatedAgainst(lower.Entry, higher.Entry):
		// One from a disk has lost its age. So it counts only against a retirement that has come after it, and in this run.
		return higher.madeBy > max(lower.madeBy, 0) && r.latestDate(lower) > DateOf(higher.Entry)
	case DateOf(higher.Entry) == 0:
		return date > r.latestDate(higher) && date <= r.dateAt(r.Self.Now)
	}
	return date > DateOf(higher.Entry)
}

// seemsLater reports whether the lower of two entries has the later moment or date. It has then crossed the other, which would otherwise be beyond dates.
func seemsLater(lower, higher Entry) bool {
	first, known := momentOf(lower)
	second, both := momentOf(higher)
	d := Read(higher)
	laterDate := d.Version < beyondDates && d.Date != 0 && DateOf(lower) > d.Date
	switch {
	case known && d.Kind == Unretired && d.Form == Unplaced: // An undoing from a folder in doubt has only its date.
		return IsRetired(lower.Version) && laterDate
	case !known || !both:
		return false
	case first.Timeline == second.Timeline:
		return IsRetired(lower.Version) && first.Seconds > second.Seconds && !d.Unordered
	}
	return laterDate
}

func onOneTimeline(a, b Entry) bool {
	first, known := momentOf(a)
	second, both := momentOf(b)
	return known && both && first.Timeline == second.Timeline
}

// isSurelyLater goes by moments and ages.
func (r *Retirements) isSurelyLater(one, rival item) bool {
	made, _ := momentOf(one.Entry)
	other, _ := momentOf(rival.Entry)
	if onOneTimeline(one.Entry, rival.Entry) {
		// What follows a retirement within the margin hides nothing more.
		followsRetirement := made.Seconds > other.Seconds && IsRetired(rival.Version)
		return made.surelyAfter(other) || followsRetirement
	}
	at, known := r.timeOf(made)
	return known && r.tickAt(at-timelineMargin) > rival.madeBy || r.timeline.followsPast(made, other)
}

// latestDate is one by which an entry was made, going by its age.
func (r *Retirements) latestDate(i item) int64 {
	if r.dateOffset == 0 {
		return math.MaxInt64
	}
	return r.dateAt(r.timeAt(i.madeBy))
}

// rivals returns, for each of some entries that differs from the one that is held, the lower of the two. Merging is about to drop those.
func (r *Retirements) rivals(entries iter.Seq2[Entry, tick]) (lower []item) {
	for e, madeBy := range entries {
		switch held := r.table.item(e.Key); {
		case held.Version == 0 || held.Entry == e || !r.config.Admits(e):
		case outranks(e, held.Entry):
			lower = append(lower, held)
		default:
			lower = append(lower, newItem(e, madeBy))
		}
	}
	return lower
}

// reinstate follows that merging, and settles each of those with the entry that is now held.
func (r *Retirements) reinstate(rivals []item) {
	r.spread(r.merge(func(yield func(Entry, tick) bool) {
		for _, lower := range rivals {
			e, source := r.settle(lower, r.table.item(lower.Key))
			if r.config.Admits(e) && !yield(e, source.madeBy) {
				return
			}
		}
	}))
}
