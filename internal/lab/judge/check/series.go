package check

import (
	"math"
	"slices"
	"sort"
	"time"
)

const promptAnswer = 3 * time.Second

// class says which waits a request belongs to.
type class uint8

const (
	untimed class = iota
	timed
	absent
)

// outcome is one request's contribution to the figures. Hops is negative unless it was found.
type outcome struct {
	class                        class
	attempts, hops               int
	wrong, missed, gaveUp, right bool
	excused                      bool
	wait                         time.Duration
}

// waits are in microseconds. They are kept whole, so percentiles are exact.
type waits []uint32

func (w *waits) add(wait time.Duration) {
	*w = append(*w, uint32(min(max(wait.Microseconds(), 0), math.MaxInt32)))
}

// pool is sorted lists of waits, taken together. Windows overlap, so nothing is copied to rank them.
type pool []waits

func (p pool) count() int { return p.below(math.MaxUint32) }

func (p pool) below(limit uint32) (count int) {
	for _, w := range p {
		at, _ := slices.BinarySearch(w, limit)
		count += at
	}
	return count
}

// percentile is by nearest rank, in milliseconds. Of none, it is zero.
func (p pool) percentile(percent int) float64 {
	rank := (p.count()*percent + 99) / 100
	return float64(sort.Search(math.MaxInt32, func(wait int) bool { return p.below(uint32(wait)+1) >= rank })) / 1000
}

// promptShare returns the share of the waits that ended within promptAnswer.
func (p pool) promptShare() float64 {
	return ratio(p.below(uint32(promptAnswer.Microseconds())+1), p.count())
}

func ratio(count, of int) float64 { return float64(count) / float64(max(of, 1)) }

// bucket sums up the requests scheduled in one second.
type bucket struct {
	count, attempts, wrong, missed, gaveUp, right int
	excused, found, hops, hopsMax                 int
	timed, absent                                 waits
}

// series holds a bucket a second, for one kind of request.
type series []bucket

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (s *series) add(second int, o outcome) {
	if second >= len(*s) {
		*s = append(*s, make(series, second+1-len(*s))...)
	}
	b := &(*s)[second]
	b.count++
	b.attempts += o.attempts
	b.wrong += oneIf(o.wrong)
	b.missed += oneIf(o.missed)
	b.excused += oneIf(o.excused)
	b.right += oneIf(o.right)
	if o.hops >= 0 {
		b.found, b.hops, b.hopsMax = b.found+1, b.hops+o.hops, max(b.hopsMax, o.hops)
	}
	switch o.class {
	case timed:
		b.gaveUp += oneIf(o.gaveUp)
		b.timed.add(o.wait)
	case absent:
		b.absent.add(o.wait)
	case untimed:
	}
}

func (s series) between(from, to int) series { return s[min(from, len(s)):min(to, len(s))] }
