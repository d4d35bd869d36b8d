package check

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// refusal is a request that ran out of patience, with no fault to excuse it.
type refusal struct {
	request scenario.Request
	during  span
	origin  int32
}

// noteRefusal is P4 and P9, for a lookup or a range of up to a page that never got a definite answer.
func (j *requestJudge) noteRefusal(r *record.Request, origin int32, during span) {
	first, end := j.within(r.Range)
	if !j.lives[origin].awake.cover(during) || end-first > record.PageLimit {
		return
	}
	if excuse := j.excuseRefusal(r, origin, first, end, during); excuse != "" {
		j.report.Excuses[excuse]++
	} else {
		j.refused = append(j.refused, refusal{r.Request, during, origin})
	}
}

func (c *checker) excuseRefusal(r *record.Request, origin, first, end int32, during span) report.Excuse {
	stretch := c.links.Stretch(r.Request)
	recent := lately(during, stretch)
	named := func(gateway int32) bool {
		l := &c.lives[gateway]
		return l.troubled.touch(recent) || l.adrift.touch(recent) || l.outOfSight(during.to)
	}
	if named(origin) || !r.IsRange && first < end && named(first) {
		return report.RefusedAfterOwnFault
	}
	for member := first; r.IsRange && member < end; member++ {
		if l := &c.lives[member]; l.onsets.touch(recent) || l.adrift.touch(recent) || l.starvedSilences.touch(instant(during.from)) {
			return report.RefusedAfterMemberFault
		}
	}
	switch {
	case c.inUpheaval(origin, during, stretch):
		return report.RefusedInUpheaval
	case c.lives[origin].alone.touch(recent), !c.hasCompany(origin, during):
		return report.RefusedAlone
	default:
		return ""
	}
}

// hasCompany reports whether any other gateway was there to ask throughout. Without one, P8 allows no not-found.
func (c *checker) hasCompany(origin int32, during span) bool {
	for other := range int32(len(c.ids)) {
		l := &c.lives[other]
		if other != origin && l.awake.cover(during) && l.counted.cover(during) && c.reachable(origin, other, during) && c.connected(origin, other, during) {
			return true
		}
	}
	return false
}

// judgeRefusals waits until the whole load is known, since an origin that asks too much may be refused.
func (j *requestJudge) judgeRefusals() {
	for _, r := range j.refused {
		if j.demand.peak(r.origin, r.during) > j.capacity(r.origin) {
			j.report.Excuses[report.RefusedOverBudget]++
			continue
		}
		promise := "P9"
		if j.rested(r.during) {
			promise = "P4"
		}
		j.requestBrokef(r.request, promise, report.Refusal, r.during.to, "sent at %v, was refused for %v, with no recent fault at either end",
			r.request.At, (r.during.to - r.during.from).Round(time.Second))
	}
}

const (
	demandPeriod = 5 * time.Second
	// lookupBytes is about what a lookup or its answer takes in a datagram of its own.
	lookupBytes = 100
)

// demand is what each origin asked in each demandPeriod, in lookups. A range weighs as much as its answer.
type demand [][]uint32

func (d demand) add(origin int32, at time.Duration, members int32) {
	period := int(at / demandPeriod)
	if missing := period + 1 - len(d[origin]); missing > 0 {
		d[origin] = append(d[origin], make([]uint32, missing)...)
	}
	d[origin][period] += uint32(1 + min(members, record.PageLimit)*pointerBytes/lookupBytes)
}

// peak is the highest rate a second, from when the oldest request that still retried was sent.
func (d demand) peak(origin int32, during span) float64 {
	from, to := int(max(during.from-record.Patience, 0)/demandPeriod), int(during.to/demandPeriod)
	return float64(slices.Max(d[origin][from:min(to+1, len(d[origin]))])) / demandPeriod.Seconds()
}

// capacity is the lookups a second that a gateway's budget and link carry.
func (c *checker) capacity(gateway int32) float64 {
	budget := c.budgets[gateway]
	rate := float64(budget.Datagrams) / budget.Round.Seconds()
	if kbit := c.links.PathAt(int(gateway), 0).Own.KbitPerSecond; kbit > 0 {
		rate = min(rate, kbit*1000/8/lookupBytes)
	}
	return rate
}
