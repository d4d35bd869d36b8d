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

// capacity is the budget that the link is believed to bear, in datagrams a round.
func (g *Gateway) capacity() float64 {
	const linkBytesPerDatagram = DefaultRoundBytes * 5 / 4.0 / DefaultBudget
	return min(float64(g.gate.linkBytes())/linkBytesPerDatagram, float64(g.config.Budget))
}

// budgets returns a rate of datagrams as a multiple of the capacity.
func (g *Gateway) budgets(r *rate) float64 {
	return r.levelAt(g.now) * float64(g.config.Round) / float64(rateMemory) / g.capacity()
}

// interval returns the time between events that cost some datagrams each, if they are to take some budgets in all.
func (g *Gateway) interval(datagrams, budgets float64) Time {
	return Time(float64(g.config.Round) * datagrams / (budgets * g.capacity()))
}

func (g *Gateway) onSlowLink() bool { return g.gate.budget() < g.config.Budget }
