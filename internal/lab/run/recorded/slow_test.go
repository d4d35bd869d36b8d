package recorded_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/memdisk"
	"fernmoor.example/fernmoor/internal/lab/run/recorded"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/keeper"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/recorder"
)

// This file adds to the search: writes that take time or hang, folders in doubt, crash loops and kept pictures.

const hung = 24 * time.Hour

var diskWaits = []time.Duration{0, 50 * time.Millisecond, 300 * time.Millisecond, hung}

func TestNorWithSlowDisksAndFoldersInDoubt(t *testing.T) {
	search(t, func(t *testing.T, seed uint64) {
		p := newPlay(t, seed)
		p.addSlowFaults()
		p.run()
	})
}

func (p *play) addSlowFaults() {
	p.faults = append(p.faults, p.slowDisk, p.slowDisk, p.slowDisk, p.decideAsDiskHangs, p.decideOnSlowDisks)
	p.faults = append(p.faults, p.wrongKey, p.newKeyForAll, p.crashLoop, p.keepPicture)
	p.requestTakes += keeper.HungAfter
}

func (p *play) slowDisk(center *recorded.Agent) {
	a := pick(p, []*recorded.Agent{center, center, pick(p, p.witness)})
	a.DiskWait = pick(p, diskWaits)
	p.say("the disk of %d takes %v", a.Node.ID(), a.DiskWait)
}

// decideAsDiskHangs has the request come before the agent can know of that.
func (p *play) decideAsDiskHangs(center *recorded.Agent) {
	p.say("the disk of %d hangs for one request", center.Node.ID())
	before := center.DiskWait
	center.DiskWait = hung
	p.decide(center, pick(p, p.targets))
	p.noteDisks()
	center.DiskWait = before
}

// decideOnSlowDisks leaves no witness whose quick disk would make up for another's early word.
func (p *play) decideOnSlowDisks(center *recorded.Agent) {
	p.say("all other disks are slow for one request")
	for _, a := range p.Agents {
		if a != center && a.DiskWait == 0 {
			a.DiskWait = 200 * time.Millisecond
			defer func() { a.DiskWait = 0 }()
		}
	}
	p.decide(center, pick(p, p.targets))
}

// giveKeys does so as the agent runs, or by a restart.
func (p *play) giveKeys(a *recorded.Agent, keys ...wire.Key) {
	restarts := a.Running() && p.oneIn(2)
	if restarts {
		a.Stop()
	}
	a.SetKeys(keys...)
	p.startedAt[a] = p.Now()
	if restarts {
		p.start(a)
	}
}

func (p *play) drawKey() wire.Key {
	var key wire.Key
	binary.BigEndian.PutUint64(key[:], p.random.Uint64())
	return key
}

// wrongKey puts a center's folder in doubt, until it has its own back.
func (p *play) wrongKey(center *recorded.Agent) {
	p.say("%d has a wrong key for a while", center.Node.ID())
	own := center.Node.Config.Keys
	p.giveKeys(center, p.drawKey())
	p.RunFor(apart)
	p.giveKeys(center, own...)
}

// newKeyForAll puts every folder in doubt, and every backup.
func (p *play) newKeyForAll(*recorded.Agent) {
	if p.heal != nil {
		return
	}
	p.say("all get a new key at once")
	key := p.drawKey()
	for _, a := range p.Agents {
		p.giveKeys(a, key)
	}
}

// soundWitness returns nil if the one that it draws has a disk that is full or slow.
func (p *play) soundWitness() *recorded.Agent {
	a := pick(p, p.witness)
	if a.DiskWait != 0 || a.Disk.Capacity != memdisk.Unlimited || !a.Running() {
		return nil
	}
	a.Disk.FailAfter(memdisk.Unlimited / 2)
	return a
}

