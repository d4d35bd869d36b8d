package peer

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/safety"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// said is the allowance: what a neighbor's newest Sync asked others to allow for, in the units of the wire. It times that neighbor's trial.
type said struct {
	slack, lag, stall, slowest, loss, cost    uint8
	deaf, fragile, flooded, overrun, returned bool
	// steady: ARP adds nothing to its fades. steadyWays: nor to those of its neighbors, of which any may be the only way to it.
	steady, steadyWays bool
	slowestIsLate      bool
}

// allowanceOf reads a Sync. Only one to a neighbor tells of the ways.
func allowanceOf(m *wire.Sync, deaf bool) said {
	return said{
		slack: m.Slack, lag: m.Lag, stall: m.Stall, slowest: m.Slowest, loss: m.Loss, cost: m.Cost, deaf: deaf, fragile: m.Fragile, flooded: m.Flooded,
		steady: m.Steady, steadyWays: m.SteadyWays, overrun: m.Overrun, returned: m.Returned, slowestIsLate: m.SlowestIsLate,
	}
}

// check is zero for the zero allowance.
func (a *said) check() (sum uint16) {
	for i, set := range [...]bool{a.steady, a.steadyWays, a.overrun, a.slowestIsLate} {
		if set {
			sum |= 1 << i
		}
	}
	for _, part := range [...]uint8{a.slack, a.lag, a.stall, a.slowest, a.loss, a.cost} {
		sum = sum*40503 + uint16(part)
	}
	return sum
}

func period(units uint8) base.Time { return base.Time(units) * wire.SlackUnit }

// Steady reports whether it says that its machine keeps its next hop's address.
func (a *said) Steady() bool { return a.steady }

// Fade is how long one fade may silence it, be that its own or that of the only way to it.
func (a *said) Fade() base.Time {
	if a.steady && a.steadyWays {
		return safety.SteadyFade
	}
	return safety.Fade
}

// Slack is how long it says that its link or budget may keep an echo.
func (a *said) Slack() base.Time { return period(a.slack) }

// Slowest is the slack of the slowest of its other neighbors, as far as the promises cover that.
func (a *said) Slowest() base.Time { return min(period(a.slowest), safety.LongestRoundTrip) }

// SlowestLink is the same, but nothing if only lag makes that one slow. The losses beside a laggard wait for it, so the fleet's need not.
func (a *said) SlowestLink() base.Time {
	if a.slowestIsLate && a.Slowest() <= safety.CrowdedRelay+wire.SlackUnit {
		return 0
	}
	return a.Slowest()
}

// WordTakes is how long word of it may take through that neighbor. A very long call has no fade's time to spare,
// so it also allows for a narrow link, whose first answers are lost among those to all its accusers.
func (a *said) WordTakes() base.Time {
	crowded := min(period(a.cost), safety.LongestFade)
	return max(safety.Witness(a.Fade(), a.Slowest()), safety.Call(a.Slowest())+crowded)
}

// Cost is how long it says that it would take to call a feeder.
func (a *said) Cost() base.Time { return max(period(a.cost), base.UsualCost) }

// Lagging reports whether it says that it is so short of CPU that queries should go round it.
func (a *said) Lagging() bool { return period(a.lag) >= NotableLag }

// Overrun reports whether it says that its process has more work than time.
func (a *said) Overrun() bool { return a.overrun }

// Jam reports whether it last said that its link may jam without warning, and whether it has.
func (a *said) Jam() (fragile, jammed bool) { return a.fragile, a.fragile && a.flooded }

// Flooded reports whether it last said that its link is full.
func (a *said) Flooded() bool { return a.flooded }

// Returned reports whether it last said that its link has only just come back.
func (a *said) Returned() bool { return a.returned }

// StatedLoss is the percentage of its tries that it has said it is losing.
func (a *said) StatedLoss() uint8 { return a.loss }

// Lossy reports whether it has said that it is losing tries.
func (a *said) Lossy() bool { return a.loss > 0 }

// Choked reports whether it has said that it is fragile, and that it loses more tries than weather would explain.
func (a *said) Choked() bool {
	return a.fragile && (a.loss >= 100*HeavyLoss || a.loss > 0 && a.flooded)
}

// unresolved is how much longer than a fade the loss that it states may silence it. Loss hits ARP too,
// and while either end of its link asks in vain, all tries fail together. So only one a second counts.
func (a *said) unresolved() base.Time {
	switch loss := float64(a.loss) / 100; {
	case loss == 0:
		return 0
	case a.steady:
		return safety.SpeakingUp // only its router can fail, and it then says that it runs
	case loss < HeavyLoss:
		questions := base.Time(triesFor(verdictOdds, loss)) - safety.Rechecks
		return max(questions*safety.ResolveEvery-safety.Fade, 0)
	}
	return safety.LongestUnresolved - safety.Fade
}

// Hindered reports whether it names a passing cause for which it may miss its tries. Its chatter then counts as an answer.
func (a *said) Hindered() bool {
	return (a.flooded || a.fragile || a.loss > 0 || a.lag > 0) && !a.deaf
}
