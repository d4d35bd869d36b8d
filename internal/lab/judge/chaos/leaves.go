package chaos

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// Faults begin within leafFaultsWithin.
	// A clean run then goes on until the marks must have ended, and a little longer.
	leafFaultsWithin, marksEndWithin = 4 * time.Minute, 270 * time.Second
	// leafTail is for all other runs. It outlasts a lease.
	leafTail = 70 * time.Second
	// feederBits is the length of a feeder's prefix.
	feederBits = 56
	// upperHalf is the bit that tells the two regions apart, in the runs that have them.
	upperHalf = 1 << 63
)

// halves are the parts of a host's id that give it the lower region, and the upper.
var halves = [...]skipplus.ID{0x0000_01_00, 0x8000_01_00}

// leafLinks are the worst that L2 covers, and a host's.
var leafLinks = map[string]scenario.Link{
	"host":      {Delay: 20 * time.Millisecond, KbitPerSecond: 1_000_000},
	"cellular":  {Delay: 150 * time.Millisecond, Jitter: 100 * time.Millisecond, Loss: 0.005, KbitPerSecond: 256},
	"satellite": {Delay: 1450 * time.Millisecond, Loss: 0.005, KbitPerSecond: 64},
	"lossy":     {Delay: 20 * time.Millisecond, Loss: 0.29, KbitPerSecond: 256},
	"worst":     {Delay: 1450 * time.Millisecond, Loss: 0.29, KbitPerSecond: 64},
}

// leafPlan draws a run of the shape Leaves.
type leafPlan struct {
	*plan
	members, hosts, leaves []skipplus.ID
	feeders                []skipplus.Range
	slots                  map[skipplus.ID]scenario.Slot
	// busyUntil keeps two faults from stopping and starting one gateway in turn.
	// It is never for one that has yet to start.
	busyUntil map[skipplus.ID]time.Duration
	// The fault being drawn lasts from now to until.
	now, until time.Duration
}

func (p *plan) planLeaves() {
	l := &leafPlan{plan: p, slots: map[skipplus.ID]scenario.Slot{}, busyUntil: map[skipplus.ID]time.Duration{}}
	l.planSettings()
	l.planGateways()
	faults := l.faults()
	starts := make([]time.Duration, 2+p.random.IntN(9))
	for i := range starts {
		starts[i] = p.between(0, leafFaultsWithin)
		if i > 0 && p.oneIn(3) { // trouble that follows trouble at once is the hardest
			starts[i] = starts[i-1] + p.between(0, 30*time.Second)
		}
	}
	slices.Sort(starts)
	for _, l.now = range starts {
		lasts := pick(p.random, []time.Duration{
			time.Second, 4 * time.Second, 12 * time.Second, 40 * time.Second, 150 * time.Second,
		})
		l.until = l.now + p.between(lasts, 2*lasts)
		pick(p.random, faults)()
		p.quietAt = max(p.quietAt, l.until)
	}
	p.mendedAt, p.scenario.Length = p.quietAt, p.quietAt+leafTail
	if p.mode == Clean {
		p.scenario.Length += p.scenario.Leaves.Keepalive + marksEndWithin - leafTail
	} else if p.oneIn(3) {
		p.plotted = true
		p.planMischief()
	}
	l.planAsks()
	l.planWatches()
	p.finish()
	for i, id := range l.hosts {
		p.names[id] = fmt.Sprintf("h%d", i)
	}
}

func (l *leafPlan) planSettings() {
	keepalive := pick(l.random, []time.Duration{25, 25, 25, 25, 25, 10, 60, 120}) * time.Second
	l.scenario.Leaves = scenario.Leaves{
		Keepalive: keepalive,
		NATTimeout: pick(l.random, []time.Duration{
			keepalive + 5*time.Second, keepalive + 5*time.Second, 30 * time.Second, 12 * time.Second,
		}),
		MaxAge: pick(l.random, []time.Duration{0, 0, keepalive + 5*time.Second}),
	}
	if l.oneIn(10) {
		l.scenario.Leaves.MonthlyMB = 100
	}
	for name, link := range leafLinks {
		l.scenario.Links[name] = link
	}
}

