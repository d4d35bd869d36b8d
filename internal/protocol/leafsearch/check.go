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

// Finding is what a check has found of one leaf.
type Finding struct {
	ID skipplus.ID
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
func (ss *Searches) Check(ids []skipplus.ID, report func(Finding)) {
	r := &request{
		asked: search.RangeRequest{Tag: TagBit, Timeout: checkTimeout, Detailed: true}, isRange: true, report: report,
	}
	r.fixed, r.questions = true, make([]question, len(ids))
	for i, id := range ids {
		r.questions[i] = question{id: id, began: base.Never}
	}
	ss.requests.questions += len(ids)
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
				ID: q.id, Up: q.verdict == found, Down: down, Held: leased, Marked: q.verdict == marked,
				Unheard: q.unheard(ss.Self.Now), Lease: q.lease, Heard: q.heard,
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

func (q *question) unheard(now base.Time) []skipplus.ID {
	if q.verdict != marked {
		return nil
	}
	return slices.DeleteFunc(q.hosts.All(), func(host skipplus.ID) bool { return q.words.of(host).stands(now) })
}
