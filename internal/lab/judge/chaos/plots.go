package chaos

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// A plot aims faults at those who answer for one gateway, just as it dies or joins, and asks about it at once.
// Random faults seldom meet like that.

// verdictTakes is a little more than it takes to declare a gateway dead, and for answers to rest on that.
const verdictTakes = 4 * time.Second

func (t *troublemaker) planPlots() {
	plots := []func(){t.dieAndReturn, t.dieAndReturn, t.joinInHole, t.joinInHole, t.joinInHole, t.wallOff, t.blackStart}
	t.wait(0, time.Second)
	for range pick(t.random, []int{1, 1, 2}) {
		pick(t.random, plots)()
	}
	t.quietAt = max(t.now, t.busyUntil)
}

// dieAndReturn has a gateway's neighbors miss its death, its return, or both.
func (t *troublemaker) dieAndReturn() {
	subject := t.subject()
	var hindered []*machine
	if t.oneIn(2) {
		hindered = t.hinder(subject, t.someOf(t.neighbors(subject)))
	}
	t.stop(subject)
	t.askAbout(subject, append(hindered, t.someOf(t.neighbors(subject))...))
	t.waitAWhile()
	hindered = t.arrive(subject, t.someOf(t.neighbors(subject)))
	if t.oneIn(2) {
		t.wait(time.Second, 2*verdictTakes)
		t.orphan(subject, hindered)
	}
	t.wait(time.Second, verdictTakes)
}

// joinInHole has new ids join together where adjacent gateways have just died. Later they lose their neighbors.
func (t *troublemaker) joinInHole() {
	line := t.running()
	first := slices.Index(line, t.subject())
	dead := line[first:min(len(line), first+pick(t.random, []int{1, 2, 2, 2, 3, 6}))]
	var mourners, acquaintances []*machine
	for _, m := range dead {
		t.stop(m)
	}
	for _, m := range dead[:min(len(dead), 2)] {
		closest := t.someOf(t.neighbors(m))
		mourners, acquaintances = append(mourners, closest...), append(acquaintances, t.neighbors(m)...)
		t.askAbout(m, closest)
	}
	t.waitAWhile()
	newcomers := t.newcomersAmong(dead)
	neighbors := t.neighbors(newcomers[0])
	// Those who knew the dead and will not meet the newcomer can learn of it only from others, and its join does not wait for them.
	strangers := slices.DeleteFunc(acquaintances, func(m *machine) bool { return slices.Contains(neighbors, m) })
	hindered := t.arrive(newcomers[0], pick(t.random, [][]*machine{mourners, mourners, mourners, strangers, t.someOf(neighbors)}))
	for _, m := range newcomers[1:] {
		t.wait(0, 300*time.Millisecond)
		t.start(m)
		t.askAbout(m, newcomers)
	}
	t.wait(time.Second, pick(t.random, []time.Duration{verdictTakes, 2 * verdictTakes, 4 * verdictTakes}))
	t.orphan(newcomers[0], hindered)
	t.wait(time.Second, verdictTakes)
}

// wallOff hinders a living gateway's neighbors, and may take others from it meanwhile.
func (t *troublemaker) wallOff() {
	subject := t.subject()
	var hindered []*machine
	for range 1 + t.random.IntN(2) {
		hindered = t.hinder(subject, t.someOf(t.neighbors(subject)))
		t.askAbout(subject, hindered)
		t.wait(0, verdictTakes)
	}
	if t.oneIn(2) {
		t.orphan(subject, hindered)
	}
	t.wait(time.Second, verdictTakes)
}

// blackStart has newcomers join, and then everyone lose power. Disks that never heard of the newcomers return first.
func (t *troublemaker) blackStart() {
	subject := t.subject()
	newcomers := t.newcomersAmong([]*machine{subject})
	for _, m := range newcomers {
		t.start(m)
	}
	t.wait(verdictTakes, 3*verdictTakes)
	dark := t.running()
	for _, m := range dark {
		t.cutPower(m)
	}
	t.wait(0, verdictTakes)
	// The newcomers' surroundings may stay dark, so that only a stored list can say who is there.
	late := slices.Concat(newcomers, t.nearest(subject, dark)[:t.random.IntN(1+len(dark)/4)])
	t.boot(t.machines[0], scenario.DiskStale)
	gap := pick(t.random, []time.Duration{0, 100 * time.Millisecond})
	for _, m := range dark {
		if !slices.Contains(late, m) {
			t.wait(0, gap)
			t.boot(m, pick(t.random, []scenario.Disk{scenario.DiskStale, scenario.DiskStale, scenario.DiskKept}))
		}
	}
	t.wait(0, 3*verdictTakes)
	for _, m := range newcomers {
		t.boot(m, scenario.DiskKept)
	}
	t.askAbout(newcomers[0], nil)
	t.wait(time.Second, verdictTakes)
	t.orphan(newcomers[0], nil)
	t.wait(time.Second, verdictTakes)
}

