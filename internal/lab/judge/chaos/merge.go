package chaos

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// mergeTakes is how long the two fleets ask about each other once they have met.
	mergeTakes = 20 * time.Second
	maxMoreIDs = 100_000
	// catchUpPerID is the time that a fleet gets to pass one id of a stored roster round.
	catchUpPerID = 15 * time.Millisecond
)

// storedRoster is on its holders' disks at t=0. It has them, and more ids that stand for the rest of a large fleet.
type storedRoster struct {
	holders []skipplus.ID
	spread  skipplus.Range
	more    int
}

func (r storedRoster) store(player *sim.Player) {
	ids := slices.Clone(r.holders)
	for i := range skipplus.ID(r.more) {
		ids = append(ids, r.spread.From+(r.spread.To-r.spread.From)/skipplus.ID(r.more)*i)
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for _, holder := range r.holders {
		player.Node(holder).SetRoster(ids)
	}
}

// catchUp is how much longer the fleet may take to fall idle. A long roster needs that only on links worse than a field link.
func (s *Script) catchUp() (longer time.Duration) {
	slow := func(g scenario.Gateway) bool {
		link, field := s.scenario.Links[g.Link], scenario.FieldLink()
		return link.Delay > field.Delay || link.KbitPerSecond > 0 && link.KbitPerSecond < field.KbitPerSecond
	}
	if !slices.ContainsFunc(s.scenario.Fleet, slow) {
		return 0
	}
	for _, r := range s.rosters {
		longer += catchUpPerID * time.Duration(r.more)
	}
	return longer
}

// planMerge founds a second fleet beside one that runs, and then gives one gateway a way into the other.
func (p *plan) planMerge() {
	p.plotted = true
	size := 6 + p.random.IntN(pick(p.random, []int{12, 40, 64}))
	p.planFleetOf(size)
	s := p.scenario
	if !p.oneIn(3) {
		// Each fleet has a stretch of the line to itself, so that some gateways meet nobody of the other.
		slices.SortFunc(s.Fleet, func(a, b scenario.Gateway) int { return cmp.Compare(a.ID, b.ID) })
	}
	oldSize := pick(p.random, []int{size / 2, size / 2, minGateways + p.random.IntN(size-2*minGateways+1)})
	for i := oldSize; i < size; i++ {
		s.Fleet[i].Up = false
	}
	t := p.newTroublemaker()
	old, young := t.machines[:oldSize], t.machines[oldSize:]
	if more := pick(p.random, []int{0, 100, 2000, 8000}); more > 0 {
		from, to := old[len(old)-1].id, young[0].id
		p.rosters = []storedRoster{{idsOf(young), skipplus.Range{From: min(from, to), To: max(from, to)}, more}}
	}
	t.found(t.anyOf(young, len(young)), scenario.DiskKept)
	t.wait(foundingTakes/2, foundingTakes)
	if t.oneIn(2) {
		t.bridge(young, old)
	} else {
		t.bridge(old, young)
	}
	t.scanStrangers(old, young)
	t.scanStrangers(young, old)
	p.quietAt = t.busyUntil
}

// bridge introduces a gateway of one fleet to one of another, or restarts it with that one as its seed.
func (t *troublemaker) bridge(fleet, others []*machine) {
	m, other := pick(t.random, fleet), pick(t.random, others)
	if t.oneIn(2) {
		t.add(scenario.Fault{Op: scenario.OpIntroduce, ID: m.id, Pointers: []scenario.Planted{{Pointer: scenario.Pointer{ID: other.id, Slot: other.slot}}}})
		return
	}
	t.add(scenario.Fault{Op: scenario.OpStop, ID: m.id, Clean: true})
	t.wait(time.Second, 2*time.Second)
	t.add(scenario.Fault{Op: scenario.OpStart, ID: m.id, Slot: m.slot, Disk: scenario.DiskKept, Seeds: []scenario.Slot{other.slot}})
}

// scanStrangers has one fleet ask about those of the other that have the fewest neighbors in it, since only a roster can tell it of them.
// Half of the time their links are slow, so that their own word comes last.
func (t *troublemaker) scanStrangers(askers, others []*machine) {
	targets := t.leastKnown(others, askers, 3)
	if t.oneIn(2) {
		t.scenario.Links["far"] = farLink
		for i, g := range t.scenario.Fleet {
			if slices.Contains(idsOf(targets), g.ID) {
				t.scenario.Fleet[i].Link = "far"
			}
		}
	}
	t.scan(t.leastKnown(askers, others, 8), targets, mergeTakes)
}

// farLink keeps every round trip within 1 s.
var farLink = scenario.Link{Delay: 200 * time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.005, KbitPerSecond: 1000}

// leastKnown returns so many gateways of a fleet: those with the fewest neighbors in another.
func (t *troublemaker) leastKnown(fleet, other []*machine, count int) []*machine {
	acquaintances := map[*machine]int{}
	for _, m := range fleet {
		acquaintances[m] = len(slices.DeleteFunc(t.neighbors(m), func(n *machine) bool { return !slices.Contains(other, n) }))
	}
	sorted := slices.SortedStableFunc(slices.Values(fleet), func(a, b *machine) int { return cmp.Compare(acquaintances[a], acquaintances[b]) })
	return sorted[:min(count, len(sorted))]
}
