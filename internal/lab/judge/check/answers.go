package check

import (
	"fmt"
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// timeoutRounding allows for a record that holds timeouts in whole milliseconds.
const timeoutRounding = time.Millisecond

func describe(r scenario.Request) string {
	if r.IsRange {
		return fmt.Sprintf("request %d, range %s to %s from %s,", r.Row+1, r.Range.From, r.Range.To, r.Origin)
	}
	return fmt.Sprintf("request %d, lookup of %s from %s,", r.Row+1, r.Range.From, r.Origin)
}

func (f *finding) during(a *record.Attempt) span {
	return span{a.Sent, a.Answered}.widened(f.clockError)
}

// wrongf reports an answer that breaks a promise.
func (j *requestJudge) wrongf(promise string, r *record.Request, a *record.Attempt, f *finding, format string, args ...any) {
	f.wrong = true
	kind := report.Denial
	if promise == "P1" || promise == "L1" {
		kind = report.Wrong
	}
	j.requestBrokef(r.Request, promise, kind, a.Answered, "sent at %v, %s", a.Sent, fmt.Sprintf(format, args...))
}

// judgeDeadlineOf is P1's "every request ends by its deadline, less any time for which the agent was kept from running".
func (j *requestJudge) judgeDeadlineOf(r *record.Request, a *record.Attempt, f *finding, slack time.Duration) {
	deadline := a.Sent + a.Timeout + max(slack, a.Stalled) + timeoutRounding
	if a.Outcome != record.NoAnswer && a.Answered <= deadline {
		return
	}
	if j.lives[f.origin].awake.cover(span{a.Sent, min(a.Answered, deadline)}.widened(f.clockError)) {
		j.requestBrokef(r.Request, "P1", report.Late, a.Answered, "sent at %v with a timeout of %v, had no answer after %v though its origin ran",
			a.Sent, a.Timeout, min(a.Answered, deadline)-a.Sent)
	}
}

func (j *requestJudge) judgeLookup(r *record.Request, a *record.Attempt, f *finding) {
	j.judgeHops(r, a, f)
	switch a.Outcome {
	case record.Found:
		if len(a.Gateways) != 1 || a.Gateways[0].ID != r.Range.From {
			j.wrongf("P1", r, a, f, "found %v, which is not that gateway", a.Gateways)
			return
		}
		j.judgeListed(r, a, f, a.Gateways[0])
	case record.NotFound:
		j.judgeNotFound(r, a, f)
	case record.Complete:
		j.wrongf("P1", r, a, f, "was answered like a range")
	default:
	}
}

// judgeListed is P1: a returned gateway ran at that address at some moment of the attempt.
func (j *requestJudge) judgeListed(r *record.Request, a *record.Attempt, f *finding, p scenario.Pointer) {
	if place, inFleet := j.places[p.ID]; !inFleet || !j.atHome(place, p.Slot) && !j.lives[place].mayHaveRunAt(p.Slot, f.during(a)) {
		j.wrongf("P1", r, a, f, "returned %s at slot %d, where it did not run then", p.ID, p.Slot)
	}
}

func (c *checker) atHome(gateway int32, slot scenario.Slot) bool {
	return slot != scenario.NoSlot && c.homes[gateway] == slot
}

// loopHops is far above the 6 hops that SKIP+ takes among 60,000, and below where a gateway drops a lookup.
const loopHops = 16

// judgeHops is P3's bound when stable, and P6's freedom from loops at any time. The record has no paths,
// so a lookup is held to have looped if it took more hops than a path without a loop has use for.
func (j *requestJudge) judgeHops(r *record.Request, a *record.Attempt, f *finding) {
	if a.Hops == 0 {
		return
	}
	if a.Hops >= len(j.ids) || a.Hops > loopHops && !j.mayHaveWalked(r, a, f) {
		j.requestBrokef(r.Request, "P6", report.Detour, a.Answered, "took %d hops among %d gateways, so it looped", a.Hops, len(j.ids))
		return
	}
	size := j.epochs[j.epochAt(a.Sent)].sizeAround(f.origin)
	if limit := 3 * math.Log2(float64(size)); float64(a.Hops) > limit && j.exact.cover(f.during(a)) {
		j.requestBrokef(r.Request, "P3", report.Detour, a.Answered, "took %d hops in a stable overlay of %d, over %.1f", a.Hops, size, limit)
	}
}

// mayHaveWalked allows for an overlay that is still little more than a line, on which each hop came nearer.
func (j *requestJudge) mayHaveWalked(r *record.Request, a *record.Attempt, f *finding) bool {
	target, _ := j.within(r.Range)
	return a.Hops <= int(max(target-f.origin, f.origin-target))+1 && j.inUpheaval(f.origin, f.during(a), 1)
}

func (j *requestJudge) judgePage(r *record.Request, a *record.Attempt, f *finding) {
	page := skipplus.Range{From: a.From, To: r.Range.To}
	if a.Outcome == record.Found || a.Outcome == record.NotFound {
		j.wrongf("P1", r, a, f, "was answered like a lookup")
		return
	}
	if a.Outcome == record.Complete && a.More {
		if a.Next <= page.From || a.Next > page.To {
			j.wrongf("P1", r, a, f, "named %s as the next page, which does not lie ahead", a.Next)
			return
		}
		page.To = a.Next - 1
	}
	for i, p := range a.Gateways {
		if !page.Contains(p.ID) || i > 0 && p.ID <= a.Gateways[i-1].ID {
			j.wrongf("P1", r, a, f, "listed %s twice, out of order or outside its page", p.ID)
			return
		}
		j.judgeListed(r, a, f, p)
	}
	if a.Outcome == record.Complete {
		j.judgeOmissions(r, a, f, page)
	}
	if a.Outcome != record.Complete || f.missed || a.Answered-a.Sent > promptAnswer {
		j.noteRefusedRange(a, f)
	}
}

// judgeOmissions looks at each gateway that a complete page leaves out.
func (j *requestJudge) judgeOmissions(r *record.Request, a *record.Attempt, f *finding, page skipplus.Range) {
	listed := a.Gateways
	for place, end := j.within(page); place < end; place++ {
		for len(listed) > 0 && listed[0].ID < j.ids[place] {
			listed = listed[1:]
		}
		if len(listed) > 0 && listed[0].ID == j.ids[place] {
			continue
		}
		if promise := j.judgeDenial(r, a, f, place); promise != "" {
			j.wrongf(promise, r, a, f, "was complete without %s, %s", j.ids[place], j.standing(place, a.Sent, f))
			break
		}
	}
}

// noteRefusedRange times how long ranges take to be complete again. Long after
// a fault, a first refusal is ordinary loss: an outage that old refuses twice.
// Each 3 s for which an attempt is kept waiting count as a refusal.
func (j *requestJudge) noteRefusedRange(a *record.Attempt, f *finding) {
	const recently = 2*promptAnswer + time.Second
	f.refusals += max(1, int((a.Answered-a.Sent)/promptAnswer))
	if !j.lives[f.origin].awake.cover(f.during(a)) {
		return
	}
	for i, phase := range j.scenario.Phases {
		telling := f.refusals > 1 || f.missed || a.Answered < phase.LastFault+recently
		if telling && (span{phase.From, phase.To}).covers(instant(a.Answered)) {
			j.lastRefusedRange[i] = max(j.lastRefusedRange[i], a.Answered)
		}
	}
}