// arrive starts a gateway while some of those who must learn of it are hindered, and returns those.
func (t *troublemaker) arrive(m *machine, audience []*machine) []*machine {
	hindered := t.hinder(m, audience)
	t.start(m)
	t.askAbout(m, hindered)
	return hindered
}

// orphan stops the neighbors nearest to a gateway, so that others must answer for it. One at least is left.
func (t *troublemaker) orphan(m *machine, askers []*machine) {
	neighbors := t.nearest(m, t.neighbors(m))
	count := pick(t.random, []int{2, 4, 4, len(neighbors) / 2, len(neighbors)})
	for _, neighbor := range neighbors[:max(0, min(count, len(neighbors)-1))] {
		t.stop(neighbor)
	}
	t.askAbout(m, askers)
}

// hinder keeps an audience from hearing of the subject, from a moment before or after what happens next. It returns those that it hindered.
func (t *troublemaker) hinder(subject *machine, audience []*machine) []*machine {
	var hindered []*machine
	for _, m := range audience {
		if m.up && m != t.machines[0] && m != subject && !slices.Contains(hindered, m) && 2*len(hindered) < len(t.running())-2 {
			hindered = append(hindered, m)
		}
	}
	if len(hindered) == 0 {
		return nil
	}
	length := pick(t.random, []time.Duration{t.between(time.Second, longestFade), longestFade, t.between(longestFade, 4*verdictTakes)})
	group, one := t.group(hindered), t.group([]*machine{subject})
	ways := []func(){func() { t.freeze(hindered, length) }}
	if slices.Contains(t.varieties, Links) {
		fade := func() {
			t.lasting(length, scenario.Fault{Op: scenario.OpDegrade, Group: group, Extra: scenario.Link{Loss: 1}})
		}
		ways = append(ways, fade, fade, fade)
	}
	if slices.Contains(t.varieties, Pairs) {
		out, in := scenario.Fault{Op: scenario.OpBlock, Group: group, To: one}, scenario.Fault{Op: scenario.OpBlock, Group: one, To: group}
		blocks := pick(t.random, [][]scenario.Fault{{out, in}, {out, in}, {out}, {in}})
		block := func() { t.lasting(pick(t.random, []time.Duration{length, 4 * length}), blocks...) }
		ways = append(ways, block, block)
	}
	began, apart := t.now, t.between(0, pick(t.random, []time.Duration{0, 400 * time.Millisecond, 400 * time.Millisecond, longestFade}))
	if t.oneIn(3) {
		pick(t.random, ways)()
		t.now += apart
	} else {
		t.now += apart
		pick(t.random, ways)()
		t.now = began
	}
	return hindered
}

func (t *troublemaker) freeze(machines []*machine, length time.Duration) {
	for _, m := range machines {
		if t.now >= m.frozenUntil {
			m.frozenUntil = t.now + length
			t.lasting(length, scenario.Fault{Op: scenario.OpPause, ID: m.id})
		}
	}
}

// lasting adds faults, and their undoing.
func (t *troublemaker) lasting(length time.Duration, faults ...scenario.Fault) {
	for _, f := range faults {
		t.add(f)
		t.scenario.Faults = append(t.scenario.Faults, scenario.Fault{At: t.now + length, Op: undoneBy[f.Op], ID: f.ID, Group: f.Group, To: f.To})
	}
	t.busyUntil = max(t.busyUntil, t.now+length)
}

