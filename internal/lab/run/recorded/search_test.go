package recorded_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// This file plays decisions, returns, cuts, power cuts in mid-write, full disks, restores, wrong clocks and trims.
// The model knows no versions and no clocks: for each target it keeps whether the last thing to happen retired it.

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the search")
	seedCount = flag.Uint64("seeds", 8, "how many fleets the search plays")
)

const (
	fleetSize, steps = 12, 40
	// apart is more than any margin within which two events have no order. settles is enough for a heal, and for a new disk's list.
	apart, settles = 20 * time.Second, 2 * time.Minute
	// ghost is in the first center's inventory, and was never installed.
	ghost skipplus.ID = 100
)

// target is an id that decisions are about.
type target struct {
	id skipplus.ID
	// agent is nil for the ghost.
	agent *recorded.Agent
	// mayBeRetired and mayBeDark are the states that it may end in. A decision that was not confirmed adds one, and anything else leaves one.
	mayBeRetired, mayBeDark bool
	// endedAt is when it last stopped running.
	endedAt time.Duration
	inCut   cutHistory
	// mayBeHidden and mayBeUnordered: a cut since the last judgment has met that excuse.
	mayBeHidden, mayBeUnordered bool
	// unconfirmed says which decisions have been taken since the last that was confirmed. A backup may have one that the fleet never had.
	unconfirmed struct{ retirement, undoing bool }
}

type play struct {
	*recorded.Fleet
	t                *testing.T
	random           *rand.Rand
	centers, witness []*recorded.Agent
	targets          []*target
	backups          map[*recorded.Agent][]map[string][]byte
	// far is the side of the cut with the second center, and heal is nil unless there is one.
	far  []*recorded.Agent
	heal func()
	// staysWith has, for each host and leaf, a member on whose side of any cut it is. steadyLeaves are no targets.
	staysWith    map[*recorded.Agent]*recorded.Agent
	steadyLeaves []*recorded.Agent
	truth
	feeds feeds
	// faults are those that a step may draw.
	faults []func(center *recorded.Agent)
	// requestTakes is the longest that one may.
	requestTakes time.Duration
	// lostDisk: one has been lost since all were last in step, so no other may be.
	lostDisk bool
	log      []string
}

func newPlay(t *testing.T, seed uint64) *play { return newPlayWith(t, seed, func(*play) {}) }

// newPlayWith has more added to the fleet before it starts.
func newPlayWith(t *testing.T, seed uint64, add func(*play)) *play {
	p := &play{Fleet: recorded.NewFleet(seed), t: t, random: rand.New(rand.NewPCG(seed, 0)), backups: map[*recorded.Agent][]map[string][]byte{}}
	p.truth, p.BeforePowerCut, p.requestTakes = newTruth(), p.notePowerCut, apart
	p.faults = []func(*recorded.Agent){p.restart, p.blackOut, p.fillDisk, p.backUp, p.restore, p.loseDisk, p.stepClock, p.churn}
	for i := range fleetSize {
		center := i == 0 || i == fleetSize-1
		a := p.Add(skipplus.ID(1+i), sim.FieldLink, center)
		switch {
		case center:
			p.centers = append(p.centers, a)
		case i%3 == 0:
			p.targets = append(p.targets, &target{id: a.Node.ID(), agent: a, mayBeDark: true})
		default:
			p.witness = append(p.witness, a)
			p.Seeds = append(p.Seeds, a.Node.Address())
		}
	}
	p.staysWith = map[*recorded.Agent]*recorded.Agent{}
	add(p)
	inventory := []skipplus.ID{ghost}
	for _, a := range p.Agents {
		inventory = append(inventory, a.Node.ID())
	}
	p.centers[0].Inventory, p.targets = inventory, append(p.targets, &target{id: ghost, mayBeDark: true})
	p.start(p.Agents...)
	p.RunFor(settles)
	return p
}

func (p *play) say(format string, values ...any) {
	p.log = append(p.log, fmt.Sprintf("%4.0f s: ", p.Now().Seconds())+fmt.Sprintf(format, values...))
}

func (p *play) fail(format string, values ...any) {
	p.t.Helper()
	p.t.Fatalf("%s, after\n%s", fmt.Sprintf(format, values...), strings.Join(p.log, "\n"))
}

func pick[T any](p *play, from []T) T { return from[p.random.IntN(len(from))] }

func (p *play) oneIn(n int) bool { return p.random.IntN(n) == 0 }

func (p *play) start(agents ...*recorded.Agent) {
	for _, a := range agents {
		if a.Running() {
			continue
		}
		p.noteStart(a)
		a.Start()
		p.mustBeUndamaged(a)
	}
}

