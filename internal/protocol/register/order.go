package register

import (
	"iter"
	"math"
)

// Copies merge by their versions, as in every release. But of two decisions that have crossed, the higher may be the earlier.
// Whoever has both in hand, and can tell so, gives the later one a version above the other's. It keeps its note, and so its time.
//
// Moments and ages tell that. Dates count only where nothing else is left: under release 0.5.0, and once power cuts have ended the timelines.

// beyondDates begins the versions of decisions that follow one with a later date. A clock was wrong then, so no date overrules them.
const beyondDates = 0xf800_0000

// Following returns a decision that is known to be later than another, in a form that outlasts that one whatever their dates say.
func Following(earlier, e Entry) Entry {
	if date := DateOf(e); (date == 0 || date >= DateOf(earlier)) && !undatedAgainst(earlier, e) {
		return e
	}
	if e.Version = max(e.Version, beyondDates+e.Version%2); IsInherited(e) {
		return Copied(Retirement(e.Key, e.Version, DateOf(e)))
	}
	return e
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

// above returns an entry with the lowest version that says the same, and is higher than another's.
func above(other, e Entry) Entry {
	e.Version = other.Version + 1 + (other.Version+1+e.Version)%2
	return e
}

func goByDates(lower, higher Entry) bool {
	return IsInherited(higher) || IsInherited(lower) && higher.Version < beyondDates
}

// undatedAgainst reports whether two are an undoing and a retirement under release 0.5.0, of which 0.6.0 has taken the first over with no date.
func undatedAgainst(undoing, retirement Entry) bool {
	return undoing.Note == "" && !IsRetired(undoing.Version) && RankDate(undoing.Version) != 0 && len(retirement.Note) == earlierRetirementNote
}

// isLater reports whether the lower of two entries is to stand. A retirement must be so beyond doubt to overrule an undoing, since it could hide an outage.
func (r *Retirements) isLater(lower, higher item) bool {
	if goByDates(lower.Entry, higher.Entry) {
		switch date := DateOf(lower.Entry); {
		case undatedAgainst(lower.Entry, higher.Entry):
			// One from a disk has lost its age. So it counts only against a retirement that has come after it, and in this run.
			return higher.madeBy > max(lower.madeBy, 0) && r.latestDate(lower) > DateOf(higher.Entry)
		case DateOf(higher.Entry) == 0:
			return date > r.latestDate(higher) && date <= r.dateAt(r.Self.Now)
		default:
			return date > DateOf(higher.Entry)
		}
	}
	return r.isSurelyLater(lower, higher) || !r.isSurelyLater(higher, lower) && isLaterByDate(lower.Entry, higher.Entry)
}

// isLaterByDate is the last resort for decisions on two timelines. Whoever knows better gives the other a version that no date overrules.
func isLaterByDate(lower, higher Entry) bool {
	lead := DateOf(lower) - DateOf(higher)
	if IsRetired(lower.Version) {
		lead -= timelineMargin.Milliseconds()
	}
	return onTwoTimelines(lower, higher) && higher.Version < beyondDates && DateOf(higher) != 0 && lead > 0
}

func onTwoTimelines(a, b Entry) bool {
	first, known := momentOf(a)
	second, both := momentOf(b)
	return known && both && first.Timeline != second.Timeline
}

// isSurelyLater goes by moments and ages.
func (r *Retirements) isSurelyLater(one, rival item) bool {
	made, known := momentOf(one.Entry)
	if other, both := momentOf(rival.Entry); known && both && made.Timeline == other.Timeline {
		return made.surelyAfter(other) || made.Seconds > other.Seconds && IsRetired(rival.Version)
	}
	at, known := r.timeOf(made)
	return known && r.tickAt(at-timelineMargin) > rival.madeBy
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

// reinstate follows that merging, and brings back those that are the later.
func (r *Retirements) reinstate(rivals []item) {
	r.spread(r.merge(func(yield func(Entry, tick) bool) {
		for _, lower := range rivals {
			held := r.table.item(lower.Key)
			e := above(held.Entry, lower.Entry)
			if onTwoTimelines(held.Entry, e) {
				e = Following(held.Entry, e)
			}
			if r.isLater(lower, held) && r.config.Admits(e) && !yield(e, lower.madeBy) {
				return
			}
		}
	}))
}