// askAbout has some gateways and a few others look the subject up, and list its surroundings, until a verdict could have come.
func (t *troublemaker) askAbout(subject *machine, origins []*machine) {
	var ids []skipplus.ID
	line := t.running()
	for _, m := range slices.Concat(origins, []*machine{pick(t.random, line), pick(t.random, line), pick(t.random, line)}) {
		if m.up && m != subject && !slices.Contains(ids, m.id) {
			ids = append(ids, m.id)
		}
	}
	if len(ids) == 0 {
		return
	}
	near := t.nearest(subject, t.machines)
	around := skipplus.Range{From: subject.id, To: subject.id}
	for _, m := range near[:min(len(near), pick(t.random, []int{1, 1, 1, 3, 8}))] {
		around = skipplus.Range{From: min(around.From, m.id), To: max(around.To, m.id)}
	}
	period, gap := verdictTakes+time.Second, t.between(100*time.Millisecond, 250*time.Millisecond)
	t.asks = append(t.asks,
		ask{at: t.now, gap: gap, period: period, origins: ids, ids: skipplus.Range{From: subject.id, To: subject.id}},
		ask{at: t.now, gap: gap * 3 / 2, period: period, origins: ids, ids: around, isRange: true})
	t.busyUntil = max(t.busyUntil, t.now+period)
}

func (t *troublemaker) wait(least, most time.Duration) { t.now += t.between(least, most) }

// waitAWhile ends before a verdict, about when it comes, or after.
func (t *troublemaker) waitAWhile() {
	t.wait(pick(t.random, []time.Duration{0, verdictTakes / 2, verdictTakes, verdictTakes}), 3*verdictTakes/2)
}

// running returns the gateways that are up, in id order.
func (t *troublemaker) running() []*machine {
	line := slices.DeleteFunc(slices.Clone(t.machines), func(m *machine) bool { return !m.up })
	slices.SortFunc(line, func(a, b *machine) int { return cmp.Compare(a.id, b.id) })
	return line
}

// subject is a running gateway, often at an end of the line.
func (t *troublemaker) subject() *machine {
	line := t.running()
	if t.oneIn(6) {
		return pick(t.random, []*machine{line[0], line[len(line)-1]})
	}
	return pick(t.random, line)
}

// neighbors returns those that a gateway has or would have, with the closest bits first.
func (t *troublemaker) neighbors(m *machine) (neighbors []*machine) {
	line := t.running()
	place, running := slices.BinarySearchFunc(line, m.id, func(other *machine, id skipplus.ID) int { return cmp.Compare(other.id, id) })
	if !running {
		line = slices.Insert(line, place, m)
	}
	bits := make([]uint64, len(line))
	for i, other := range line {
		bits[i] = oracle.Bits(skipplus.DefaultNetwork, other.id)
	}
	places := oracle.Neighbors(bits)[place]
	slices.SortFunc(places, func(a, b int32) int { return cmp.Compare(bits[a]^bits[place], bits[b]^bits[place]) })
	for _, other := range places {
		neighbors = append(neighbors, line[other])
	}
	return neighbors
}

// nearest sorts gateways by how many lie between them and m.
func (t *troublemaker) nearest(m *machine, others []*machine) []*machine {
	ids := slices.Sorted(slices.Values(t.scenario.Members(scenario.GroupAll)))
	distance := func(other *machine) int {
		apart := slices.Index(ids, other.id) - slices.Index(ids, m.id)
		return max(apart, -apart)
	}
	return slices.SortedStableFunc(slices.Values(others), func(a, b *machine) int { return cmp.Compare(distance(a), distance(b)) })
}

// someOf returns the first few of a list, or now and then any few.
func (t *troublemaker) someOf(machines []*machine) []*machine {
	machines = slices.Clone(machines)
	if t.oneIn(4) {
		t.random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
	}
	return machines[:min(len(machines), pick(t.random, []int{1, 3, 4, 4, 8, 12}))]
}

// newcomersAmong adds gateways that have never run, with ids between or beside those of a stretch of the line.
func (t *troublemaker) newcomersAmong(stretch []*machine) (newcomers []*machine) {
	s, low, high := t.scenario, stretch[0].id, stretch[len(stretch)-1].id
	for range pick(t.random, []int{1, 1, 1, 2, 3}) {
		id := pick(t.random, []skipplus.ID{low + 1, low + 1, low + (high-low)/2, high - 1, high + 1})
		for slices.Contains(s.Members(scenario.GroupAll), id) {
			id++
		}
		m := &machine{id: id, slot: scenario.Slot(s.Slots)}
		s.Slots, s.Fleet = s.Slots+1, append(s.Fleet, scenario.Gateway{ID: id, Link: "field", Slot: m.slot})
		t.machines, newcomers = append(t.machines, m), append(newcomers, m)
	}
	return newcomers
}
