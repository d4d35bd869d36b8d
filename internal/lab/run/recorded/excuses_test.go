package recorded_test

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
)

// The search excuses a hidden outage only with every condition of its proof in docs/limits.md and the bug r001.
// It excuses a listing only where docs/record.md says that no clock shows an order. Each excuse goes by what truly happened.

// endSavedWithin of a death, a neighbor has reached its verdict and begun the save that follows.
const endSavedWithin = 10 * time.Second

// truth is what has happened to the machines.
type truth struct {
	// lostPower has when each last did, while it ran. unable has when each last had a disk that was full or hung.
	lostPower, unable map[*recorded.Agent]time.Duration
	// able has when each last had one that could save, and ableBeforeLoss what that was when it last lost power.
	able, ableBeforeLoss map[*recorded.Agent]time.Duration
	// blackouts are the times in the present cut at which one whole side lost power.
	blackouts []time.Duration
	// cutAt is when that cut began, and clockLost has when each center's side has lost its timeline in it.
	cutAt     time.Duration
	clockLost map[*recorded.Agent][]time.Duration
}

// decided is a decision that has changed something.
type decided struct {
	by *recorded.Agent
	at time.Duration
	// undated: its agent's folder was in doubt, so it is on no timeline.
	undated bool
}

// cutHistory is what has happened to a target in the present cut.
type cutHistory struct {
	// retired: by a center on the other side. ranAfter: it has run since.
	retired, ranAfter bool
	// unended: a gateway on its side has lost power before it could have saved that this one's run was over.
	unended bool
	// undoings are all that were taken, and retirement is the last.
	undoings   []decided
	retirement decided
}

func newTruth() truth {
	type times = map[*recorded.Agent]time.Duration
	return truth{lostPower: times{}, unable: times{}, able: times{}, ableBeforeLoss: times{}, clockLost: map[*recorded.Agent][]time.Duration{}}
}

func (p *play) noteDisks() {
	for _, a := range p.Agents {
		if a.Disk.Capacity != memdisk.Unlimited || a.DiskWait == hung {
			p.unable[a] = p.Now()
		} else {
			p.able[a] = p.Now()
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
	p.lostPower[a], p.ableBeforeLoss[a] = p.Now(), p.able[a]
	for _, g := range p.targets {
		if g.agent == nil {
			continue
		}
		if g.agent.Running() {
			g.endedAt = p.Now() // at the earliest
		}
		unsaved := p.Now()-g.endedAt < endSavedWithin || p.unable[a] > g.endedAt
		if p.heal != nil && g.agent != a && !p.apart(a, g.agent) && unsaved {
			g.inCut.unended = true
		}
	}
	if p.heal != nil && p.allBeside(a, func(b *recorded.Agent) bool { return !b.Running() }) {
		p.blackouts = append(p.blackouts, p.Now())
	}
	p.noteClockLost(a)
}

// noteClockLost is for a gateway that loses its timeline. Its side does if no other runs there.
func (p *play) noteClockLost(a *recorded.Agent) {
	for _, center := range p.centers {
		if p.heal != nil && !p.apart(a, center) && p.allBeside(a, func(b *recorded.Agent) bool { return !b.Running() }) {
			p.clockLost[center] = append(p.clockLost[center], p.Now())
		}
	}
}

// lostClock reports whether a decision's side has done so in this cut before it, and after it.
func (p *play) lostClock(d decided) (before, after bool) {
	times := p.clockLost[d.by]
	return len(times) > 0 && times[0] < d.at, len(times) > 0 && times[len(times)-1] >= d.at
}

// excuseListing is for a retirement that was the last decision in a cut.
func (p *play) excuseListing(g *target, cut cutHistory) {
	before, after := p.lostClock(cut.retirement)
	// Its timeline has begun and ended in the cut, so the other side cannot date its own last sighting against it.
	g.mayBeUnordered = g.mayBeUnordered || before && after && g.endedAt >= p.cutAt
	for _, undoing := range cut.undoings {
		if undoing.by == cut.retirement.by {
			continue
		}
		// A loss before either puts them on two timelines, and one after either takes its age.
		otherBefore, otherAfter := p.lostClock(undoing)
		crossed := (before || otherBefore) && (after || otherAfter)
		g.mayBeUnordered = g.mayBeUnordered || crossed || undoing.undated || cut.retirement.undated
	}
}

// excuse is called at a heal.
func (p *play) excuse(g *target) {
	cut := g.inCut
	g.inCut = cutHistory{}
	if cut.retirement.by != nil {
		p.excuseListing(g, cut)
	}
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
	gone := func(a *recorded.Agent) bool { return isTarget(a) && !a.Running() }
	forgot := func(a *recorded.Agent) bool { return p.lostPower[a] >= g.endedAt || gone(a) }
	couldNotSave := func(a *recorded.Agent) bool { return gone(a) || forgot(a) && p.ableBeforeLoss[a] <= cut.retirement.at }
	noSharedClock := len(p.blackouts) > 0 && p.blackouts[0] < g.endedAt && p.allBeside(g.agent, forgot)
	g.mayBeHidden = g.mayBeHidden || noSharedClock || p.allBeside(g.agent, couldNotSave)
}