// startOthers starts all but the targets.
func (p *play) startOthers() { p.start(slices.Concat(p.centers, p.witness, p.steadyLeaves)...) }

// mustBeUndamaged demands that no power cut or full disk has damaged a file.
func (p *play) mustBeUndamaged(a *recorded.Agent) {
	for _, warning := range a.Warnings {
		if damage.MatchString(warning) {
			p.fail("%d says: %s", a.Node.ID(), warning)
		}
	}
	a.Warnings = nil
}

var damage = regexp.MustCompile(`damaged|(is|are) lost|file is set aside`)

// search plays each seed.
func search(t *testing.T, play func(t *testing.T, seed uint64)) {
	t.Parallel()
	for i := range *seedCount {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed)
		})
	}
}

func TestNothingConfirmedIsLostAndNoOutageIsHidden(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) { newPlay(t, seed).run() })
}

func (p *play) run() {
	for step := range steps {
		p.step()
		p.RunFor(apart)
		p.forward(step % 2)
		if step%20 == 19 {
			p.settle()
			p.judge()
		}
	}
}

func (p *play) step() {
	p.noteDisks()
	center, g := pick(p, p.centers), pick(p, p.targets)
	p.startOthers()
	kind := p.random.IntN(16 + len(p.faults))
	runs := g.agent != nil && g.agent.Running()
	switch {
	case kind < 2 && g.agent != nil, kind < 8 && runs:
		p.comeOrGo(g)
	case kind < 13:
		p.decide(center, g)
	case kind < 16:
		p.cutOrHeal()
	default:
		p.faults[kind-16](center)
	}
}

func (p *play) comeOrGo(g *target) {
	p.say("%d runs: %t", g.id, !g.agent.Running())
	if g.agent.Running() {
		pick(p, []func(){g.agent.Stop, g.agent.PowerCut})()
	} else {
		p.start(g.agent)
	}
	if p.noteRun(g); g.agent.Node.IsLeaf() && !g.agent.Running() {
		p.RunFor(pick(p, []time.Duration{0, lapsesWithin}))
	}
}

// noteRun is for a target that has run until now, or runs from now on.
func (p *play) noteRun(g *target) {
	g.mayBeRetired, g.mayBeDark, g.endedAt = false, true, p.Now()
	g.inCut.ranAfter, g.inCut.retiredBeside, g.unconfirmed.retirement = g.inCut.retired, false, false
}

func (p *play) has(center *recorded.Agent, state ledger.State, id skipplus.ID) (death ledger.Death, has bool) {
	deaths, _ := center.List(state)
	i := slices.IndexFunc(deaths, func(d ledger.Death) bool { return d.Event.Gateway.ID == id })
	if i < 0 {
		return death, false
	}
	return deaths[i], true
}

func (p *play) decide(center *recorded.Agent, g *target) {
	_, undo := p.has(center, ledger.Retired, g.id)
	p.decideTo(center, g, undo)
}

func (p *play) decideTo(center *recorded.Agent, g *target, undo bool) {
	_, wasDark := p.has(center, ledger.Dark, g.id)
	if p.oneIn(5) {
		victim := pick(p, []*recorded.Agent{center, pick(p, p.witness)})
		victim.Disk.FailAfter(p.random.IntN(12))
		p.say("the power of %d is about to fail", victim.Node.ID())
	}
	q := center.Decide(recorder.Request{IDs: skipplus.Only(g.id), Undo: undo})
	if !p.RunUntil(p.requestTakes, func() bool { return q.Done || !center.Running() }) {
		p.fail("a request does not end")
	}
	p.say("%d retires %d: %t; done: %t, count: %d, %v", center.Node.ID(), g.id, !undo, q.Done, q.Count, q.Err)
	if undo && wasDark && !strings.HasPrefix(fmt.Sprint(q.Err), "nothing is changed") {
		q.Count = 1 // It stands against any retirement that is on its way.
	}
	runs := g.agent != nil && g.agent.Running()
	confirmed := q.Done && q.Err == nil
	switch {
	case q.Count == 0:
	case runs: // behind a cut
	case confirmed:
		g.mayBeRetired, g.mayBeDark = !undo, undo
	default:
		g.mayBeRetired, g.mayBeDark = g.mayBeRetired || !undo, g.mayBeDark || undo
	}
	p.noteDecision(g, center, q, undo)
	if q.Count > 0 && !undo && p.heal != nil && p.apart(center, g.agent) {
		g.inCut.retired, g.inCut.ranAfter = true, runs
	}
	if confirmed && q.Count > 0 {
		p.mustBeOnTwoDisks(center, g.id, undo)
	}
}

