package watch

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

const (
	// Hails may take paceLoad of the budget, and so may a herald. While lookups are queuing, each takes a busySlowdown of that.
	paceLoad     = 0.5
	busySlowdown = 4
	// datagramWeight is the size of a hail, a word or news, as a part of what the budget allows a datagram.
	datagramWeight = 0.4
	// usualInterval is the pace with the default budget on a link that bears it.
	usualInterval = base.DefaultRound * (1 / paceLoad) / base.DefaultBudget
)

// pace holds a stream of datagrams to its part of the budget and of the link.
type pace struct {
	// opensAt is when the datagrams so far are paid for. Up to a round may be saved.
	opensAt base.Time
	// busy: the last one taken is to go ahead of a queue.
	busy bool
}

func (p *Parts) interval() base.Time {
	return max(p.Pacer.Interval(datagramWeight, paceLoad), base.Time(float64(p.Self.Round)/paceLoad)/base.Time(p.Self.Budget))
}

// take reports whether one more datagram may be posted now, and charges it if so.
// It never waits for the lookups' queue to empty: watchers that get no answer would keep that full.
func (p *pace) take(parts *Parts) bool {
	now, interval := parts.Self.Now, parts.interval()
	if p.opensAt > now {
		return false
	}
	if p.busy = parts.Pacer.Waiting(pacer.Queries) > parts.Pacer.Budget()/2; p.busy {
		interval *= busySlowdown
	}
	p.opensAt = max(p.opensAt, now-parts.Self.Round) + interval
	return true
}

// lane is where the datagram last taken goes.
func (p *pace) lane() pacer.Lane {
	if p.busy {
		return pacer.Notices
	}
	return pacer.Queries
}

func (p *pace) audit(now base.Time) { p.opensAt = min(p.opensAt, now+base.MinSilence) }
