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

	MinRound     = time.Millisecond
	MaxRound     = time.Second
	MinDatagrams = 8
	MaxDatagrams = 65536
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
		if round = f.millis("round_ms", *roundMS); round < MinRound || round > MaxRound {
			f.failf("round_ms", "%v is not from %v to %v", *roundMS, Millis(MinRound), Millis(MaxRound))
		}
	}
	if budget != nil {
		if *budget < MinDatagrams || *budget > MaxDatagrams {
			f.failf("budget", "%v is not from %d to %d datagrams a round", *budget, MinDatagrams, MaxDatagrams)
		}
		datagrams = f.whole("budget", *budget, MaxDatagrams)
	}
	return round, datagrams
}
