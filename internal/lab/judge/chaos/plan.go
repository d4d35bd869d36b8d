package chaos

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	minGateways = 2
	maxGateways = 40
	// cleanTail keeps requests coming past P4's 30 s without faults.
	cleanTail = 40 * time.Second
	// briefHoldUp is mere jitter.
	briefHoldUp = 50 * time.Millisecond
	// roomForNewcomers spreads dense ids out. It is odd, so that they stay distinct.
	roomForNewcomers = 101
	// crowdReach is how long before and after its fault a crowd asks.
	crowdReach = 2 * time.Second
)

var links = map[string]scenario.Link{
	"field": scenario.FieldLink(),
	"wired": {},
	"slow":  {Delay: 80 * time.Millisecond, Jitter: 40 * time.Millisecond, Loss: 0.01, KbitPerSecond: 1000},
}

var disks = []scenario.Disk{scenario.DiskKept, scenario.DiskEmpty, scenario.DiskStale, scenario.DiskTorn}

// plan draws a script.
type plan struct {
	*Script
	random *rand.Rand
	// quietAt is when faults stop, though a blocked pair may be mended later.
	quietAt time.Duration
	// plotted says that the faults are aimed, and not drawn at random.
	plotted bool
	// varieties are those that the run may have.
	varieties []Variety
}

// Generate returns the script of a seed in the shape Faults, with some of the given varieties.
func Generate(mode Mode, seed uint64, varieties ...Variety) *Script {
	return Faults.Generate(mode, seed, varieties...)
}

// Generate returns the script of a seed in this shape, with some of the given varieties.
func (shape Shape) Generate(mode Mode, seed uint64, varieties ...Variety) *Script {
	p := &plan{Script: newScript(), random: rand.New(rand.NewPCG(seed, uint64(len(mode)))), varieties: varieties}
	p.mode, p.settings, p.scenario.Links = mode, sim.Settings{Seed: seed, IPv6: p.oneIn(3)}, maps.Clone(links)
	if shape == Leaves {
		p.planLeaves()
		return p.Script
	}
	if slices.Contains(varieties, Lifelines) {
		p.planLifeline()
		return p.Script
	}
	if slices.Contains(varieties, Districts) {
		p.planDistrict(seed)
		return p.Script
	}
	if slices.Contains(varieties, Walls) {
		p.planWalls(seed)
		return p.Script
	}
	map[Shape]func(){Faults: p.planFaults, Merges: p.planMerge, Heals: p.planHeal, ColdStarts: p.planColdStart, Bridges: p.planBridge, Ties: p.planTie}[shape]()
	p.mendedAt, p.scenario.Length = p.quietAt, p.quietAt+time.Second
	if mode == Clean {
		p.scenario.Length += cleanTail
	} else if p.oneIn(2) {
		p.planMischief()
	}
	p.planRequests()
	p.vary(seed)
	p.finish()
	return p.Script
}

func (p *plan) planMischief() {
	p.mischief = sim.Mischief{Duplicate: float64(p.random.IntN(30)) / 100, Reorder: float64(p.random.IntN(30)) / 100, MaxHoldUp: briefHoldUp}
	if !p.plotted {
		p.mischief.MaxHoldUp = pick(p.random, []time.Duration{briefHoldUp, time.Second, 10 * time.Second})
	}
}

