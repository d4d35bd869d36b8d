package chaos

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// machine is a gateway as the faults so far have left it.
type machine struct {
	id         skipplus.ID
	slot       scenario.Slot
	up, paused bool
	// frozenUntil is when a plot's pause ends.
	frozenUntil time.Duration
}

// troublemaker draws the faults of a plan, in time order.
type troublemaker struct {
	*plan
	now      time.Duration
	machines []*machine
	// undos end the link faults in force.
	undos []scenario.Fault
	// busyUntil is when the faults and requests of the plots so far are over.
	busyUntil time.Duration
}

func (p *plan) newTroublemaker() *troublemaker {
	t := &troublemaker{plan: p}
	for _, g := range p.scenario.Fleet {
		t.machines = append(t.machines, &machine{id: g.ID, slot: g.Slot, up: g.Up})
	}
	return t
}

func (p *plan) planFaults() {
	p.plotted = p.random.IntN(3) < map[Mode]int{Clean: 2, Garbage: 1}[p.mode]
	p.planFleet()
	t := p.newTroublemaker()
	if p.plotted {
		t.planPlots()
	} else {
		t.planAtRandom()
	}
}

func (t *troublemaker) planAtRandom() {
	p := t.plan
	p.quietAt = p.between(2*time.Second, 40*time.Second)
	kinds := t.kinds()
	meanGap := pick(p.random, []time.Duration{200 * time.Millisecond, time.Second, 4 * time.Second})
	for ; t.now < p.quietAt; t.now += p.between(0, 2*meanGap) {
		for range pick(p.random, []int{1, 1, 1, 2, 4}) {
			pick(p.random, kinds)(pick(p.random, t.machines))
		}
	}
	t.now = p.quietAt
	for len(t.undos) > 0 {
		t.mendLinks(nil)
	}
	for _, m := range t.machines {
		t.resume(m)
	}
	if p.mode == Garbage && p.oneIn(2) {
		last := pick(p.random, []func(*machine){t.scramble, t.corrupt})
		for _, m := range t.machines {
			last(m)
		}
	}
}

// kinds returns the faults of this run. Leaving some out lets the others pile up.
func (t *troublemaker) kinds() []func(*machine) {
	optional := [][]func(*machine){{t.stop}, {t.restart}, {t.pause, t.resume, t.resume}}
	if t.mode == Garbage {
		optional = append(optional, [][]func(*machine){
			{t.readdress}, {t.corrupt}, {t.introduce}, {t.scramble},
			{t.partition, t.mendLinks}, {t.block, t.mendLinks}, {t.degrade, t.mendLinks},
		}...)
	}
	kinds := []func(*machine){t.start, t.start}
	for _, group := range optional {
		if !t.oneIn(3) {
			kinds = append(kinds, group...)
		}
	}
	return kinds
}

func (t *troublemaker) add(fault scenario.Fault) {
	fault.At = t.now
	t.scenario.Faults = append(t.scenario.Faults, fault)
}

// mayLose keeps a clean run or a plot within P8, which needs the rest to stay one
// overlay: the first gateway, which is a seed of all, and most others run on.
func (t *troublemaker) mayLose(m *machine) bool {
	if !m.up || !t.anchored() {
		return m.up
	}
	running := 0
	for _, other := range t.machines {
		if other.up && !other.paused && other != m {
			running++
		}
	}
	return m != t.machines[0] && 2*running >= len(t.machines)
}

func (t *troublemaker) stop(m *machine) {
	if t.mayLose(m) {
		fault := scenario.Fault{Op: scenario.OpStop, ID: m.id}
		if !m.paused && t.now >= m.frozenUntil {
			fault.Clean = t.oneIn(3)
			fault.LastGasp = !fault.Clean && t.oneIn(4)
		}
		t.add(fault)
		m.up, m.paused = false, false
	}
}

func (t *troublemaker) cutPower(m *machine) {
	t.add(scenario.Fault{Op: scenario.OpStop, ID: m.id})
	m.up = false
}

func (t *troublemaker) anchored() bool { return t.mode == Clean || t.plotted }

func (t *troublemaker) start(m *machine) { t.boot(m, pick(t.random, disks)) }

func (t *troublemaker) boot(m *machine, disk scenario.Disk) {
	if m.up {
		return
	}
	if t.oneIn(3) || t.taken(m.slot) {
		m.slot = t.freeSlot()
	}
	fault := scenario.Fault{Op: scenario.OpStart, ID: m.id, Slot: m.slot, Disk: disk}
	for range t.random.IntN(3) {
		fault.Seeds = append(fault.Seeds, pick(t.random, t.machines).slot)
	}
	if t.anchored() {
		fault.Seeds = append(fault.Seeds, t.machines[0].slot)
	}
	m.up = true
	t.add(fault)
}

