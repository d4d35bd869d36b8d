package search

import (
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
)

// Rates of a gateway's own requests, in budgets.
const (
	// Up to lavishLoad each is sent twice and with receipts.
	lavishLoad = 0.15
	// Up to fewRequestsLoad they are never refused for the queue of others' queries.
	fewRequestsLoad = 0.08
)

// So many requests in a row, none later than streakGap after the last, show how the overlay is doing now.
const (
	tellingStreak = 2
	streakGap     = 500 * time.Millisecond
)

// thrift measures what this gateway's own clients ask.
type thrift struct {
	rate base.Rate
	// streak counts the requests that came in quick succession since a query last had to be sent again.
	streak uint8
}

func (t *thrift) count(now base.Time) {
	if (now - t.rate.At).Abs() > streakGap {
		t.streak = 0
	}
	t.streak = min(t.streak, tellingStreak) + 1
	t.rate.Add(now, 1)
}

// mayBeLavish reports whether a new request is worth copies and receipts, and can afford them.
// On a local network they more than double its cost, and a busy origin learns of trouble at once without them.
func (ss *Searches) mayBeLavish() bool {
	needless := ss.Pacer.Local() && ss.thrift.streak > tellingStreak
	return !needless && ss.Pacer.Budgets(&ss.thrift.rate) <= lavishLoad && !ss.Replier.Busy() && !ss.Pacer.Distrusted()
}

// asksLittle reports whether this gateway's own requests are too few to be the cause of a queue.
func (ss *Searches) asksLittle() bool {
	return ss.Pacer.Slowed() && ss.table.Len() < base.MinBudget || ss.Pacer.Budgets(&ss.thrift.rate) <= fewRequestsLoad
}
