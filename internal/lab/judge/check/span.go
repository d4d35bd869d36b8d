package check

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Times beyond any run, with room left to add to them.
const (
	forever = time.Duration(math.MaxInt64 / 4)
	longAgo = -forever
)

// span is a stretch of time.
type span struct{ from, to time.Duration }

func instant(at time.Duration) span { return span{at, at} }

func (s span) widened(by time.Duration) span { return span{s.from - by, s.to + by} }

// covers leaves out the end of s, so a gateway that stops at t is not sure to run at t.
func (s span) covers(other span) bool { return s.from <= other.from && other.to < s.to }

// touches includes all ends, so a gateway that stops at t may still answer at t.
func (s span) touches(other span) bool { return s.from <= other.to && other.from <= s.to }

// spans are in time order, and apart.
type spans []span

// add takes spans in order of their starts, and joins those that touch.
func (all *spans) add(s span) {
	switch last := len(*all) - 1; {
	case s.to < s.from:
	case last >= 0 && s.from <= (*all)[last].to:
		(*all)[last].to = max((*all)[last].to, s.to)
	default:
		*all = append(*all, s)
	}
}

// merged puts spans that were gathered in any order into order.
func merged(gathered []span) (all spans) {
	slices.SortFunc(gathered, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range gathered {
		all.add(s)
	}
	return all
}

// set opens a span that runs on for ever, or closes the open one.
func (all *spans) set(at time.Duration, holds bool) {
	switch open := all.touch(instant(forever)); {
	case holds && !open:
		all.add(span{at, forever})
	case open && !holds:
		(*all)[len(*all)-1].to = at
	}
}

// lastFrom returns the last span that starts by at, or an empty one.
func (all spans) lastFrom(at time.Duration) span {
	after, _ := slices.BinarySearchFunc(all, at, func(s span, at time.Duration) int { return startsAfter(s.from, at) })
	if after == 0 {
		return span{forever, longAgo}
	}
	return all[after-1]
}

func (all spans) cover(s span) bool { return all.lastFrom(s.from).covers(s) }
func (all spans) touch(s span) bool { return all.lastFrom(s.to).touches(s) }

// startsAfter makes a binary search find the first item that starts after at.
func startsAfter(from, at time.Duration) int {
	if from > at {
		return +1
	}
	return -1
}