// finish puts the faults in order, draws the junk of scrambles, and calls the gateways g0, g1, ... along the line.
func (p *plan) finish() {
	faults := p.scenario.Faults
	slices.SortStableFunc(faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	for i := range faults {
		if faults[i].Op == opScramble {
			faults[i].Op = scenario.OpCorrupt
			for range 1 + p.random.IntN(32) {
				p.scrambles[i] = append(p.scrambles[i], scenario.Planted{Pointer: p.junkPointer()})
			}
		}
	}
	for place, id := range slices.Sorted(slices.Values(p.scenario.Members(scenario.GroupAll))) {
		p.names[id] = fmt.Sprintf("g%d", place)
	}
}

func (p *plan) planFleet() {
	// Most bugs need few gateways, and show more plainly there.
	size := minGateways + p.random.IntN(pick(p.random, []int{3, 8, 16, maxGateways - minGateways + 1}))
	if p.plotted {
		// Only in a larger fleet are there gateways that know little of one another.
		size = pick(p.random, []int{4, 10, 10, 16, 16, 32})
		size += p.random.IntN(size)
	}
	p.planFleetOf(size)
}

func (p *plan) planFleetOf(size int) {
	s := p.scenario
	s.Slots = 2*size + 2
	mixedLinks := p.mode == Garbage && p.oneIn(3)
	for i, id := range randomIDs(p.random, size) {
		if p.plotted && id != 0 && id != skipplus.MaxID {
			id *= roomForNewcomers
		}
		g := scenario.Gateway{ID: id, Link: "field", Slot: scenario.Slot(i), Up: i < minGateways || p.plotted || !p.oneIn(5)}
		if mixedLinks {
			g.Link = pick(p.random, []string{"field", "wired", "slow"})
		}
		s.Fleet = append(s.Fleet, g)
	}
	s.Cold = p.mode == Garbage && !p.plotted && p.oneIn(2)
	if s.Cold {
		for _, g := range s.Fleet {
			for count := p.random.IntN(4); g.Up && count > 0; count-- {
				other := pick(p.random, s.Fleet)
				s.Pointers = append(s.Pointers, scenario.Holding{Holder: g.ID, Pointer: scenario.Pointer{ID: other.ID, Slot: other.Slot}})
			}
		}
	}
}

// randomIDs returns distinct ids in no order: scattered, in dense runs, and at the ends of the line.
func randomIDs(random *rand.Rand, count int) (ids []skipplus.ID) {
	for len(ids) < count {
		id := skipplus.ID(random.Uint64())
		switch kind := random.IntN(20); {
		case kind == 0:
			id = pick(random, []skipplus.ID{0, skipplus.MaxID})
		case kind < 10 && len(ids) > 0:
			id = pick(random, ids) + skipplus.ID(random.IntN(5)) - 2
		}
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// planRequests asks anything of anyone. It asks less where plots ask too.
func (p *plan) planRequests() {
	meanGap := pick(p.random, []time.Duration{50 * time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond})
	if p.plotted {
		meanGap = time.Second
	}
	for at := time.Duration(0); at < p.scenario.Length; at += p.between(0, 2*meanGap) {
		a := p.askOf(p.anyID(), p.oneIn(4))
		a.at, a.origins = at, []skipplus.ID{pick(p.random, p.scenario.Fleet).ID}
		p.asks = append(p.asks, a)
	}
	if !p.plotted && p.oneIn(4) {
		p.crowd()
	}
}

// askOf looks an id up, or lists the ids between it and any other.
func (p *plan) askOf(id skipplus.ID, isRange bool) ask {
	other := id
	if isRange {
		other = p.anyID()
	}
	return ask{isRange: isRange, ids: skipplus.Range{From: min(id, other), To: max(id, other)}}
}

// crowd has everyone ask about one gateway while a fault strikes it. Answers
// that are shared among many askers are the likeliest to be stale.
func (p *plan) crowd() {
	struck := slices.DeleteFunc(slices.Clone(p.scenario.Faults), func(f scenario.Fault) bool { return f.Op.OnGroup() })
	if len(struck) == 0 {
		return
	}
	fault := pick(p.random, struck)
	a := p.askOf(fault.ID, p.oneIn(3))
	a.at, a.origins = max(0, fault.At-crowdReach), p.scenario.Members(scenario.GroupAll)
	a.period = min(fault.At+crowdReach, p.scenario.Length) - a.at
	a.gap = pick(p.random, []time.Duration{2 * time.Millisecond, 5 * time.Millisecond})
	if a.isRange {
		a.gap *= 3
	}
	p.asks = append(p.asks, a)
}

// anyID is mostly an id of the fleet, and otherwise next to one, or anywhere.
func (p *plan) anyID() skipplus.ID {
	id := pick(p.random, p.scenario.Fleet).ID
	return pick(p.random, []skipplus.ID{id, id, id, id, id, id + 1, id - 1, skipplus.ID(p.random.Uint64())})
}

// junkPointer may be true, name the wrong gateway, or lead nowhere.
func (p *plan) junkPointer() scenario.Pointer {
	if g := pick(p.random, p.scenario.Fleet); p.oneIn(3) {
		return scenario.Pointer{ID: g.ID, Slot: g.Slot}
	}
	return scenario.Pointer{ID: p.anyID(), Slot: p.anySlot()}
}

func (p *plan) anySlot() scenario.Slot { return scenario.Slot(p.random.IntN(p.scenario.Slots)) }

func (p *plan) oneIn(n int) bool { return p.random.IntN(n) == 0 }

// between returns a whole number of milliseconds, which a scenario folder can hold.
func (p *plan) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(p.random.Int64N(int64(most-least)+1))).Truncate(time.Millisecond)
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
