package gateway

import (
	"math"
	"time"
)

// rateMemory is short, so that a rate follows a crowd within a few rounds.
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

// linkBytesPerDatagram is the link that each datagram of the budget is sized for.
const linkBytesPerDatagram = DefaultRoundBytes * 5 / 4 / DefaultBudget

// beliefLasts is how long after the link was last seen to queue lookups still plan for a slow one.
// They would otherwise never send enough to show that a belief is wrong.
const beliefLasts = 15 * time.Second

// onSlowLink reports whether the link has lately been seen to carry less than the budget.
func (g *Gateway) onSlowLink() bool {
	return g.gate.budget() < g.config.Budget
}

// linkBytes is what lookups take the link to carry in a round.
func (g *Gateway) linkBytes() int {
	if g.onSlowLink() {
		return g.gate.linkBytes()
	}
	return g.config.Budget * linkBytesPerDatagram
}

// capacity is the budget that such a link bears, in datagrams a round.
func (g *Gateway) capacity() float64 { return float64(g.linkBytes()) / linkBytesPerDatagram }

// budgets returns a rate of datagrams as a multiple of the capacity.
func (g *Gateway) budgets(r *rate) float64 {
	return r.levelAt(g.now) * float64(g.config.Round) / float64(rateMemory) / g.capacity()
}

// interval returns the time between events that cost some datagrams each, if they are to take some budgets in all.
func (g *Gateway) interval(datagrams, budgets float64) Time {
	return Time(float64(g.config.Round) * datagrams / (budgets * g.capacity()))
}
