package check

import (
	"cmp"
	"fmt"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

func (j *requestJudge) judgeNotFound(r *record.Request, a *record.Attempt, f *finding) {
	if reason := j.unearned(f.origin, r.Range.From, f.during(a), j.links.Stretch(r.Request)); reason != "" {
		f.denied = true
		j.wrongf("P8", r, a, f, "was not found %s", reason)
		return
	}
	target, inFleet := j.places[r.Range.From]
	if !inFleet {
		return
	}
	if promise := j.judgeDenial(r, a, f, target); promise != "" {
		j.wrongf(promise, r, a, f, "was not found, though it was %s", j.standing(target, a.Sent, f))
	}
}

// judgeDenial is P4 and P8, for a not-found or a gap in a complete range. It returns the promise that broke, if any.
// Denying a gateway whose join is overdue breaks none, and still counts against the measure. Withdrawing
// a join excuses nothing, or else a gateway could escape P8 by giving up.
func (c *checker) judgeDenial(r *record.Request, a *record.Attempt, f *finding, target int32) (promise string) {
	l, during := &c.lives[target], f.during(a)
	if !a.Partitioned && c.owesMark(f.origin, target, during, c.links.Stretch(r.Request)) {
		f.denied, f.unmarked = true, true
		return "P8"
	}
	if !l.awake.cover(during) || c.partitioned(f.origin, target, during) {
		if !l.acknowledged.cover(during) || !c.deniedTooSoon(f.origin, target, during, c.links.Stretch(r.Request)) {
			return ""
		}
		f.denied = true
		return "P8"
	}
	if !l.counted.cover(during) {
		return ""
	}
	stretch := c.links.Stretch(r.Request)
	f.missed = f.missed || l.acknowledged.cover(during) && !c.blocked(f.origin, target, during)
	if excuse := c.excuseDenial(f.origin, target, during, stretch); excuse != "" {
		f.excuse = cmp.Or(f.excuse, excuse)
		return ""
	}
	switch f.denied = true; {
	case !l.joinedBy(during.from):
		return ""
	case c.rested(during), r.IsRange && c.exact.cover(during):
		return "P4"
	default:
		return "P8"
	}
}

func (c *checker) excuseDenial(origin, target int32, during span, stretch scenario.Stretch) report.Excuse {
	to, recent := &c.lives[target], lately(during, stretch)
	// A gateway that restarts is never denied once it is acknowledged, whatever befell it before.
	thisRun := to.sinceBoot(recent, during.from)
	switch {
	case !c.connected(origin, target, during):
		return report.DeniedWhileCutOff
	case c.walledOff(origin, target, during):
		return report.DeniedBehindBlock
	case to.badLink.touch(during):
		return report.DeniedOnBadLink
	case c.upheavalExcusesDenial(origin, target, during, stretch):
		return report.DeniedInUpheaval
	case c.exact.cover(during):
		// What follows is time to recover, and the fleet has.
		return ""
	case to.shaken.touch(thisRun):
		return report.DeniedAfterOwnOutage
	case to.badLink.touch(thisRun):
		return report.DeniedOnBadLink
	case c.walledOff(origin, target, recent), c.onlyLinkFailed(origin, target, during, thisRun):
		return report.DeniedBehindBlock
	default:
		return ""
	}
}

// connected reports whether two gateways belonged in one overlay throughout.
func (c *checker) connected(a, b int32, during span) bool {
	epochs := c.epochsOver(during)
	for i := range epochs {
		if epochs[i].separates(a, b) {
			return false
		}
	}
	return true
}

// rested reports whether the whole fleet had had no fault for 30 s. That
// excuses nothing: it only tells a breach of P4 from one of P8 or P9.
func (c *checker) rested(during span) bool {
	e, recent := &c.epochs[c.epochAt(during.to)], lately(during, 1)
	return (e.calm || !e.burst.touches(recent)) && !c.troubled.touch(recent)
}

// standing words a findable gateway's state, for a violation's detail.
func (c *checker) standing(gateway int32, at time.Duration, f *finding) string {
	switch held := c.lives[gateway].acknowledged.lastFrom(at); {
	case f.unmarked:
		return "live beyond a cut, with no mark from an origin that had marked an answer since the cut began"
	case held.to <= at:
		return fmt.Sprintf("live, and had withdrawn its join at %v for no fault of its own", held.to)
	case held.from > 0:
		return fmt.Sprintf("live and acknowledged since %v", held.from)
	default:
		return "live and acknowledged from the start"
	}
}
