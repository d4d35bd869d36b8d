package leafsearch

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// checkTimeout outlasts the wait for hosts that are silent, and callTimeout the longest round trip.
const checkTimeout, callTimeout = 10 * time.Second, safety.LongestRoundTrip + time.Second

// Doubt is a leaf to check.
type Doubt struct {
	ID skipplus.ID
	// Tellers are the hosts that have sent news of it. That may be of a goodbye which no other host has had,
	// so it is not found before they have spoken.
	Tellers []skipplus.ID
	// Since, unless it is long ago, is when the leaf must have run. It is called if no host knows that it has.
	Since base.Time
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
	// Lease is the word that has found it, or that has told of the goodbye of its last run.
	Lease wire.Lease
	// Heard is how long ago a host last heard it, or zero if none has.
	Heard base.Time
}

// Check asks about leaves for a watch. They must be in order.
// It asks no member, and goes by the newest word of both sites. A lease that is kept on time is enough, but for a Since.
// Each leaf is reported once, from a later Advance. Report must not start another check.
func (ss *Searches) Check(doubts []Doubt, report func(Finding)) {
	ss.check(doubts, report, checkTimeout, true)
}

// Call is a Check of leaves that one has just found by their leases. It is brief, and one site's call is enough.
func (ss *Searches) Call(doubts []Doubt, report func(Finding)) {
	ss.check(doubts, report, callTimeout, false)
}

func (ss *Searches) check(doubts []Doubt, report func(Finding), timeout base.Time, newest bool) {
	asked := search.RangeRequest{Tag: search.ByWatch.Tag(0), Timeout: timeout, Detailed: true}
	r := &request{asked: asked, isRange: true, report: report}
	r.fixed, r.questions = true, make([]question, len(doubts))
	for i, d := range doubts {
		q := newQuestion(d.ID)
		q.tellers, q.since, q.newest = d.Tellers, d.Since, newest
		r.questions[i] = q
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
		leased := q.verdict == held || q.verdict == metered
		// A lease from before its Since may last an hour, so its leaf gets only the time of a call.
		called := leased && q.since != base.LongAgo && ss.Self.Now >= r.began+callTimeout && !q.words.anyRunning()
		switch {
		case q.told.final():
		case q.verdict.final() || over || called:
			down := q.verdict == marked || q.verdict == absent
			r.report(Finding{
				Doubt: Doubt{q.id, q.tellers, q.since}, Up: q.verdict == found, Down: down, Held: leased,
				Marked: q.verdict == marked, Unheard: q.unheard(ss.Self.Now), Lease: q.lastWord(), Heard: q.heardAgo(ss.Self.Now),
			})
			q.verdict = max(q.verdict, marked) // so that it is asked about no more
			q.told = q.verdict
		default:
			open = true
		}
	}
	if !open {
		return base.Never
	}
	return min(next, r.deadline)
}

// findByNewest finds a leaf by the newest word that no goodbye cancels, once no other host is waited for.
func (q *question) findByNewest(now base.Time, waitedFor func(host skipplus.ID, briefly bool) bool) bool {
	var best *word
	for i := range q.words {
		w := &q.words[i]
		if w.state == wire.Running && w.stands(now) && q.words.leased(w) && (best == nil || w.outranks(best)) {
			best = w
		}
	}
	awaited := func(w word) bool { return !w.stands(now) && waitedFor(w.host, !slices.Contains(q.tellers, w.host)) }
	if best == nil || slices.ContainsFunc(q.words, awaited) {
		return false
	}
	// A host that the leaf has lost still has the lease of an earlier run. That counts only if it runs on, as a twin.
	if later := q.words.laterRun(best); later != nil && !best.whole.Twin.IsValid() {
		best.state, best.againAt = wire.Calling, now+wire.TellWithin
		q.since = max(q.since, later.heardAt)
		return false
	}
	q.findBy(*best.whole, best.heardAt)
	return true
}

// outranks prefers the later run, and of one run a word with an address, which only one site may see.
func (w *word) outranks(other *word) bool {
	addressed := w.whole.Address.IsValid()
	if w.boot == other.boot && addressed != other.whole.Address.IsValid() {
		return addressed
	}
	return w.heardAt > other.heardAt
}

func (all words) anyRunning() bool {
	return slices.ContainsFunc(all, func(w word) bool { return w.state == wire.Running })
}

// laterRun returns a word of another run that has been heard since a word's, or nil.
func (all words) laterRun(w *word) *word {
	for i, other := range all {
		if other.boot != w.boot && other.boot != 0 && other.heardAt > w.heardAt {
			return &all[i]
		}
	}
	return nil
}

// lastWord returns the one that has found the leaf, or else the goodbye of its last run, if there is one.
func (q *question) lastWord() wire.Lease {
	for i, w := range q.words {
		if q.verdict != found && w.state == wire.GaveUp && q.words.laterRun(&q.words[i]) == nil {
			return *w.whole
		}
	}
	return q.lease
}

func (q *question) unheard(now base.Time) []skipplus.ID {
	if q.verdict != marked {
		return nil
	}
	return slices.DeleteFunc(q.hosts.All(), func(host skipplus.ID) bool { return q.words.of(host).stands(now) })
}
