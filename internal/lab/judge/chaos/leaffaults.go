package chaos

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// longestLeafFade is what L2 covers.
const longestLeafFade = 5 * time.Second

// faults returns the kinds that a run draws from, the likelier ones more than once.
func (l *leafPlan) faults() []func() {
	crashHosts := func() { l.restart(l.someHosts()) }
	storm := func() { l.restart(l.shareOf(l.leaves, l.random.Float64()/4)) }
	tunnel := func() { l.block(l.someHosts(), l.leaves) }
	faults := []func(){
		crashHosts, crashHosts, crashHosts, storm, storm, tunnel, tunnel,
		func() { l.pause(l.someHosts()) },
		func() { l.block(l.leaves, l.hosts) },
		func() { l.onGroup(scenario.Fault{Op: scenario.OpForget}, l.shareOf(l.leaves, l.random.Float64()), "") },
		func() { l.move(l.shareOf(l.leaves, l.random.Float64()/2)) },
		func() { l.restart(l.shareOf(l.leaves, l.random.Float64())) },
		func() { l.restart(l.shareOf(l.members, 0.2)) },
		func() { l.pause(l.someOf(l.members, 2)) },
		func() { l.block(l.shareOf(l.leaves, 0.3), l.site(l.random.IntN(hostid.Sites))) },
		func() { l.block(l.shareOf(l.leaves, 0.3), l.someOf(l.hosts, 1)) },
		func() { l.block(l.shareOf(l.leaves, l.random.Float64()), l.hosts) },
		l.fade, l.install,
	}
	if l.mode == Clean {
		return faults
	}
	return append(faults, l.partition, l.scramble, l.scramble,
		func() { l.block(l.site(0), l.site(1)) },
		func() { l.block(l.someHosts(), l.someOf(l.members, 4)) },
		func() { l.move(l.someOf(l.hosts, 1)) },
		func() { l.pause(l.shareOf(l.leaves, 0.2)) },
		func() { l.restart(l.shareOf(l.members, 0.8)) },
	)
}

func (l *leafPlan) site(site int) []skipplus.ID {
	return slices.DeleteFunc(slices.Clone(l.hosts), func(id skipplus.ID) bool { return hostid.Site(id) != site })
}

// someHosts returns one, a site, any, or all.
func (l *leafPlan) someHosts() []skipplus.ID {
	return pick(l.random, [][]skipplus.ID{
		l.someOf(l.hosts, 1), l.site(l.random.IntN(hostid.Sites)), l.shareOf(l.hosts, 0.5), l.hosts,
	})
}

// shareOf returns at least one.
func (l *leafPlan) shareOf(ids []skipplus.ID, share float64) []skipplus.ID {
	return l.someOf(ids, max(1, int(share*float64(len(ids)))))
}

// claim returns those of some gateways that no other fault has, and gives them to this one.
func (l *leafPlan) claim(ids []skipplus.ID) (free []skipplus.ID) {
	for _, id := range ids {
		if l.busyUntil[id] <= l.now {
			free, l.busyUntil[id] = append(free, id), l.until+time.Second
		}
	}
	return free
}

func (l *leafPlan) strike(f scenario.Fault) { l.scenario.Faults = append(l.scenario.Faults, f) }

func (l *leafPlan) restart(ids []skipplus.ID) {
	how := pick(l.random, []scenario.Fault{{}, {}, {Clean: true}, {LastGasp: true}})
	disk := pick(l.random, []scenario.Disk{
		scenario.DiskKept, scenario.DiskKept, scenario.DiskEmpty, scenario.DiskStale,
	})
	for _, id := range l.claim(ids) {
		l.strike(scenario.Fault{At: l.now, Op: scenario.OpStop, ID: id, Clean: how.Clean, LastGasp: how.LastGasp})
		l.start(id, l.until, disk)
	}
}

func (l *leafPlan) start(id skipplus.ID, at time.Duration, disk scenario.Disk) {
	f := scenario.Fault{At: at, Op: scenario.OpStart, ID: id, Slot: l.slots[id], Disk: disk}
	for _, seed := range l.someOf(l.members, 4) {
		f.Seeds = append(f.Seeds, l.slots[seed])
	}
	l.strike(f)
}

// install starts the leaves that the fleet has never had.
func (l *leafPlan) install() {
	for _, id := range l.leaves {
		if l.busyUntil[id] == scenario.MaxLength {
			l.busyUntil[id] = l.until
			l.start(id, l.between(l.now, l.until-time.Second), scenario.DiskEmpty)
		}
	}
}

func (l *leafPlan) pause(ids []skipplus.ID) {
	for _, id := range l.claim(ids) {
		l.strike(scenario.Fault{At: l.now, Op: scenario.OpPause, ID: id})
		l.strike(scenario.Fault{At: l.until, Op: scenario.OpResume, ID: id})
	}
}

// move leaves the first host of each site where it is, as those are the seeds of a leaf that has no disk.
func (l *leafPlan) move(ids []skipplus.ID) {
	l.until = l.now
	for _, id := range l.claim(ids) {
		if !slices.Contains(l.hosts[:hostid.Sites], id) {
			l.strike(scenario.Fault{At: l.now, Op: scenario.OpReaddress, ID: id, Slot: l.newSlot(id)})
		}
	}
}

func (l *leafPlan) scramble() {
	l.until = l.now
	victims := pick(l.random, [][]skipplus.ID{l.someHosts(), l.someOf(l.members, 3), l.shareOf(l.leaves, 0.2)})
	for _, id := range l.claim(victims) {
		l.strike(scenario.Fault{At: l.now, Op: opScramble, ID: id})
	}
}

func (l *leafPlan) fade() {
	l.until = l.now + longestLeafFade
	l.onGroup(scenario.Fault{
		Op: scenario.OpDegrade, Extra: scenario.Link{Loss: 1},
	}, l.shareOf(l.leaves, 0.3), scenario.OpUndegrade)
}

// block stops one way between two groups, or more often both.
func (l *leafPlan) block(from, to []skipplus.ID) {
	l.onGroup(scenario.Fault{Op: scenario.OpBlock, To: l.newGroup(to)}, from, scenario.OpUnblock)
	if !l.oneIn(4) {
		l.onGroup(scenario.Fault{Op: scenario.OpBlock, To: l.newGroup(from)}, to, scenario.OpUnblock)
	}
}

// partition cuts off some members, with some hosts and leaves or none.
func (l *leafPlan) partition() {
	side := l.shareOf(l.members, l.random.Float64()*0.7)
	side = append(side, pick(l.random, [][]skipplus.ID{nil, l.someHosts()})...)
	side = append(side, pick(l.random, [][]skipplus.ID{nil, nil, l.shareOf(l.leaves, 0.3)})...)
	l.onGroup(scenario.Fault{Op: scenario.OpPartition}, side, scenario.OpHeal)
}

// onGroup strikes now, and undoes that at the end unless there is no op for it.
func (l *leafPlan) onGroup(f scenario.Fault, ids []skipplus.ID, undo scenario.Op) {
	f.At, f.Group = l.now, l.newGroup(ids)
	l.strike(f)
	if undo != "" {
		l.strike(scenario.Fault{At: l.until, Op: undo, Group: f.Group, To: f.To})
	}
}

func (l *leafPlan) newGroup(ids []skipplus.ID) string {
	name := fmt.Sprintf("group%d", len(l.scenario.Groups))
	l.scenario.Groups[name] = slices.Sorted(slices.Values(ids))
	return name
}
