package recorded_test

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/protocol/register"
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
	// startedAt has when each last started or got other keys, and clockBack when each center's side first ran after its last such loss.
	startedAt, clockBack map[*recorded.Agent]time.Duration
	// replacedAt has when each last got a backup or a new disk.
	replacedAt map[*recorded.Agent]time.Duration
}

// decided is a decision that has changed something.
type decided struct {
	by *recorded.Agent
	at time.Duration
	// inDoubt: so was its agent's folder, which then keeps no clock for the next run.
	inDoubt bool
	// sideRanFor is how long its side had run since it last lost its timeline in this cut.
	sideRanFor time.Duration
}

// cutHistory is what has happened to a target in the present cut.
type cutHistory struct {
	// retired: by a center on the other side. ranAfter: it has run since.
	retired, ranAfter bool
	// unended: a gateway on its side has lost power before it could have saved that this one's run was over.
	unended bool
	// retiredBeside: since its end and any undoing, a center on its own side has retired it, and had that confirmed.
	retiredBeside bool
	// undoings are all that were taken, and retirement is the last.
	undoings   []decided
	retirement decided
}

func newTruth() truth {
	type times = map[*recorded.Agent]time.Duration
	return truth{
		lostPower: times{}, unable: times{}, able: times{}, ableBeforeLoss: times{}, startedAt: times{}, clockBack: times{}, replacedAt: times{},
		clockLost: map[*recorded.Agent][]time.Duration{},
	}
}

func (p *play) noteStart(a *recorded.Agent) {
	if a.Node.IsLeaf() { // It keeps no timeline.
		return
	}
	for center, losses := range p.clockLost {
		if !p.apart(a, center) && p.clockBack[center] < losses[len(losses)-1] {
			p.clockBack[center] = p.Now()
		}
	}
	p.startedAt[a] = p.Now()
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

// allBeside reports whether something holds for each other member on one's side.
func (p *play) allBeside(one *recorded.Agent, holds func(*recorded.Agent) bool) bool {
	return !slices.ContainsFunc(p.Agents, func(a *recorded.Agent) bool {
		return a != one && !a.Node.IsLeaf() && !p.apart(one, a) && !holds(a)
	})
}

func (p *play) notePowerCut(a *recorded.Agent) {
	if !a.Running() || a.Node.IsLeaf() {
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

// earliest is the time before which a retirement between two blackouts is known not to lie: its side's last save, plus its own clock's reading.
// That save is no older than the cut, if the side had the time and the disks for it.
func (p *play) earliest(d decided) time.Duration {
	sound := func(a *recorded.Agent) bool { return p.unable[a] < p.cutAt && p.replacedAt[a] < p.cutAt }
	if p.clockLost[d.by][0] < p.cutAt+register.SecondSaveWithin || !sound(d.by) || !p.allBeside(d.by, sound) {
		return p.cutAt
	}
	return max(p.cutAt, p.cutAt+d.sideRanFor-apart)
}

func (p *play) undated(d decided) bool { return d.inDoubt && p.startedAt[d.by] > d.at }

func (p *play) centerBeside(a *recorded.Agent) *recorded.Agent {
	return p.centers[slices.IndexFunc(p.centers, func(center *recorded.Agent) bool { return !p.apart(center, a) })]
}

// excuseListing is for a retirement that was the last decision in a cut.
func (p *play) excuseListing(g *target, cut cutHistory) {
	before, after := p.lostClock(cut.retirement)
	// A loss of either clock before the retirement or the run's end puts them on two timelines, and one after takes an age.
	if p.apart(cut.retirement.by, g.agent) && !cut.retiredBeside {
		sideBefore, sideAfter := p.lostClock(decided{by: p.centerBeside(g.agent), at: g.endedAt})
		if crossed := (before || sideBefore) && (after || sideAfter); crossed && (!before || g.endedAt >= p.earliest(cut.retirement)) {
			g.mayBeUnordered = true
		}
	}
	for _, undoing := range cut.undoings {
		if undoing.by == cut.retirement.by {
			continue
		}
		otherBefore, otherAfter := p.lostClock(undoing)
		crossed := (before || otherBefore) && (after || otherAfter)
		g.mayBeUnordered = g.mayBeUnordered || crossed || p.undated(undoing) || p.undated(cut.retirement)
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
	g.mayBeUnordered = g.mayBeUnordered || cut.unended && !cut.retiredBeside
	if !cut.ranAfter || g.agent.Running() {
		return
	}
	isTarget := func(a *recorded.Agent) bool {
		return slices.ContainsFunc(p.targets, func(other *target) bool { return other.agent == a })
	}
	gone := func(a *recorded.Agent) bool { return isTarget(a) && !a.Running() }
	forgot := func(a *recorded.Agent) bool { return p.lostPower[a] >= g.endedAt || gone(a) }
	couldNotSave := func(a *recorded.Agent) bool { return gone(a) || forgot(a) && p.ableBeforeLoss[a] <= cut.retirement.at }
	g.mayBeHidden = g.mayBeHidden || p.allBeside(g.agent, couldNotSave)
}