// restart brings a gateway back before anyone can have missed it.
func (t *troublemaker) restart(m *machine) {
	t.stop(m)
	t.now = min(t.quietAt, t.now+t.between(0, 600*time.Millisecond))
	t.start(m)
}

func (t *troublemaker) pause(m *machine) {
	if !m.paused && t.mayLose(m) {
		m.paused = true
		t.add(scenario.Fault{Op: scenario.OpPause, ID: m.id})
	}
}

// resume wakes m or, since few are paused at a time, the next gateway that is.
func (t *troublemaker) resume(m *machine) {
	first := slices.Index(t.machines, m)
	for i := range t.machines {
		if m := t.machines[(first+i)%len(t.machines)]; m.paused {
			m.paused = false
			t.add(scenario.Fault{Op: scenario.OpResume, ID: m.id})
			return
		}
	}
}

func (t *troublemaker) readdress(m *machine) {
	if m.up {
		m.slot = t.freeSlot()
		t.add(scenario.Fault{Op: scenario.OpReaddress, ID: m.id, Slot: m.slot})
	}
}

func (t *troublemaker) taken(slot scenario.Slot) bool {
	return slices.ContainsFunc(t.machines, func(m *machine) bool { return m.up && m.slot == slot })
}

// freeSlot is often the address of a dead gateway.
func (t *troublemaker) freeSlot() scenario.Slot {
	for {
		if slot := pick(t.random, []scenario.Slot{t.anySlot(), pick(t.random, t.machines).slot}); !t.taken(slot) {
			return slot
		}
	}
}

func (t *troublemaker) corrupt(m *machine) {
	if !m.up {
		return
	}
	fault := scenario.Fault{Op: scenario.OpCorrupt, ID: m.id, Replace: t.oneIn(2)}
	for range t.random.IntN(pick(t.random, []int{3, 8, 64})) {
		fault.Pointers = append(fault.Pointers, scenario.Planted{Pointer: t.junkPointer(), WrongBits: t.oneIn(4)})
	}
	t.add(fault)
}

func (t *troublemaker) introduce(m *machine) {
	other := pick(t.random, t.machines)
	pointer := scenario.Planted{Pointer: scenario.Pointer{ID: other.id, Slot: other.slot}}
	t.add(scenario.Fault{Op: scenario.OpIntroduce, ID: m.id, Pointers: []scenario.Planted{pointer}})
}

func (t *troublemaker) scramble(m *machine) {
	if m.up {
		t.add(scenario.Fault{Op: opScramble, ID: m.id})
	}
}

func (t *troublemaker) partition(m *machine) {
	t.breakLinks(scenario.Fault{Op: scenario.OpPartition, Group: t.groupWith(m)})
}

func (t *troublemaker) block(m *machine) {
	groups := []string{t.groupWith(m), pick(t.random, []string{scenario.GroupAll, t.groupWith(pick(t.random, t.machines))})}
	from := t.random.IntN(2)
	t.breakLinks(scenario.Fault{Op: scenario.OpBlock, Group: groups[from], To: groups[1-from]})
}

func (t *troublemaker) degrade(m *machine) {
	extra := scenario.Link{
		Loss:  pick(t.random, []float64{0, 0.05, 0.2, 0.5}),
		Delay: t.between(0, 300*time.Millisecond), Jitter: t.between(0, 300*time.Millisecond),
	}
	t.breakLinks(scenario.Fault{Op: scenario.OpDegrade, Group: t.groupWith(m), Extra: extra})
}

func (t *troublemaker) breakLinks(fault scenario.Fault) {
	t.add(fault)
	t.undos = append(t.undos, scenario.Fault{Op: undoneBy[fault.Op], Group: fault.Group, To: fault.To})
}

func (t *troublemaker) mendLinks(*machine) {
	if len(t.undos) > 0 {
		i := t.random.IntN(len(t.undos))
		t.add(t.undos[i])
		t.undos = slices.Delete(t.undos, i, i+1)
	}
}

// groupWith names a new group: m alone, with all to its left, or with a random half.
func (t *troublemaker) groupWith(m *machine) string {
	shape := t.random.IntN(3)
	return t.group(slices.DeleteFunc(slices.Clone(t.machines), func(other *machine) bool {
		return other != m && (shape != 1 || other.id > m.id) && (shape != 2 || t.oneIn(2))
	}))
}

// group names a new group.
func (t *troublemaker) group(members []*machine) string {
	name := fmt.Sprintf("group%d", len(t.scenario.Groups))
	for _, m := range members {
		t.scenario.Groups[name] = append(t.scenario.Groups[name], m.id)
	}
	return name
}
