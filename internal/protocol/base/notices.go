package base

import (
	"iter"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Notices are ids that matter for a while, each with a time, in the order in which they came. All lapse, so junk does too.
type Notices []notice

type notice struct {
	id skipplus.ID
	at Time
}

// Add adds an id, unless it is there or so many others are. It reports whether it has.
func (s *Notices) Add(id skipplus.ID, at Time, most int) bool {
	if len(*s) >= most || s.index(id) >= 0 {
		return false
	}
	*s = append(*s, notice{id, at})
	return true
}

// Renew gives an id a time, unless it has a later one. If so many others are there, the first of those goes.
func (s *Notices) Renew(id skipplus.ID, at Time, most int) {
	if i := s.index(id); i >= 0 {
		(*s)[i].at = max((*s)[i].at, at)
		return
	}
	*s = append((*s)[max(len(*s)+1-most, 0):], notice{id, at})
}

// Has reports whether an id is there.
func (s *Notices) Has(id skipplus.ID) bool { return s.index(id) >= 0 }

func (s *Notices) index(id skipplus.ID) int {
	return slices.IndexFunc(*s, func(n notice) bool { return n.id == id })
}

// Drop drops an id.
func (s *Notices) Drop(id skipplus.ID) {
	*s = slices.DeleteFunc(*s, func(n notice) bool { return n.id == id })
}

// Keep drops all but those whose time is after one, and not after another.
func (s *Notices) Keep(after, latest Time) {
	if *s = slices.DeleteFunc(*s, func(n notice) bool { return n.at <= after || n.at > latest }); len(*s) == 0 {
		*s = nil
	}
}

// After yields the ids whose time is after one.
func (s *Notices) After(at Time) iter.Seq[skipplus.ID] {
	return func(yield func(skipplus.ID) bool) {
		for _, n := range *s {
			if n.at > at && !yield(n.id) {
				return
			}
		}
	}
}

// All yields each id with its time.
func (s *Notices) All() iter.Seq2[skipplus.ID, Time] {
	return func(yield func(skipplus.ID, Time) bool) {
		for _, n := range *s {
			if !yield(n.id, n.at) {
				return
			}
		}
	}
}