func (l *leafPlan) planGateways() {
	perSite := pick(l.random, []int{1, 1, 1, 2, 2, 4})
	regional := perSite > 1 && l.oneIn(3)
	for i := range skipplus.ID(hostid.Sites * perSite) {
		id := hostid.Reserved.From + i
		if regional {
			id |= halves[i/hostid.Sites%2]
		}
		l.hosts = append(l.hosts, l.add(scenario.Gateway{
			ID: id, Link: "host", Up: true, RoundDatagrams: 256, Role: scenario.Host,
		}))
	}
	members, leaves := 3*len(l.hosts)+l.random.IntN(8), perSite*pick(l.random, []int{1, 3, 8, 20, 20, 40, 70})
	links := []string{"field"}
	if l.mode == Garbage {
		links = []string{"field", "field", "field", "cellular", "satellite", "lossy", "worst"}
	}
	for feeder := skipplus.ID(0); len(l.members) < members || len(l.leaves) < leaves; {
		feeder += skipplus.ID(1+l.random.IntN(1<<20)) << (64 - feederBits)
		if regional {
			feeder ^= upperHalf
		}
		l.feeders = append(l.feeders, skipplus.Prefix(feeder, feederBits))
		leafShare, role := pick(l.random, []float64{0, 0.7, 1, 1}),
			pick(l.random, []scenario.Role{scenario.NAT, scenario.NAT, scenario.APN})
		for place := range skipplus.ID(2 + l.random.IntN(16)) {
			g := scenario.Gateway{ID: feeder + 2*place, Link: "field", Up: true}
			if isLeaf := l.random.Float64() < leafShare; isLeaf && len(l.leaves) < leaves {
				g.Link, g.Role, g.Up = pick(l.random, links), role, len(l.leaves) == 0 || !l.oneIn(16)
				l.leaves = append(l.leaves, l.add(g))
			} else if !isLeaf && len(l.members) < members {
				l.members = append(l.members, l.add(g))
			}
		}
	}
}

func (l *leafPlan) add(g scenario.Gateway) skipplus.ID {
	g.Slot = l.newSlot(g.ID)
	if !g.Up {
		l.busyUntil[g.ID] = scenario.MaxLength
	}
	l.scenario.Fleet = append(l.scenario.Fleet, g)
	return g.ID
}

func (l *leafPlan) newSlot(id skipplus.ID) scenario.Slot {
	l.slots[id] = scenario.Slot(l.scenario.Slots)
	l.scenario.Slots++
	return l.slots[id]
}

// planAsks scans all leaves now and then, which catches any denial, and asks about feeders
// and single gateways in between.
// A scan has hosts hear their leaves, so some runs have few.
func (l *leafPlan) planAsks() {
	members, length := l.someOf(l.members, 4), l.scenario.Length
	scan := ask{isRange: true, ids: skipplus.WholeLine, origins: members, period: length}
	scan.gap = pick(l.random, []time.Duration{2 * time.Second, 5 * time.Second, 13 * time.Second})
	l.asks = append(l.asks, scan)
	origins := slices.Concat(members, l.someOf(l.leaves, 2), l.someOf(l.hosts, 1))
	for range 16 {
		a := ask{origins: l.someOf(origins, len(origins)), gap: l.between(2*time.Second, 10*time.Second)}
		a.at = l.between(0, a.gap)
		a.period, a.isRange, a.ids = length-a.at, true, pick(l.random, l.feeders)
		if !l.oneIn(3) {
			id := pick(l.random, pick(l.random, [][]skipplus.ID{l.leaves, l.leaves, l.leaves, l.members}))
			a.isRange, a.ids = false, skipplus.Only(id+pick(l.random, []skipplus.ID{0, 0, 0, 0, 1}))
		}
		l.asks = append(l.asks, a)
	}
}

// planWatches has a center watch everything, and two members a feeder each.
func (l *leafPlan) planWatches() {
	if l.oneIn(3) {
		return
	}
	center := pick(l.random, pick(l.random, [][]skipplus.ID{l.members, l.members, l.hosts}))
	l.scenario.Watches[center] = []skipplus.Range{skipplus.WholeLine}
	for _, id := range l.someOf(l.members, 2) {
		l.scenario.Watches[id] = append(l.scenario.Watches[id], pick(l.random, l.feeders))
	}
}

// someOf returns so many of some gateways, in no order.
func (l *leafPlan) someOf(ids []skipplus.ID, count int) (chosen []skipplus.ID) {
	for _, place := range l.random.Perm(len(ids))[:min(count, len(ids))] {
		chosen = append(chosen, ids[place])
	}
	return chosen
}
