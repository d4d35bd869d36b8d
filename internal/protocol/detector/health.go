package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// backlog is how much longer than usual this gateway's budget or its link's rate makes it take to answer all neighbors once.
func (p parts) backlog() base.Time {
	takes := func(round base.Time, budget int) base.Time {
		return round + round*base.Time(2*(len(p.table.Neighbors)+base.MinBudget))/base.Time(budget)
	}
	byBudget := takes(p.self.Round, p.self.Budget) - takes(base.DefaultRound, base.DefaultBudget)
	onAir := p.pacer.AirTime(len(p.table.Neighbors) * pacer.SmallPacket)
	if p.pacer.State() == pacer.Jammed {
		return max(byBudget, slowLink+onAir/2) // enough to slow their probes too
	}
	return max(byBudget, onAir-slowLink, 0)
}

// Strained reports whether answering the neighbors takes this gateway seconds.
func (p parts) Strained() bool { return p.backlog() >= slowLink }
