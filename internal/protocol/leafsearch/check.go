package leafsearch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// checkTimeout outlasts the wait for hosts that are silent.
const checkTimeout = 10 * time.Second

// Doubt is a leaf to check.
type Doubt struct {
	ID skipplus.ID
	// Tellers are the hosts that have sent news of it. That may be of a goodbye which no other host has had,
	// so it is not found before they have spoken.
	Tellers []skipplus.ID
}

// Finding is what a check has found of one leaf.
type Finding struct {
	Doubt
	// Up and Down are both false if the time ran out. Held then says that the leaf has a lease, and does not answer.
	Up, Down, Held bool
	// Marked, with Down, says that no site is sure.
	Marked bool
	// Unheard, with Marked, are its hosts that have not answered.
	Unheard []skipplus.ID
	// Lease is the word that has found it, or that has told of its goodbye.
	Lease wire.Lease
	// Heard is how long ago a host last heard it, or zero if none has.
	Heard base.Time
}

// Check asks about leaves for a watch. They must be in order.
// It asks no member, and has no leaf called that keeps its lease on time.
// Each leaf is reported once, from a later Advance. Report must not start another check.
func (ss *Searches) Check(doubts []Doubt, report func(Finding)) {
	asked := search.RangeRequest{Tag: search.ByWatch.Tag(0), Timeout: checkTimeout, Detailed: true}
	r := &request{asked: asked, isRange: true, report: report}
	r.fixed, r.questions = true, make([]question, len(doubts))
	for i, d := range doubts {
		r.questions[i] = question{id: d.ID, tellers: d.Tellers, began: base.Never}
	}
	ss.requests.questions += len(doubts)
	ss.open(r)
	r.members = members{asked: true, answeredAt: r.began}
}

// stepCheck reports what has been decided, and returns when it is next needed, or never.
func (ss *Searches) stepCheck(r *request) base.Time {
	next, over, open := ss.canvass(r), ss.Self.Now >= r.deadline, false
	for i := range r.questions {
		q := &r.questions[i]
		switch {
		case q.told.final():
		case q.verdict.final() || over:
			q.told = q.verdict
			down := q.verdict == marked || q.verdict == absent
			leased := q.verdict == held || q.verdict == metered
			r.report(Finding{
				Doubt: Doubt{q.id, q.tellers}, Up: q.verdict == found, Down: down, Held: leased,
				Marked: q.verdict == marked, Unheard: q.unheard(ss.Self.Now), Lease: q.lease, Heard: q.heardAgo(ss.Self.Now),
			})
		default:
			open = true
		}
	}
	if !open {
		return base.Never
	}
	return min(next, r.deadline)
}

// findAfterTellers finds a leaf by a word that no goodbye cancels, once no teller is waited for.
func (q *question) findAfterTellers(now base.Time, waitedFor func(host skipplus.ID, briefly bool) bool) bool {
	i := slices.IndexFunc(q.words, func(w word) bool { return w.running != nil && w.stands(now) && q.words.leased(&w) })
	awaited := func(host skipplus.ID) bool {
		return q.hosts.Has(host) && !q.words.of(host).stands(now) && waitedFor(host, false)
	}
	if i < 0 || slices.ContainsFunc(q.tellers, awaited) {
		return false
	}
	q.findBy(*q.words[i].running)
	return true
}

// heardAgo counts the time for which the verdict has waited, as for a host that has failed.
func (q *question) heardAgo(now base.Time) base.Time {
	if q.heard == 0 || q.verdict == found {
		return q.heard
	}
	return q.heard + now - q.heardAsOf
}

func (q *question) unheard(now base.Time) []skipplus.ID {
	if q.verdict != marked {
		return nil
	}
	return slices.DeleteFunc(q.hosts.All(), func(host skipplus.ID) bool { return q.words.of(host).stands(now) })
}