func (p *play) noteDecision(g *target, center *recorded.Agent, q *recorded.Request, undo bool) {
	if q.Count == 0 {
		return
	}
	taken := !q.Done || q.Err != nil
	g.unconfirmed.retirement = taken && (g.unconfirmed.retirement || !undo)
	g.unconfirmed.undoing = taken && (g.unconfirmed.undoing || undo)
	d := decided{center, p.Now(), strings.Contains(fmt.Sprint(q.Err), "whether its data folder is this fleet's"), p.Now() - p.clockBack[center]}
	switch {
	case p.heal == nil:
	case undo:
		g.inCut.undoings, g.inCut.retiredBeside = append(g.inCut.undoings, d), false
	default:
		g.inCut.retirement = d
		g.inCut.retiredBeside = g.inCut.retiredBeside || !taken && !p.apart(center, g.agent)
	}
}

// mustBeOnTwoDisks is called at the moment of a confirmation. The center's power may have failed in that same moment.
func (p *play) mustBeOnTwoDisks(center *recorded.Agent, id skipplus.ID, undo bool) {
	decided, retired, superseded := center.Synced().Get(id), !undo, false
	if center.Running() {
		_, retired = p.has(center, ledger.Retired, id)
		superseded = center.Retirements().Get(id).Version > decided.Version
	}
	stores := func(a *recorded.Agent) bool { return a != center && a.Synced().Get(id).Version >= decided.Version }
	if decided.Version == 0 || register.IsRetired(decided.Version) != retired && !superseded || !slices.ContainsFunc(p.Agents, stores) {
		p.fail("what was confirmed of %d is not on two disks", id)
	}
}

func (p *play) cutOrHeal() {
	if p.heal != nil {
		p.say("the cut heals")
		p.heal()
		p.heal = nil
		for _, g := range p.targets {
			p.excuse(g)
		}
		p.RunFor(settles)
		return
	}
	p.cutOff(pick(p, []int{1, 4, 6, fleetSize - 1}))
}

func (p *play) cutOff(count int) {
	p.say("the last %d are cut off", count)
	p.blackouts, p.cutAt = nil, p.Now()
	clear(p.clockLost)
	p.far = slices.Clone(p.Agents[fleetSize-count : fleetSize])
	for _, a := range p.Agents[fleetSize:] {
		if slices.Contains(p.far, p.staysWith[a]) {
			p.far = append(p.far, a)
		}
	}
	var nodes []*sim.Node
	for _, a := range p.far {
		nodes = append(nodes, a.Node)
	}
	p.heal = p.Partition(nodes)
}

func (p *play) restart(center *recorded.Agent) {
	how := p.random.IntN(3)
	p.say("%d restarts after a %s", center.Node.ID(), []string{"stop", "kill", "power cut"}[how])
	[]func(){center.Stop, center.Kill, center.PowerCut}[how]()
	p.RunFor(2 * time.Second)
	p.start(center)
}

// blackOut takes the power from a center's side of the cut, or from all. The targets among them stay off.
func (p *play) blackOut(center *recorded.Agent) {
	p.say("the side of %d loses power", center.Node.ID())
	for _, a := range p.Agents {
		if p.heal == nil || slices.Contains(p.far, a) == slices.Contains(p.far, center) {
			a.PowerCut()
		}
	}
	p.RunFor(apart)
	p.startOthers()
}

func (p *play) fillDisk(center *recorded.Agent) {
	a := pick(p, []*recorded.Agent{center, pick(p, p.witness)})
	if a.Disk.Capacity == memdisk.Unlimited {
		a.Disk.Capacity = a.Disk.Used() + p.random.IntN(200)
	} else {
		a.Disk.Capacity = memdisk.Unlimited
	}
	p.say("%d has a disk of %d bytes", a.Node.ID(), a.Disk.Capacity)
}

func (p *play) backUp(center *recorded.Agent) {
	p.say("%d makes backup %d", center.Node.ID(), len(p.backups[center]))
	p.backups[center] = append(p.backups[center], center.Disk.Backup())
}

