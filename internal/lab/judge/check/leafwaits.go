package check

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A host needs so many keep-alives in 25 s to tell a death from the loss of its link: fewPerHost if it can
// call other leaves, and else densePerHost.
const fewPerHost, densePerHost = 16, 100

// mayAsk reports whether nothing that names an origin lets it be refused.
func (j *leafJudge) mayAsk(origin int32, during span) bool {
	if !j.lives[origin].findable(during) {
		return false
	}
	if j.roles[origin].IsLeaf() && !j.callable(origin, origin, during) {
		return false
	}
	recent := lately(during, 1)
	return !slices.ContainsFunc(j.standIns(origin, during), func(member int32) bool {
		l := &j.members.lives[member]
		return l.troubled.touch(recent) || l.adrift.touch(recent) || j.members.inUpheaval(member, during, 1)
	})
}

// callable is L4's first part: some site must be able to call the leaf for this origin.
func (j *leafJudge) callable(origin, leaf int32, during span) bool {
	t, keepalive := &j.truth, j.settings.Keepalive
	forgets := j.roles[leaf] == scenario.NAT && j.settings.NATTimeout <= keepalive+time.Second
	own := t.rough[leaf].touch(during.since(leafRecovers)) || t.junk[leaf].touch(during.since(keepalive+leafRecovers))
	moved := t.moved[leaf].touch(during.since(keepalive + calledAfterKeepalive))
	if forgets || own || moved || j.settings.MonthlyMB > 0 || !j.lives[leaf].findable(during) {
		return false
	}
	// A host that has had junk cannot know where a leaf is, until that next calls.
	// Nor can one that has lost its disk, if it has lost the neighbors that knew too.
	renewal := during.since(max(calledAfterReturn, keepalive+calledAfterKeepalive))
	bereft := t.upset.touch(renewal.since(keepalive + deniedAfterKeepalive))
	forgot := func(host int32) bool { return bereft && t.wiped[host].touch(renewal) || t.junk[host].touch(renewal) }
	if slices.ContainsFunc(j.hostsOf(leaf), forgot) {
		return j.siteServes(origin, leaf, renewal, leaf)
	}
	return j.siteServes(origin, leaf, during.since(calledAfterReturn), leaf)
}

// deniableAt returns from when L3 demands the denial of a leaf that does not run in a span, or forever if it may run.
func (j *leafJudge) deniableAt(leaf int32, during span) time.Duration {
	l, keepalive, at := &j.lives[leaf], j.settings.Keepalive, longAgo
	for _, run := range l.boots {
		if run.from > during.to {
			break
		}
		if run.to >= during.from {
			return forever
		}
		// The goodbye goes only to the holders, and one of those must remember it.
		heard := span{run.to, during.to}.since(keepalive + deniedAfterKeepalive)
		switch {
		case j.mayHaveLostSite(leaf, run.to):
			at = max(at, run.to+keepalive+slowDeniedAfterKeepalive)
		case l.goodbyes.touch(instant(run.to)) && j.bothServe(leaf, heard, leaf):
			at = max(at, run.to+deniedAfterGoodbye)
		default:
			at = max(at, run.to+keepalive+deniedAfterKeepalive)
		}
	}
	return at
}

// judgeWait is L3 and L4 for a request that was refused, or for a lookup that was answered late.
func (j *leafJudge) judgeWait(r *record.Request, f *finding) {
	last := &r.Attempts[len(r.Attempts)-1]
	during, gaveUp := span{r.At, last.Answered}.widened(f.clockError), last.Outcome <= record.Retry
	first, end := j.within(r.Range)
	late := !r.IsRange && last.Outcome != record.Found && last.Answered-r.At > promptAnswer
	prompt := !gaveUp && !late
	if prompt || end-first > record.PageLimit {
		return
	}
	promise, owedAt := "L4", longAgo
	for _, leaf := range j.leavesIn(r.Range) {
		if !j.callable(f.origin, leaf, during) {
			promise, owedAt = "L3", max(owedAt, j.deniableAt(leaf, during))
		}
	}
	overdue := promise == "L3" && late && last.Answered > owedAt+time.Second && j.owesPromptly(r, f.origin, during)
	excuse := j.excuseWait(r, f.origin, during)
	if excuse == "" && owedAt > r.At && !overdue {
		excuse = report.RefusedForLeaf
	}
	failed := gaveUp || overdue
	switch {
	case excuse == "" && failed:
		j.requestBrokef(r.Request, promise, report.Refusal, last.Answered,
			"sent at %v, had no definite answer for %v, though a site was in order",
			r.At, (last.Answered - r.At).Round(time.Millisecond))
	case gaveUp && j.lives[f.origin].awake.cover(during):
		j.report.Excuses[excuse]++
	}
}

