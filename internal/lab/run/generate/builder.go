package generate

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Lengths of phases. They are whole 10 s windows, so each fault opens one.
const (
	calmLength   = 10 * time.Second
	stormLength  = 20 * time.Second
	repairLength = 30 * time.Second
	// longRepairLength goes on past P4's 30 s.
	longRepairLength = 40 * time.Second
)

const (
	hubCount = 3
	// bootSpread is how far apart gateways come up when their power returns together.
	bootSpread = 2 * time.Second
	// restartDowntime is how long a gateway is away in a rollout.
	restartDowntime = 2 * time.Second
	// fleetRollout is how long a rollout takes to restart everyone, at 5% an hour.
	fleetRollout = 20 * time.Hour
)

// builder adds phases to a scenario, one after another. Its Length is where the next begins.
type builder struct {
	*scenario.Scenario
	layout
	random *rand.Rand
	// hubs are the seeds that every start is given.
	hubs []int
	// spared are left out of rollouts, because the script has other plans for them.
	spared []int
	loads  []load
	// usualRequest draws the load that every phase has.
	usualRequest func(*clients) scenario.Request
	// loadPerGateway makes all load shrink with the share of the fleet that runs. Otherwise the survivors take over the dead's.
	loadPerGateway bool
	// moved holds the addresses that gateways took when their power returned.
	moved map[int]scenario.Slot
}

func newBuilder(size int, random *rand.Rand) *builder {
	b := &builder{layout: newLayout(size, random), random: random, moved: map[int]scenario.Slot{}, usualRequest: (*clients).fieldRequest}
	b.Scenario = &scenario.Scenario{
		Slots: size + size/4 + 32, Fleet: b.fleet,
		Links: map[string]scenario.Link{fieldLink: scenario.FieldLink()}, Groups: map[string][]skipplus.ID{},
	}
	b.chooseHubs(slices.Concat(b.districts[stormDistrict+1:]...))
	return b
}

func (b *builder) chooseHubs(candidates []int) {
	delete(b.Groups, "hubs")
	b.hubs = b.group("hubs", b.sample(candidates, hubCount))
}

// phase adds a phase under field load, in which script adds faults and more load.
func (b *builder) phase(name string, length time.Duration, script func(from, to time.Duration)) *scenario.Phase {
	phase, earlier := scenario.Phase{Name: name, From: b.Length, To: b.Length + length, LastFault: b.Length}, len(b.Faults)
	b.loads = append(b.loads, b.fieldLoad(phase.From, phase.To, 1))
	script(phase.From, phase.To)
	for _, fault := range b.Faults[earlier:] {
		phase.LastFault = max(phase.LastFault, fault.At)
	}
	b.Length, b.Phases = phase.To, append(b.Phases, phase)
	return &b.Phases[len(b.Phases)-1]
}

// repair adds a phase that must end in exact SKIP+. No rollout runs, as repair is being timed.
func (b *builder) repair(name string, length time.Duration, script func(from time.Duration)) {
	phase := b.phase(name, length, func(from, _ time.Duration) { script(from) })
	phase.ConvergedBy = new(phase.To)
}

// steady adds a phase with the ordinary rollout, and with more load if there is any.
func (b *builder) steady(name string, length time.Duration, more ...load) {
	b.phase(name, length, func(from, to time.Duration) {
		b.usualRollout(from, to)
		for _, extra := range more {
			extra.from, extra.to = from, to
			b.loads = append(b.loads, extra)
		}
	})
}

func (b *builder) usualRollout(from, to time.Duration) {
	b.roll(from, to, fleetRollout/time.Duration(len(b.fleet)))
}

// quiet adds a phase with no fault, not even the rollout.
func (b *builder) quiet(name string, length time.Duration) {
	b.phase(name, length, func(_, _ time.Duration) {})
}

func (b *builder) calm() { b.steady("calm", calmLength) }

// hubLength stretches a phase by P2's term for a hub that has to deal with so many others.
func hubLength(length time.Duration, others int) time.Duration {
	return length + (time.Duration(others) * time.Millisecond).Round(calmLength)
}

