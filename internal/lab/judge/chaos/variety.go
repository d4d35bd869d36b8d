package chaos

import (
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Variety is a way in which the gateways of a run may differ from one another.
type Variety string

// The varieties. Without any, a clean run has field links and the default settings.
const (
	// Links go from 64 kbit/s up, with up to 5% loss at each end and a round trip of up to 3 s. Some have a small MTU, and some fade.
	Links Variety = "links"
	// Budgets are any allowed budget and round.
	Budgets Variety = "budgets"
	// Pairs of gateways cannot reach each other, though a third reaches both.
	Pairs Variety = "pairs"
	// CPU has gateways share a core, most of which is stolen for a while. Each still runs every 1.5 s.
	CPU Variety = "cpu"
	// Watchers follow ranges, in half of the runs that may have other varieties too.
	Watchers Variety = "watchers"
	// Walls overrides all others and the mode. Each run leaves a district or a gateway only a weak way to the rest,
	// or is a tiny fleet with blocks and slow links, or has one survivor that is hard to reach.
	Walls Variety = "walls"
	// Lifelines does so too. Each run is a fleet of dozens, in which a gateway is blocked from most others, or from all but one neighbor.
	Lifelines Variety = "lifelines"
	// Districts does so too. Each run is of one [Family].
	Districts Variety = "districts"
)

// Aimed reports whether a variety overrides all others.
func (v Variety) Aimed() bool { return v == Walls || v == Lifelines || v == Districts }

// Varieties returns all varieties.
func Varieties() []Variety { return []Variety{Links, Budgets, Pairs, CPU, Watchers} }

const (
	// longestOneWay is half of the longest round trip that the promises cover.
	longestOneWay = 1500 * time.Millisecond
	longestFade   = 1500 * time.Millisecond
)

// vary applies some of the allowed varieties, and at least one. Half of the plots are spared slow links,
// small budgets and other blocks, which would make their faults miss the moment.
func (p *plan) vary(seed uint64) {
	allowed := p.varieties
	others := slices.DeleteFunc(slices.Clone(allowed), func(v Variety) bool { return v == Watchers })
	if len(others) < len(allowed) && (len(others) == 0 || seed%4 < 2) {
		p.planWatches()
	}
	if len(others) == 0 || p.plotted && p.oneIn(2) {
		return
	}
	allowed = slices.Compact(slices.Sorted(slices.Values(others)))
	certain := pick(p.random, allowed)
	for _, variety := range allowed {
		if variety == certain || p.oneIn(3) {
			map[Variety]func(){Links: p.varyLinks, Budgets: p.varyBudgets, Pairs: p.blockPairs, CPU: p.stealCPU}[variety]()
		}
	}
}

// some returns one gateway of the fleet, a few, or all.
func (p *plan) some() (chosen []*scenario.Gateway) {
	fleet := p.scenario.Fleet
	count := pick(p.random, []int{1, 1 + len(fleet)/4, 1 + len(fleet)/4, len(fleet)})
	for _, place := range p.random.Perm(len(fleet))[:count] {
		chosen = append(chosen, &fleet[place])
	}
	return chosen
}

// varyLinks gives the first gateway that it picks a share of the longest way, and the others at most the rest.
func (p *plan) varyLinks() {
	s, usual := p.scenario, links["slow"].Delay+links["slow"].Jitter
	longest := pick(p.random, []time.Duration{usual, 2 * usual, longestOneWay / 3, longestOneWay / 2, longestOneWay - usual})
	others := min(longest, longestOneWay-longest)
	for i, g := range p.some() {
		way := longest
		if i > 0 {
			way = p.between(0, others)
		}
		jitter := p.between(0, min(way, 250*time.Millisecond))
		g.Link = fmt.Sprintf("link%d", i)
		s.Links[g.Link] = scenario.Link{
			Delay: way - jitter, Jitter: jitter, Loss: pick(p.random, []float64{0, 0.005, 0.02, 0.05}),
			KbitPerSecond: pick(p.random, []float64{64, 64, 96, 128, 256, 1000, 0}), MTU: pick(p.random, []int{0, 0, 0, 576}),
		}
	}
	p.stretch = max(p.stretch, scenario.StretchFor(2*(longest+others)))
	for range p.random.IntN(4) {
		p.fade(pick(p.random, s.Fleet).ID)
	}
}

// fade has a gateway's own link suffer what P8 says it may: silence for up to 1.5 s, or a long spell of heavy loss.
func (p *plan) fade(id skipplus.ID) {
	s := p.scenario
	group, from := fmt.Sprintf("fading%d", len(s.Groups)), p.between(0, p.quietAt)
	s.Groups[group] = []skipplus.ID{id}
	loss, to := 1.0, min(p.quietAt, from+p.between(time.Second, longestFade))
	if p.oneIn(3) {
		loss, to = 0.25, p.quietAt
	}
	s.Faults = append(s.Faults,
		scenario.Fault{At: from, Op: scenario.OpDegrade, Group: group, Extra: scenario.Link{Loss: loss}},
		scenario.Fault{At: to, Op: scenario.OpUndegrade, Group: group})
}

func (p *plan) varyBudgets() {
	usual := p.scenario.Budget()
	for _, g := range p.some() {
		g.Round = pick(p.random, []time.Duration{10 * time.Millisecond, usual.Round, usual.Round, 250 * time.Millisecond, scenario.MaxRound})
		g.RoundDatagrams = pick(p.random, []int{scenario.MinDatagrams, scenario.MinDatagrams, 16, usual.Datagrams, 256})
	}
}

// stealCPU leaves a machine at least a fiftieth of its core. A turn of a millisecond or two for each of its gateways then takes under a second.
func (p *plan) stealCPU() {
	s := p.scenario
	if s.Machines.Gateways > 0 {
		return // a cold start has made its machines as slow as is covered
	}
	s.Machines = scenario.Machines{Gateways: 1 + p.random.IntN(8), Speed: 1}
	group, from := fmt.Sprintf("starved%d", len(s.Groups)), p.between(0, p.quietAt)
	for _, g := range p.some() {
		s.Groups[group] = append(s.Groups[group], g.ID)
	}
	s.Faults = append(s.Faults,
		scenario.Fault{At: from, Op: scenario.OpSteal, Group: group, Share: pick(p.random, []float64{0.9, 0.98})},
		scenario.Fault{At: p.between(from, p.quietAt), Op: scenario.OpUnsteal, Group: group})
}

// blockPairs blocks pairs at random, or one gateway from those nearest to it. The first
// gateway, which a clean run never loses, reaches everyone. Most blocks last until the requests end.
func (p *plan) blockPairs() {
	s := p.scenario
	ids := slices.Sorted(slices.Values(s.Members(scenario.GroupAll)[1:]))
	if p.mode == Clean {
		p.mendedAt = s.Length
	}
	place, share := p.random.IntN(len(ids)), pick(p.random, []float64{0.02, 0.05, 0.15})
	reach := 1 + p.random.IntN(1+len(ids)/3)
	p.part(ids[place], slices.Concat(ids[max(0, place-reach):place], ids[place+1:min(len(ids), place+1+p.random.IntN(reach+1))]))
	if p.oneIn(3) {
		share = 0
	}
	for i, id := range ids {
		p.part(id, slices.DeleteFunc(slices.Clone(ids[i+1:]), func(skipplus.ID) bool { return p.random.Float64() >= share }))
	}
}

// part blocks one gateway from others, mostly both ways.
func (p *plan) part(id skipplus.ID, others []skipplus.ID) {
	if len(others) == 0 {
		return
	}
	s := p.scenario
	one, rest := fmt.Sprintf("blocked%d", len(s.Groups)), fmt.Sprintf("blocked%d", len(s.Groups)+1)
	s.Groups[one], s.Groups[rest] = []skipplus.ID{id}, others
	from, to := p.between(0, p.quietAt), p.mendedAt
	if p.oneIn(4) {
		to = p.between(from, to)
	}
	ways := [][2]string{{one, rest}, {rest, one}}
	for _, way := range pick(p.random, [][][2]string{ways, ways, ways, ways[:1], ways[1:]}) {
		s.Faults = append(s.Faults,
			scenario.Fault{At: from, Op: scenario.OpBlock, Group: way[0], To: way[1]},
			scenario.Fault{At: to, Op: scenario.OpUnblock, Group: way[0], To: way[1]})
	}
}
