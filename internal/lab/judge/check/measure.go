package check

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// idleAfter is how long after the last request or fault a fleet counts as idle.
const idleAfter = record.Patience

// second is a second of the timeline, with what only the checker needs.
type second struct {
	report.Second
	changesNeeded int
	anyBusy       bool
}

func (c *checker) secondIndex(at time.Duration) int {
	return int(min(max(at/time.Second, 0), time.Duration(len(c.seconds)-1)))
}

// secondAt returns a second that nobody reads for a time after the run.
func (c *checker) secondAt(at time.Duration) *second {
	if at >= time.Duration(len(c.seconds))*time.Second {
		return &second{}
	}
	return &c.seconds[c.secondIndex(at)]
}

func (c *checker) secondsOver(during span) []second {
	return c.seconds[c.secondIndex(during.from) : c.secondIndex(max(during.from, during.to))+1]
}

// measure fills in the report's figures.
func (c *checker) measure(requests *requestJudge) {
	r := c.report
	all := traffic(slices.Collect(maps.Values(requests.byTag)))
	all.sort()
	r.Traffic, r.ByTag = all.figures(0, len(c.seconds)), map[string]report.Traffic{}
	for tag, tagged := range requests.byTag {
		r.ByTag[tag] = traffic{tagged}.figures(0, len(c.seconds))
	}
	for i, phase := range c.scenario.Phases {
		r.Phases = append(r.Phases, c.measurePhase(phase, all, requests.lastRefusedRange[i]))
	}
	r.Peak.Pointers = max(r.Peak.Pointers, r.Peak.StableNeighbors)
	r.Joins, r.FirstJoins = c.measureJoins(span{0, forever}, false), c.measureJoins(span{0, forever}, true)
	r.IdleBytesPerGatewayS = c.measureIdle()
	c.markFaults()
	for i, s := range c.seconds {
		s.TimeS, r.BytesSent = i, r.BytesSent+s.Bytes
		p99 := func(kinds ...kind) *float64 {
			if w := all.of(kinds...).timed(i, i+1); w.count() > 0 {
				return new(w.percentile(99))
			}
			return nil
		}
		s.AnswerP99MS, s.LiveP99MS, s.NotFoundP99MS = p99(answerKinds...), p99(liveID), p99(deadID, absentID)
		s.FeederP99MS, s.LeftOut = p99(wholeFeeder, damagedFeeder), all.of(leftOutKinds...).timed(i, i+1).count()
		if w := all.of(answerKinds...).timed(i, i+1); w.count() > 0 {
			s.AnsweredIn3S = new(w.promptShare())
		}
		if w := all.of(allLookups).timed(i, i+1); w.count() > 0 {
			s.LookupP50MS, s.LookupP99MS, s.FoundIn3S = new(w.percentile(50)), new(w.percentile(99)), new(w.promptShare())
		}
		if w := all.of(allRanges).timed(i, i+1); w.count() > 0 {
			s.RangeP99MS, s.CompleteIn3S = new(w.percentile(99)), new(w.promptShare())
		}
		r.Timeline = append(r.Timeline, s.Second)
	}
}

func (c *checker) measurePhase(phase scenario.Phase, requests traffic, lastRefusedRange time.Duration) report.Phase {
	index, lastFault := c.epochOf(phase)
	e, from, to := &c.epochs[index], c.secondIndex(phase.From), c.secondIndex(max(phase.From, phase.To-1))+1
	since := func(at time.Duration) *float64 {
		if at == forever || lastFault > c.end {
			return nil
		}
		return new(scenario.Millis(max(at-lastFault, 0)))
	}
	if lastRefusedRange > max(phase.To-time.Second, phase.From) {
		lastRefusedRange = forever
	}
	p := report.Phase{
		Name: phase.Name, FromMS: scenario.Millis(phase.From), ToMS: scenario.Millis(phase.To),
		RepairMS: since(e.exactFrom), DrainMS: since(e.drainedAt), RangesCompleteMS: since(lastRefusedRange),
		Overlays: len(e.sizes), Joins: c.measureJoins(span{phase.From, phase.To}, false), Traffic: requests.figures(from, to),
	}
	bytes, gatewaySeconds := 0, 0
	for _, s := range c.seconds[from:to] {
		p.NeighborChanges += s.NeighborChanges
		p.NeighborChangesNeeded += s.changesNeeded
		bytes, gatewaySeconds = bytes+s.Bytes, gatewaySeconds+s.Running
	}
	p.BytesPerGatewayS = ratio(bytes, gatewaySeconds)
	return p
}

// newAt reports whether the gateway's id had never been acknowledged by then.
func (l *life) newAt(at time.Duration) bool {
	return !slices.ContainsFunc(l.boots, func(b boot) bool { return b.acknowledgedAt < at })
}

// measureJoins covers the starts within a span. A cold fleet starts at t=0.
func (c *checker) measureJoins(within span, onlyFirst bool) (joins report.Joins) {
	var all waits
	for i := range c.lives {
		for _, b := range c.lives[i].boots {
			from := max(b.from, 0)
			if b.acknowledgedAt == longAgo || !within.covers(instant(from)) || c.lives[i].outOfSight(from) || onlyFirst && !c.lives[i].newAt(from) {
				continue
			}
			if joins.Count++; b.acknowledgedAt == forever {
				joins.Unacknowledged++
			} else {
				all.add(max(b.acknowledgedAt-from, 0))
			}
		}
	}
	slices.Sort(all)
	sorted := pool{all}
	joins.P50MS, joins.P99MS, joins.MaxMS = sorted.percentile(50), sorted.percentile(99), sorted.percentile(100)
	return joins
}

// measureIdle covers the seconds with exact tables and no recent request or fault.
func (c *checker) measureIdle() *float64 {
	bytes, gatewaySeconds := 0, 0
	for i, s := range c.seconds {
		during := span{time.Duration(i) * time.Second, time.Duration(i+1)*time.Second - 1}
		e := &c.epochs[c.epochAt(during.to)]
		asked := slices.ContainsFunc(c.secondsOver(span{during.from - idleAfter, during.to}), func(s second) bool { return s.Requests > 0 })
		if !asked && c.exact.cover(during) && (e.calm || during.from >= e.quiet.from+idleAfter) {
			bytes, gatewaySeconds = bytes+s.Bytes, gatewaySeconds+s.Running
		}
	}
	if gatewaySeconds == 0 {
		return nil
	}
	return new(ratio(bytes, gatewaySeconds))
}

func (c *checker) markFaults() {
	places := map[report.FaultMark]int{}
	for _, f := range c.faults {
		kind := report.FaultMark{TimeS: c.secondIndex(f.seen.from), Op: string(f.Op)}
		if _, marked := places[kind]; !marked {
			places[kind], c.report.Faults = len(c.report.Faults), append(c.report.Faults, kind)
		}
		c.report.Faults[places[kind]].Count++
	}
}
