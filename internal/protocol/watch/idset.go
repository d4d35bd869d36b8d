package watch

import (
	"slices"
	"sort"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// idSet is a set of ids, as ranges in order that neither overlap nor touch.
type idSet []skipplus.Range

// widened adds the id at either end.
func widened(r skipplus.Range) skipplus.Range {
	return skipplus.Range{From: max(r.From, 1) - 1, To: min(r.To, skipplus.MaxID-1) + 1}
}

// meeting returns the bounds of the ranges that overlap a range.
func (s idSet) meeting(r skipplus.Range) (from, to int) {
	from = sort.Search(len(s), func(i int) bool { return s[i].To >= r.From })
	return from, from + sort.Search(len(s)-from, func(i int) bool { return s[from+i].From > r.To })
}

func (s idSet) overlaps(r skipplus.Range) bool {
	from, to := s.meeting(r)
	return from < to
}

func (s idSet) contains(id skipplus.ID) bool { return s.overlaps(skipplus.Only(id)) }

// shared returns the ids that are in both sets.
func (s idSet) shared(other idSet) (both idSet) {
	for _, r := range s {
		from, to := other.meeting(r)
		for _, o := range other[from:to] {
			if from, to := max(r.From, o.From), min(r.To, o.To); from <= to {
				both.add(skipplus.Range{From: from, To: to})
			}
		}
	}
	return both
}

// holdsShared reports whether it has all ids that are in both of two others. It allocates nothing.
func (s idSet) holdsShared(a, b idSet) bool {
	for _, r := range a {
		from, to := b.meeting(r)
		for _, o := range b[from:to] {
			both := skipplus.Range{From: max(r.From, o.From), To: min(r.To, o.To)}
			if at, end := s.meeting(both); at == end || s[at].From > both.From || s[at].To < both.To {
				return false
			}
		}
	}
	return true
}

// with returns the ids that are in either set.
func (s idSet) with(other idSet) idSet {
	both := slices.Clone(s)
	for _, r := range other {
		both.add(r)
	}
	return both
}

// without returns the ids that another set lacks.
func (s idSet) without(other idSet) idSet {
	rest := slices.Clone(s)
	for _, r := range s.shared(other) {
		rest.remove(r)
	}
	return rest
}

func (s *idSet) add(r skipplus.Range) {
	from, to := s.meeting(widened(r))
	if from < to {
		r = skipplus.Range{From: min(r.From, (*s)[from].From), To: max(r.To, (*s)[to-1].To)}
	}
	*s = slices.Replace(*s, from, to, r)
}

func (s *idSet) remove(r skipplus.Range) {
	from, to := s.meeting(r)
	if from == to {
		return
	}
	var rest idSet
	if first := (*s)[from]; first.From < r.From {
		rest = append(rest, skipplus.Range{From: first.From, To: r.From - 1})
	}
	if last := (*s)[to-1]; last.To > r.To {
		rest = append(rest, skipplus.Range{From: r.To + 1, To: last.To})
	}
	*s = slices.Replace(*s, from, to, rest...)
}
