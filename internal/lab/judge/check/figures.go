package check

import (
	"slices"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

const (
	windowSeconds = 10
	// A window with fewer requests is pooled with what follows it.
	smallestWindow = 100
)

// kind names a series. Each request is in one of the first two, and in one of the answerKinds or of the leftOutKinds.
type kind uint8

const (
	allLookups kind = iota
	allRanges
	liveID
	deadID
	absentID
	wholeFeeder
	damagedFeeder
	originNotReady
	wideRange
	targetNotReady
	// survivors has some of the damagedFeeder again, with another wait.
	survivors
	kindCount
)

var (
	answerKinds  = []kind{liveID, deadID, absentID, wholeFeeder, damagedFeeder}
	leftOutKinds = []kind{originNotReady, wideRange, targetNotReady}
)

// trafficSeries holds the requests with one tag.
type trafficSeries [kindCount]series

// traffic is the requests with any of some tags.
type traffic []*trafficSeries

// sort must come before any figure.
func (t traffic) sort() {
	for _, tagged := range t {
		for _, s := range tagged {
			for _, b := range s {
				slices.Sort(b.timed)
				slices.Sort(b.absent)
			}
		}
	}
}

func (t traffic) of(kinds ...kind) (chosen selection) {
	for _, tagged := range t {
		for _, k := range kinds {
			chosen = append(chosen, tagged[k])
		}
	}
	return chosen
}

// figures describes the seconds from one up to another.
func (t traffic) figures(from, to int) report.Traffic {
	waitsOf := func(kinds ...kind) report.Waits { return t.of(kinds...).waits(from, to) }
	return report.Traffic{
		Answers: report.Answers{
			Waits: waitsOf(answerKinds...), Live: waitsOf(liveID), Dead: waitsOf(deadID), Absent: waitsOf(absentID),
			WholeFeeders: waitsOf(wholeFeeder), DamagedFeeders: waitsOf(damagedFeeder), Survivors: waitsOf(survivors),
		},
		LeftOut: report.LeftOut{OriginNotReady: waitsOf(originNotReady), WideRanges: waitsOf(wideRange), TargetNotReady: waitsOf(targetNotReady)},
		Lookups: t.of(allLookups).requests(from, to), Ranges: t.of(allRanges).requests(from, to),
	}
}

// selection is some series, taken together.
type selection []series

func (all selection) timed(from, to int) (p pool) {
	for _, s := range all {
		for _, b := range s.between(from, to) {
			if len(b.timed) > 0 {
				p = append(p, b.timed)
			}
		}
	}
	return p
}

// total adds up the counts, and pools the waits for not-found.
func (all selection) total(from, to int) (sum bucket, absent pool) {
	for _, s := range all {
		for _, b := range s.between(from, to) {
			sum.count, sum.attempts, sum.gaveUp = sum.count+b.count, sum.attempts+b.attempts, sum.gaveUp+b.gaveUp
			sum.wrong, sum.missed, sum.right = sum.wrong+b.wrong, sum.missed+b.missed, sum.right+b.right
			sum.found, sum.hops, sum.hopsMax = sum.found+b.found, sum.hops+b.hops, max(sum.hopsMax, b.hopsMax)
			sum.excused += b.excused
			absent = append(absent, b.absent)
		}
	}
	return sum, absent
}

func (all selection) waits(from, to int) report.Waits {
	sum, _ := all.total(from, to)
	timed, worst := all.timed(from, to), all.worstWindow(from, to, 1)
	return report.Waits{
		Count: timed.count(), GaveUp: sum.gaveUp, Denied: sum.missed, ExcusedDenials: sum.excused,
		P50MS: timed.percentile(50), P99MS: timed.percentile(99),
		StormP99MS: worst.p99, WorstWindowS: worst.start, WorstWindowIn3S: worst.promptShare,
	}
}

// requests has windows that follow one another, so that its figures compare with those of earlier versions.
func (all selection) requests(from, to int) report.Requests {
	sum, absent := all.total(from, to)
	timed, worst := all.timed(from, to), all.worstWindow(from, to, windowSeconds)
	return report.Requests{
		Count: sum.count, Attempts: sum.attempts, Wrong: sum.wrong, Missed: sum.missed, GaveUp: sum.gaveUp,
		Timed: timed.count(), P50MS: timed.percentile(50), P99MS: timed.percentile(99),
		StormP99MS: worst.p99, WorstWindowFoundIn3S: worst.promptShare,
		Absent: absent.count(), AbsentP50MS: absent.percentile(50), AbsentP99MS: absent.percentile(99),
		HopsMean: ratio(sum.hops, sum.found), HopsMax: sum.hopsMax, RightPerS: ratio(sum.right, to-from),
	}
}

// worstWindow holds the highest p99 with its window's first second, and the lowest share of prompt answers.
type worstWindow struct {
	p99, promptShare float64
	start            int
}

// worstWindow moves a window on by step seconds at a time.
func (all selection) worstWindow(from, to, step int) worstWindow {
	before := make([]int, to-from+1) // How many requests come before each second.
	for i := range to - from {
		before[i+1] = before[i] + all.timed(from+i, from+i+1).count()
	}
	length := to - from
	if before[length] == 0 {
		return worstWindow{}
	}
	worst := worstWindow{promptShare: 1, start: from}
	for start := 0; start == 0 || start+windowSeconds-step < length; start += step {
		end := min(start+windowSeconds, length)
		for before[end]-before[start] < smallestWindow && end < length {
			end = min(end+step, length)
		}
		first := start // A small last window is pooled with what came before.
		for before[end]-before[first] < smallestWindow && first > 0 {
			first -= step
		}
		window := all.timed(from+first, from+end)
		for before[first+1] == before[first] {
			first++
		}
		// Many windows may reach the cap of 10 s. The worst of those has the fewest prompt answers.
		p99, share := window.percentile(99), window.promptShare()
		if p99 > worst.p99 || p99 == worst.p99 && share < worst.promptShare {
			worst.p99, worst.start = p99, from+first
		}
		worst.promptShare = min(worst.promptShare, share)
	}
	return worst
}
