package gateway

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
	tellingStreak = 4
	streakGap     = 500 * time.Millisecond
)

// requests measures what this gateway's own clients ask.
type requests struct {
	base.Rate
	// streak counts those that came in quick succession since a query last had to be sent again.
	streak uint8
}

func (g *Gateway) countRequest() {
	r := &g.requests
	if (g.self.Now - r.At).Abs() > streakGap {
		r.streak = 0
	}
	r.streak = min(r.streak, tellingStreak) + 1
	r.Add(g.self.Now, 1)
}

func (g *Gateway) countHedge() {
	g.self.Counters.Hedged++
	g.requests.streak = 0
}

// mayBeLavish reports whether a new request is worth copies and receipts, and can afford them.
// On a local network they more than double its cost, and a busy origin learns of trouble at once without them.
func (g *Gateway) mayBeLavish() bool {
	needless := g.pacer.RoundTrip() < g.self.Round/10 && g.requests.streak > tellingStreak
	return !needless && g.pacer.Budgets(&g.requests.Rate) <= lavishLoad && !g.busy() && !g.pacer.Distrusted()
}

// asksLittle reports whether this gateway's own few requests go ahead of others', which could shut them out for good.
func (g *Gateway) asksLittle() bool {
	return g.pacer.Slowed() && g.searches.Len() < base.MinBudget || g.pacer.Budgets(&g.requests.Rate) <= fewRequestsLoad
}