// owesPromptly holds a lookup to its time only while the members, whose denial it needs too, are at rest.
// Hosts need not be, as long as one site is sure.
func (j *leafJudge) owesPromptly(r *record.Request, origin int32, during span) bool {
	leaf := j.places[r.Range.From]
	sure := j.surelyListensFor(origin, leaf, 0, during) || j.surelyListensFor(origin, leaf, 1, during)
	return j.members.rested(during) || sure && !j.truth.restless.touch(lately(during, 1))
}

func (j *leafJudge) excuseWait(r *record.Request, origin int32, during span) report.Excuse {
	if !j.mayAsk(origin, during) {
		return report.RefusedAfterOwnFault
	}
	unserved := func(leaf int32) bool { return !j.siteServes(origin, leaf, lately(during, 1)) }
	if slices.ContainsFunc(j.leavesIn(r.Range), unserved) {
		return report.RefusedForLeaf
	}
	first, end := j.members.within(r.Range)
	for _, member := range j.standIns(origin, during) {
		asked := *r
		asked.Origin = j.members.ids[member]
		if excuse := j.members.excuseRefusal(&asked, member, first, end, during); excuse != "" {
			return excuse
		}
	}
	return ""
}

// judgeMark is L4's second part. The members' own marks are not judged.
// An answer that denies no leaf has no other cause for one.
func (j *leafJudge) judgeMark(r *record.Request, a *record.Attempt, f *finding) {
	if !a.Partitioned {
		return
	}
	j.report.Leaves.Marked++
	during := f.during(a)
	if j.truth.upset.touch(during.since(membersRecover)) || !j.mayAsk(f.origin, during) {
		return
	}
	denied := j.deniedBy(r, a)
	if a.More && j.roles[f.origin].IsLeaf() {
		// The host may have cut the page to a datagram, and kept the mark of the whole.
		denied = append(denied, j.leavesIn(skipplus.Range{From: a.Next, To: r.Range.To})...)
	}
	for _, leaf := range denied {
		if !j.surelyListensFor(f.origin, leaf, 0, during) && !j.surelyListensFor(f.origin, leaf, 1, during) {
			return
		}
	}
	j.requestBrokef(r.Request, "L4", report.Mark, a.Answered,
		"sent at %v, was marked, though a site had long been in order or it denied no leaf", a.Sent)
}

// surelyListensFor reports whether a site has had all that it needs to be sure that a leaf does not run.
func (j *leafJudge) surelyListensFor(origin, leaf int32, site int, during span) bool {
	t, keepalive := &j.truth, j.settings.Keepalive
	long := during.since(keepalive + unmarkedAfterKeepalive)
	needed := fewPerHost
	if t.forgotten.touch(long.since(keepalive)) || j.settings.NATTimeout <= keepalive || j.settings.MonthlyMB > 0 {
		needed = densePerHost
	}
	hosts := j.sites[leaf][site]
	if !j.hearsAtLeast(leaf, needed) || slices.ContainsFunc(hosts, func(host int32) bool { return t.thin[host].touch(long) }) {
		return false
	}
	// The other site may have said that the leaf had lost this one, and been unable to take that back.
	lastRan := j.lives[leaf].awake.lastFrom(during.to).to
	before := instant(min(lastRan, during.to)).since(keepalive + unmarkedAfterKeepalive)
	neverLost := j.allServe(hosts, before, leaf) && !t.rough[leaf].touch(before)
	return j.allServe(hosts, long, j.askersFor(origin)...) && neverLost
}
