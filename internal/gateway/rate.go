package gateway

import (
	"math"
	"time"
)

// rateMemory is short, so that a sudden crowd is noticed within a round.
const rateMemory = 250 * time.Millisecond

// rate is a moving average of events.
type rate struct {
	level float64
	at    Time
}

func (r *rate) add(now Time, events float64) {
	r.level, r.at = r.levelAt(now)+events, now
}

func (r *rate) levelAt(now Time) float64 {
	if elapsed := now - r.at; elapsed >= 0 && elapsed < 16*rateMemory && r.level >= 0 && r.level < math.MaxUint32 {
		return r.level * math.Exp(-float64(elapsed)/float64(rateMemory))
	}
	return 0
}

// budgets returns a rate of datagrams as a multiple of the budget.
func (g *Gateway) budgets(r *rate) float64 {
	return r.levelAt(g.now) * float64(g.config.Round) / float64(rateMemory) / float64(g.gate.budget())
}