// restore follows the manual, or puts the backup on a new disk.
func (p *play) restore(center *recorded.Agent) {
	if len(p.backups[center]) == 0 {
		p.backUp(center)
		return
	}
	number, newDisk := p.random.IntN(len(p.backups[center])), !p.lostDisk && p.oneIn(2)
	p.say("%d restores backup %d, on a new disk: %t", center.Node.ID(), number, newDisk)
	center.Stop()
	p.RunFor(2 * time.Second)
	if newDisk {
		p.lostDisk = true
		center.PowerCut()
		center.ReplaceDisk()
	}
	p.noteClockLost(center)
	p.replacedAt[center] = p.Now()
	for _, g := range p.targets {
		g.mayBeRetired, g.mayBeDark = g.mayBeRetired || g.unconfirmed.retirement, g.mayBeDark || g.unconfirmed.undoing
	}
	center.Disk.Restore(p.backups[center][number])
	p.start(center)
}

func (p *play) loseDisk(center *recorded.Agent) {
	if !p.lostDisk {
		p.say("%d loses its disk", center.Node.ID())
		p.lostDisk, p.replacedAt[center] = true, p.Now()
		center.PowerCut()
		center.ReplaceDisk()
		p.start(center)
	}
}

func (p *play) stepClock(center *recorded.Agent) {
	const day = 24 * time.Hour
	center.ClockError = pick(p, []time.Duration{0, time.Minute, -time.Hour, 2 * day, -400 * day})
	p.say("the clock of %d is ahead by %v", center.Node.ID(), center.ClockError)
}

// churn restarts a gateway so often that the histories are trimmed.
func (p *play) churn(*recorded.Agent) {
	a := pick(p, p.witness)
	p.say("%d restarts again and again", a.Node.ID())
	for range 12 {
		a.Stop()
		p.RunFor(time.Second)
		p.start(a)
		p.RunFor(3 * time.Second)
	}
}

// settle ends all faults.
func (p *play) settle() {
	p.noteDisks()
	for _, a := range p.Agents {
		a.DiskWait = 0
		a.Disk.Capacity = memdisk.Unlimited
		a.Disk.FailAfter(memdisk.Unlimited / 2)
	}
	p.startOthers()
	if p.heal != nil {
		p.cutOrHeal()
	}
	p.RunFor(settles)
	if len(p.Hosts) > 0 {
		p.RunFor(sureWithin)
	}
	p.lostDisk = false
}

func (p *play) judge() {
	for _, center := range p.centers {
		if _, complete := center.List(ledger.Dark); !complete {
			p.fail("%d has no complete list: %+v", center.Node.ID(), center.Trust())
		}
		p.mustBeUndamaged(center)
		if err := p.judgeHistory(center); err != nil {
			p.fail("%d: %v", center.Node.ID(), err)
		}
	}
	p.judgeFeeds()
	for _, g := range p.targets {
		p.judgeTarget(g)
	}
	p.say("all is as it should be")
}

func (p *play) judgeTarget(g *target) {
	_, retired := p.has(p.centers[0], ledger.Retired, g.id)
	runs := g.agent != nil && g.agent.Running()
	var unordered bool
	for _, center := range p.centers {
		_, hasRetired := p.has(center, ledger.Retired, g.id)
		death, hasDark := p.has(center, ledger.Dark, g.id)
		expected := g.agent != nil || len(center.Inventory) > 0
		if hasRetired != retired || hasDark != (expected && !retired && !runs) {
			p.fail("%d has %d as retired: %t, and as dark: %t", center.Node.ID(), g.id, hasRetired, hasDark)
		}
		unordered = unordered || death.Unordered
	}
	switch {
	case retired && !g.mayBeRetired && g.mayBeHidden:
		p.t.Logf("excused: the outage of %d is hidden", g.id)
	case !retired && !g.mayBeDark && g.mayBeUnordered && unordered:
		p.t.Logf("excused: %d is listed for want of an order", g.id)
	case retired && !g.mayBeRetired:
		p.fail("the outage of %d is hidden", g.id)
	case !retired && !g.mayBeDark:
		p.fail("the retirement of %d is lost; unordered: %t", g.id, unordered)
	}
	*g = target{id: g.id, agent: g.agent, endedAt: g.endedAt, unconfirmed: g.unconfirmed, mayBeRetired: retired, mayBeDark: !retired}
}

// judgeHistory wants it to add up to the list.
func (p *play) judgeHistory(center *recorded.Agent) error {
	events, err := center.History()
	dark := map[skipplus.ID]bool{}
	for _, e := range events {
		if e.Kind != ledger.KindGap {
			dark[e.IDs.From] = e.Kind == ledger.KindDown || e.Kind == ledger.KindUnretired
		}
	}
	for _, g := range p.targets {
		if _, listed := p.has(center, ledger.Dark, g.id); listed != dark[g.id] {
			err = errors.Join(err, fmt.Errorf("its history has %d as dark: %t", g.id, dark[g.id]))
		}
	}
	return err
}
