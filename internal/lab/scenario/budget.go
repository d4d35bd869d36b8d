package scenario

import (
	"cmp"
	"time"
)

// The default budget that P5 promises, and the settings that a gateway takes. They are
// stated apart from the gateway's own, so that the checker notices if those drift.
const (
	DefaultRound     = 100 * time.Millisecond
	defaultDatagrams = 32
	defaultBytes     = 10000

	minRound, maxRound         = time.Millisecond, time.Second
	minDatagrams, maxDatagrams = 8, 65536
)

// Budget is the most that a gateway sends in a round.
type Budget struct {
	Round            time.Duration
	Datagrams, Bytes int
}

// Budget returns the budget of a gateway that has no settings of its own.
func (s *Scenario) Budget() Budget { return s.BudgetOf(Gateway{}) }

// BudgetOf returns the budget that a gateway runs with, and is held to.
func (s *Scenario) BudgetOf(g Gateway) Budget {
	datagrams := cmp.Or(g.RoundDatagrams, s.RoundDatagrams, defaultDatagrams)
	return Budget{Round: cmp.Or(g.Round, s.Round, DefaultRound), Datagrams: datagrams, Bytes: defaultBytes * datagrams / defaultDatagrams}
}

// budget reads the settings that are given, and refuses those that a gateway would.
func (f *fields) budget(roundMS, budget *float64) (round time.Duration, datagrams int) {
	if roundMS != nil {
		if round = f.millis("round_ms", *roundMS); round < minRound || round > maxRound {
			f.failf("round_ms", "%v is not from %v to %v", *roundMS, Millis(minRound), Millis(maxRound))
		}
	}
	if budget != nil {
		if *budget < minDatagrams || *budget > maxDatagrams {
			f.failf("budget", "%v is not from %d to %d datagrams a round", *budget, minDatagrams, maxDatagrams)
		}
		datagrams = f.whole("budget", *budget, maxDatagrams)
	}
	return round, datagrams
}
