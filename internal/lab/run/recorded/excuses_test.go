package recorded_test

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
)

// The search has two excuses. Each goes by what truly happened, and needs every condition of its proof in docs/limits.md and the bug r001.

// truth is what has happened to the machines.
type truth struct {
	// lostPower has when each last did, while it ran. unable has when each last had a disk that was full or hung.
	lostPower, unable map[*recorded.Agent]time.Duration
	// blackouts are the times in the present cut at which one whole side lost power.
	blackouts []time.Duration
}

// cutHistory is what has happened to a target in the present cut.
type cutHistory struct {
	// retired: by a center on the other side. ranAfter: it has run since.
	retired, ranAfter bool
	// unended: a gateway on its side has lost power before it could have saved that this one's run was over.
	unended bool
}

func newTruth() truth {
	return truth{lostPower: map[*recorded.Agent]time.Duration{}, unable: map[*recorded.Agent]time.Duration{}}
}

func (p *play) noteDisks() {
	for _, a := range p.Agents {
		if a.Disk.Capacity != memdisk.Unlimited || a.DiskWait == hung {
			p.unable[a] = p.Now()
		}
	}
}

// apart reports whether the cut lies between two. The ghost has no agent, and is on neither side.
func (p *play) apart(a, b *recorded.Agent) bool {
	return b != nil && slices.Contains(p.far, a) != slices.Contains(p.far, b)
}

// allBeside reports whether something holds for each other gateway on one's side.
func (p *play) allBeside(one *recorded.Agent, holds func(*recorded.Agent) bool) bool {
	return !slices.ContainsFunc(p.Agents, func(a *recorded.Agent) bool {
		return a != one && !p.apart(one, a) && !holds(a)
	})
}

func (p *play) notePowerCut(a *recorded.Agent) {
	if !a.Running() {
		return
	}
	p.noteDisks()
	p.lostPower[a] = p.Now()
	for _, g := range p.targets {
		if g.agent == nil {
			continue
		}
		if g.agent.Running() {
			g.endedAt = p.Now() // at the earliest
		}
		unsaved := g.endedAt == p.Now() || p.unable[a] > g.endedAt
		if p.heal != nil && g.agent != a && !p.apart(a, g.agent) && unsaved {
			g.inCut.unended = true
		}
	}
	if p.heal != nil && p.allBeside(a, func(b *recorded.Agent) bool { return !b.Running() }) {
		p.blackouts = append(p.blackouts, p.Now())
	}
}

// excuse is called at a heal.
func (p *play) excuse(g *target) {
	cut := g.inCut
	g.inCut = cutHistory{}
	if !cut.retired {
		return
	}
	g.mayBeUnordered = g.mayBeUnordered || cut.unended
	if !cut.ranAfter || g.agent.Running() {
		return
	}
	isTarget := func(a *recorded.Agent) bool {
		return slices.ContainsFunc(p.targets, func(other *target) bool { return other.agent == a })
	}
	forgot := func(a *recorded.Agent) bool { return p.lostPower[a] >= g.endedAt || isTarget(a) && !a.Running() }
	couldNotSave := func(a *recorded.Agent) bool { return forgot(a) && (p.unable[a] >= g.endedAt || isTarget(a)) }
	noSharedClock := len(p.blackouts) > 0 && p.blackouts[0] < g.endedAt && p.allBeside(g.agent, forgot)
	g.mayBeHidden = g.mayBeHidden || noSharedClock || p.allBeside(g.agent, couldNotSave)
}
