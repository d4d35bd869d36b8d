package detector

import (
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/pacer"
)

// health says what this gateway's link and processor can spare for traffic that it could do without. Each is worse than the one before.
type health uint8

const (
	// sound: nothing here would explain a late or lost echo, so samples are worth taking.
	sound health = iota
	// limited: its link is narrow, or its work has lately waited.
	limited
	// fragile: it has been jammed, and probes that can wait might bring that back.
	fragile
	// queued: what it sends has to wait, so it tells few and asks for no echo.
	queued
	// overwhelmed: it is jammed or short of CPU, and sends no news at all.
	overwhelmed
)

func (p parts) health() health {
	switch state := p.pacer.State(); {
	case state == pacer.Jammed || p.self.Lagging():
		return overwhelmed
	case state > pacer.Clear:
		return queued
	case p.pacer.Fragile():
		return fragile
	case p.pacer.Slowed() || p.self.Lag > 0:
		return limited
	}
	return sound
}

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