// roll restarts a gateway every period. The first comes early, so that even a
// short run of a small fleet has one. The last is back before the stretch ends.
func (b *builder) roll(from, to, period time.Duration) {
	const lead, rest = time.Second, 3 * time.Second
	running := b.others(slices.Concat(b.hubs, b.spared))
	order := b.sample(running, len(running))
	for i := 0; ; i++ {
		at := (from + lead + time.Duration(i)*period).Truncate(time.Millisecond)
		if at+restartDowntime+rest > to {
			return
		}
		gateway := order[i%len(order)]
		b.add(gateway, scenario.Fault{At: at, Op: scenario.OpStop, Clean: true})
		b.add(gateway, b.start(at+restartDowntime, gateway, scenario.DiskKept))
	}
}

func (b *builder) add(gateway int, fault scenario.Fault) {
	fault.ID = b.fleet[gateway].ID
	b.Faults = append(b.Faults, fault)
}

// onLinks adds a fault on a group.
func (b *builder) onLinks(at time.Duration, op scenario.Op, group string) *scenario.Fault {
	b.Faults = append(b.Faults, scenario.Fault{At: at, Op: op, Group: group})
	return &b.Faults[len(b.Faults)-1]
}

// start returns a start at the gateway's own address, with the hubs as seeds.
func (b *builder) start(at time.Duration, gateway int, disk scenario.Disk) scenario.Fault {
	fault := scenario.Fault{At: at, Op: scenario.OpStart, Slot: b.fleet[gateway].Slot, Disk: disk, Clock: scenario.ClockRight}
	for _, hub := range b.hubs {
		if hub != gateway {
			fault.Seeds = append(fault.Seeds, b.fleet[hub].Slot)
		}
	}
	return fault
}

func (b *builder) cutPower(at time.Duration, gateways []int) {
	for _, gateway := range gateways {
		b.add(gateway, scenario.Fault{At: at, Op: scenario.OpStop})
	}
}

// restorePower starts each of gateways at the address of its counterpart in homes.
func (b *builder) restorePower(at time.Duration, gateways, homes []int) {
	for i, gateway := range gateways {
		fault := b.start(at+b.within(bootSpread), gateway, scenario.DiskKept)
		fault.Slot = b.fleet[homes[i]].Slot
		b.moved[gateway] = fault.Slot
		b.add(gateway, fault)
	}
}

func (b *builder) group(name string, gateways []int) []int {
	for _, gateway := range slices.Sorted(slices.Values(gateways)) {
		b.Groups[name] = append(b.Groups[name], b.fleet[gateway].ID)
	}
	return gateways
}

// within returns a random time below limit, in whole milliseconds.
func (b *builder) within(limit time.Duration) time.Duration {
	return time.Duration(b.random.Int64N(limit.Milliseconds())) * time.Millisecond
}

// millis returns a random time from low up to high milliseconds, both included.
func (b *builder) millis(low, high int) time.Duration {
	return time.Duration(low+b.random.IntN(high-low+1)) * time.Millisecond
}

// percent returns a random share from low up to high percent, rounded so that it reads well in a file.
func (b *builder) percent(low, high float64) float64 {
	return math.Round(b.between(low, high)*100) / 10000
}

// sample returns up to count of gateways, in random order.
func (b *builder) sample(gateways []int, count int) []int {
	shuffled := slices.Clone(gateways)
	b.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:min(count, len(shuffled))]
}

func (b *builder) shuffled() []int  { return b.random.Perm(len(b.fleet)) }
func (b *builder) oneIn(n int) bool { return b.random.IntN(n) == 0 }
func (b *builder) anyone() int      { return b.random.IntN(len(b.fleet)) }

func (b *builder) others(gateways []int) []int { return without(b.everyone(), gateways) }

func without(gateways, left []int) []int {
	out := map[int]bool{}
	for _, gateway := range left {
		out[gateway] = true
	}
	return slices.DeleteFunc(slices.Clone(gateways), func(gateway int) bool { return out[gateway] })
}

// silentSlot returns an address at which nobody answers, unless a script moves someone there.
func (b *builder) silentSlot() scenario.Slot {
	return scenario.Slot(len(b.fleet) + b.random.IntN(b.Slots-len(b.fleet)))
}

func (b *builder) slotOf(gateway int) scenario.Slot {
	if slot, ok := b.moved[gateway]; ok {
		return slot
	}
	return b.fleet[gateway].Slot
}

func (b *builder) pointerTo(gateway int) scenario.Pointer {
	return scenario.Pointer{ID: b.fleet[gateway].ID, Slot: b.slotOf(gateway)}
}
