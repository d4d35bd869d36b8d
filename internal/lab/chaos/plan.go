package chaos

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/lab/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	minGateways = 2
	maxGateways = 40
	// cleanTail keeps requests coming past P4's 30 s without faults.
	cleanTail = 40 * time.Second
	// briefHoldUp is mere jitter. A longer one makes a bad link that the checker cannot see, so denials are not judged under it.
	briefHoldUp = 50 * time.Millisecond
	// crowdReach is how long before and after its fault a crowd asks.
	crowdReach = 2 * time.Second
)

var links = map[string]scenario.Link{
	"field": scenario.FieldLink(),
	"wired": {},
	"slow":  {Delay: 80 * time.Millisecond, Jitter: 40 * time.Millisecond, Loss: 0.01, KbitPerSecond: 1000},
}

// plan is all that a seed decides before its run.
type plan struct {
	mode     Mode
	random   *rand.Rand
	settings sim.Settings
	mischief sim.Mischief
	scenario *scenario.Scenario
	// scrambles are faults that a scenario cannot express. Each has an empty
	// corrupt at the same time, so the checker knows that garbage was planted.
	scrambles []scramble
	// quietAt is when faults stop, and mendedAt when the last blocked pair is mended.
	quietAt, mendedAt time.Duration
	varieties         []Variety
	// stretch multiplies the promises' bounds, which are for round trips of up to 1 s.
	stretch scenario.Stretch
}

type scramble struct {
	at time.Duration
	id skipplus.ID
}

func newPlan(mode Mode, varieties []Variety, seed uint64) *plan {
	p := &plan{mode: mode, stretch: 1, random: rand.New(rand.NewPCG(seed, uint64(len(mode))))}
	p.settings = sim.Settings{Seed: seed, IPv6: p.oneIn(3)}
	p.quietAt = p.between(2*time.Second, 40*time.Second)
	p.scenario = &scenario.Scenario{Length: p.quietAt + time.Second, Links: links, Groups: map[string][]skipplus.ID{}}
	p.planFleet()
	if mode == Clean {
		p.scenario.Length += cleanTail
	} else if p.oneIn(2) {
		p.mischief = sim.Mischief{
			Duplicate: 0.3 * p.random.Float64(), Reorder: 0.3 * p.random.Float64(),
			MaxHoldUp: pick(p.random, []time.Duration{briefHoldUp, time.Second, 10 * time.Second}),
		}
	}
	p.planFaults()
	p.planRequests()
	p.mendedAt = p.quietAt
	p.vary(varieties, seed)
	return p
}

// demands reports whether a violation that the checker has found fails this run.
func (p *plan) demands(promise string, gravity Gravity) bool {
	switch {
	case promise == "P1" || promise == "P5":
		return true
	case gravity == FalseDenial:
		return p.mischief.MaxHoldUp <= briefHoldUp
	default:
		return p.mode == Clean
	}
}

func (p *plan) planFleet() {
	// Most bugs need few gateways, and show more plainly there.
	size := minGateways + p.random.IntN(pick(p.random, []int{3, 8, 16, maxGateways - minGateways + 1}))
	s := p.scenario
	s.Slots = 2*size + 2
	mixedLinks := p.mode == Garbage && p.oneIn(3)
	for i, id := range randomIDs(p.random, size) {
		g := scenario.Gateway{ID: id, Link: "field", Slot: scenario.Slot(i), Up: i < minGateways || !p.oneIn(5)}
		if mixedLinks {
			g.Link = pick(p.random, []string{"field", "wired", "slow"})
		}
		s.Fleet = append(s.Fleet, g)
	}
	if s.Cold = p.mode == Garbage && p.oneIn(2); s.Cold {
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

func (p *plan) planRequests() {
	var requests []scenario.Request
	meanGap := pick(p.random, []time.Duration{50 * time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond})
	for at := time.Duration(0); at < p.scenario.Length; at += p.between(0, 2*meanGap) {
		from := p.anyID()
		request := scenario.Request{At: at, Origin: pick(p.random, p.scenario.Fleet).ID, Range: skipplus.Range{From: from, To: from}}
		if request.IsRange = p.oneIn(4); request.IsRange {
			to := p.anyID()
			request.Range = skipplus.Range{From: min(from, to), To: max(from, to)}
		}
		requests = append(requests, request)
	}
	if p.oneIn(4) {
		requests = append(requests, p.crowd()...)
		slices.SortStableFunc(requests, func(a, b scenario.Request) int { return cmp.Compare(a.At, b.At) })
	}
	p.scenario.Trace = scenario.TraceOf(requests)
}

// crowd has everyone ask about one gateway while a fault strikes it. Answers
// that are shared among many askers are the likeliest to be stale.
func (p *plan) crowd() (requests []scenario.Request) {
	struck := slices.DeleteFunc(slices.Clone(p.scenario.Faults), func(f scenario.Fault) bool { return f.Op.OnGroup() })
	if len(struck) == 0 {
		return nil
	}
	fault, other := pick(p.random, struck), p.anyID()
	request := scenario.Request{Range: skipplus.Range{From: fault.ID, To: fault.ID}}
	gap := pick(p.random, []time.Duration{2 * time.Millisecond, 5 * time.Millisecond})
	if request.IsRange = p.oneIn(3); request.IsRange {
		request.Range, gap = skipplus.Range{From: min(fault.ID, other), To: max(fault.ID, other)}, 3*gap
	}
	for at := max(0, fault.At-crowdReach); at < min(fault.At+crowdReach, p.scenario.Length); at += gap {
		request.At, request.Origin = at, pick(p.random, p.scenario.Fleet).ID
		requests = append(requests, request)
	}
	return requests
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

func (p *plan) junkIn(world *sim.World) []wire.Pointer {
	junk := make([]wire.Pointer, 1+p.random.IntN(32))
	for i := range junk {
		pointer := p.junkPointer()
		junk[i] = wire.Pointer{ID: pointer.ID, Address: world.Address(int(pointer.Slot))}
	}
	return junk
}

func (p *plan) anySlot() scenario.Slot { return scenario.Slot(p.random.IntN(p.scenario.Slots)) }

func (p *plan) oneIn(n int) bool { return p.random.IntN(n) == 0 }

// between returns a whole number of milliseconds, which a scenario folder can hold.
func (p *plan) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(p.random.Int64N(int64(most-least)+1))).Truncate(time.Millisecond)
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
