package ledger

import (
	"cmp"
	"slices"
	"sort"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// rangeSet is ranges in order that do not overlap. So work on it does not grow with how many were named.
type rangeSet []skipplus.Range

func unionOf(ranges []skipplus.Range) (set rangeSet) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b skipplus.Range) int { return cmp.Compare(a.From, b.From) }) {
		if last := len(set) - 1; last >= 0 && r.From <= set[last].To {
			set[last].To = max(set[last].To, r.To)
		} else {
			set = append(set, r)
		}
	}
	return set
}

// Union returns the same ids as ranges in order that do not overlap.
func Union(ranges []skipplus.Range) []skipplus.Range { return unionOf(ranges) }

// Outside returns, in order, the parts of a range that lie in none of some others.
func Outside(r skipplus.Range, others []skipplus.Range) (parts []skipplus.Range) {
	for _, other := range unionOf(others) {
		if other.To < r.From || other.From > r.To {
			continue
		}
		if other.From > r.From {
			parts = append(parts, skipplus.Range{From: r.From, To: other.From - 1})
		}
		if other.To >= r.To {
			return parts
		}
		r.From = other.To + 1
	}
	return append(parts, r)
}

// Inside returns the other parts.
func Inside(r skipplus.Range, others []skipplus.Range) []skipplus.Range {
	return Outside(r, Outside(r, others))
}

func (set rangeSet) has(id skipplus.ID) bool {
	i := sort.Search(len(set), func(i int) bool { return set[i].To >= id })
	return i < len(set) && set[i].From <= id
}

// rangesWhere returns the ids of the spans that pass a test.
func (l *Ledger) rangesWhere(test func(*span) bool) rangeSet {
	var ranges []skipplus.Range
	for r, s := range l.spans {
		if test(s) {
			ranges = append(ranges, r)
		}
	}
	return unionOf(ranges)
}

func (l *Ledger) vouched() rangeSet {
	return l.rangesWhere(func(s *span) bool { return s.vouching > 0 })
}