func (p *play) crashLoop(*recorded.Agent) {
	a := p.soundWitness()
	if a == nil {
		return
	}
	crashes := 1 + p.random.IntN(4)
	p.say("%d crashes %d times", a.Node.ID(), crashes)
	a.Stop()
	for range crashes {
		p.start(a)
		p.RunFor(3 * time.Second)
		pick(p, []func(){a.Kill, a.PowerCut})()
	}
	p.start(a)
	if a.Keeper().Looping() != (crashes >= 3) {
		p.fail("it is in a crash loop: %t", a.Keeper().Looping())
	}
}

func (p *play) keepPicture(*recorded.Agent) {
	a := p.soundWitness()
	if a == nil {
		return
	}
	p.say("%d is asked for a picture, and restarts", a.Node.ID())
	if _, _, err := a.Keeper().Keep(skipplus.WholeLine); err != nil {
		p.fail("it refuses: %v", err)
	}
	a.Stop()
	p.start(a)
	if a.Keeper().Watches.Len() == 0 {
		p.fail("it watches that no longer")
	}
}

func TestAReturnThatAHungDiskHeldUpUndoesNoLaterRetirement(t *testing.T) {
	t.Parallel()
	p := newPlay(t, 0)
	slow, other, g := p.centers[0], p.centers[1], p.targets[0]
	retire := func() { other.Decide(recorder.Request{IDs: skipplus.Only(g.id)}) }
	hang, thaw := func() { slow.DiskWait = hung }, func() { slow.DiskWait = 0 }
	for _, step := range []func(){g.agent.Stop, retire, hang, g.agent.Start, g.agent.Stop, retire, thaw} {
		step()
		p.RunFor(apart)
	}
	for _, center := range p.centers {
		if _, retired := p.has(center, ledger.Retired, g.id); !retired {
			t.Errorf("%d has lost the second retirement", center.Node.ID())
		}
	}
}

// The cut-off center has a backup from before a new key, so its folder is in doubt until the heal. Only a restart takes the clock of its decisions.
func TestAnUndoingFromAFolderInDoubtIsOrderedLikeAnyOther(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		clockError     time.Duration
		last, restarts bool
	}{
		"earlier": {}, "earlier_by_a_clock_that_is_ahead": {clockError: time.Hour},
		"later": {last: true}, "later_by_a_clock_that_is_behind": {last: true, clockError: -time.Hour},
		"no_order": {restarts: true}, "no_order_and_a_clock_that_is_ahead": {restarts: true, clockError: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlay(t, 0)
			near, far, g := p.centers[0], p.centers[1], p.targets[0]
			far.ClockError = c.clockError
			decide := func(center *recorded.Agent, undo bool) func() {
				return func() { center.Decide(recorder.Request{IDs: skipplus.Only(g.id), Undo: undo}) }
			}
			steps := []func(){
				g.agent.PowerCut, func() { p.backUp(far) }, func() { p.newKeyForAll(far) }, func() { p.cutOff(1) },
				func() { p.restore(far) }, decide(far, false), decide(far, true), decide(near, false),
			}
			if last := len(steps) - 1; c.last {
				steps[last-1], steps[last] = steps[last], steps[last-1]
			}
			if c.restarts {
				steps = append(steps, far.PowerCut, far.Start)
			}
			for _, step := range steps {
				step()
				p.RunFor(time.Minute)
			}
			p.settle()
			for _, center := range p.centers {
				if death, dark := p.has(center, ledger.Dark, g.id); dark != (c.last || c.restarts) || death.Unordered != c.restarts {
					t.Errorf("%d has it as dark: %t, for want of an order: %t", center.Node.ID(), dark, death.Unordered)
				}
			}
		})
	}
}

// Each of these once lost a retirement, but the last two. One of those listed an id that was never installed, and the other hid an outage.
func TestSeedsThatHaveFailed(t *testing.T) {
	t.Parallel()
	for seed, slow := range map[uint64]bool{321767: true, 321835: true, 330343: false, 331163: false, 410135: false, 410494: true, 1000466: false, 1010090: false} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newPlay(t, seed)
			if slow {
				p.addSlowFaults()
			}
			p.run()
		})
	}
}
