package chaos

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// Family is a plot of the variety Districts. Each is a way in which running gateways have been denied behind one weak way.
type Family string

// The families. Unless one says otherwise, a district keeps only one pair of neighbors across its block.
const (
	// InWeather has every link slow and lossy.
	InWeather Family = "weather"
	// InStorm has half of them so or all, any kind of tie, and deaths as the block begins.
	InStorm Family = "storm"
	// Restarting has the district stop and start again, while the inner end of its pair loses a fifth.
	Restarting Family = "restart"
	// Deafened has two gateways go deaf, and a block then grow around them.
	Deafened Family = "deaf"
	// Growing is the same where they hear only one gateway, on 64 kbit/s, which then becomes the district's only way.
	Growing Family = "grows"
	// Distant gives one end of the pair a round trip of 0.8 to 2.8 s.
	Distant Family = "slow"
	// Scattered draws the district from all along the line.
	Scattered Family = "scattered"
	// Busy has the district stall again and again, behind any kind of tie.
	Busy Family = "busy"
	// BusyWay has the ends of the tie stall so, and the district may be a single gateway.
	BusyWay Family = "busy-way"
	// Frugal lets one end of the tie send only 8 datagrams a round, for a minute and a half.
	Frugal Family = "frugal"
)

// Families returns them all. A seed's remainder picks one.
func Families() []Family {
	return []Family{InWeather, InStorm, Restarting, Deafened, Growing, Distant, Scattered, Busy, BusyWay, Frugal}
}

// Generate returns the script of the nth seed of the variety Districts that has this family.
func (f Family) Generate(nth uint64) *Script {
	all := Families()
	return Generate(Clean, nth*uint64(len(all))+uint64(slices.Index(all, f)), Districts)
}

// tieKind is what a block leaves of the links between a district and the rest.
type tieKind int

const (
	onePair tieKind = iota
	// A bridge reaches both sides. It is a member of the district, or lies outside.
	innerBridge
	outerBridge
)

var (
	anyTie      = []tieKind{onePair, onePair, innerBridge, outerBridge}
	weatherLink = scenario.Link{Delay: 110 * time.Millisecond, Jitter: 135 * time.Millisecond, Loss: 0.07, KbitPerSecond: 1000}
)

const (
	// linksKnown is time for all to measure their links, and distantKnown for a slow one to be stated.
	linksKnown, distantKnown = 30 * time.Second, 45 * time.Second
	// A stall lasts from shortestStall to longestStall, which P8 covers, and a turn follows.
	shortestStall, longestStall, turnLasts = 200 * time.Millisecond, 1200 * time.Millisecond, 100 * time.Millisecond
)

// district draws a plot around some gateways and their tie to the rest.
type district struct {
	*troublemaker
	inside, outside []*machine
	// inner and outer are neighbors, one on each side.
	inner, outer *machine
}

func (p *plan) planDistrict(seed uint64) {
	p.mode, p.plotted = Clean, true
	map[Family]func(){
		InWeather: p.planInWeather, InStorm: p.planInStorm, Restarting: p.planRestarting,
		Deafened: func() { p.planDeafened(false) }, Growing: func() { p.planDeafened(true) },
		Distant: p.planDistant, Scattered: p.planScattered, Busy: p.planBusy, BusyWay: p.planBusyWay, Frugal: p.planFrugal,
	}[Families()[seed%uint64(len(Families()))]]()
	p.scenario.Length, p.mendedAt = p.quietAt, p.quietAt
	p.finish()
}

// newDistrict draws a fleet, and so many of its gateways that lie side by side.
func (p *plan) newDistrict(fleet, size int) *district {
	p.planFleetOf(fleet)
	d := &district{troublemaker: p.newTroublemaker()}
	d.enclose(d.running()[p.random.IntN(fleet-size):][:size])
	return d
}

func (d *district) enclose(inside []*machine) {
	d.inside, d.outside = inside, without(d.machines, inside)
	d.drawPair(inside)
}

func (d *district) drawPair(among []*machine) {
	for d.outer = nil; d.outer == nil; {
		d.inner = pick(d.random, among)
		if across := without(d.neighbors(d.inner), d.inside); len(across) > 0 {
			d.outer = pick(d.random, across)
		}
	}
}

func (d *district) ends() []*machine { return []*machine{d.inner, d.outer} }

// ways returns the gateways through which all must go that crosses a tie.
func (d *district) ways(kind tieKind) []*machine {
	return map[tieKind][]*machine{onePair: d.ends(), innerBridge: {d.inner}, outerBridge: {d.outer}}[kind]
}

func (d *district) setLink(name string, link scenario.Link, machines ...*machine) {
	d.scenario.Links[name] = link
	for _, m := range machines {
		d.scenario.Fleet[slices.Index(d.machines, m)].Link = name
	}
}

// wallIn blocks the district from now until the run ends, a while later. It may cut only one direction.
func (d *district) wallIn(kind tieKind, length time.Duration, mayBeOneWay bool) {
	directions := [2]bool{true, true}
	if mayBeOneWay {
		directions = pick(d.random, [][2]bool{directions, directions, {true, false}, {false, true}})
	}
	part := func(some, others []*machine) {
		for i, ends := range [][2][]*machine{{some, others}, {others, some}} {
			if directions[i] && len(some) > 0 {
				d.lasting(length, scenario.Fault{Op: scenario.OpBlock, Group: d.group(ends[0]), To: d.group(ends[1])})
			}
		}
	}
	behind, far := without(d.inside, d.ends()), without(d.outside, d.ends())
	switch d.quietAt = d.now + length; kind {
	case innerBridge:
		part(behind, d.outside)
	case outerBridge:
		part(d.inside, far)
	case onePair:
		part(behind, d.outside)
		part([]*machine{d.inner}, far)
	}
}

// askAround makes so many requests a second for a while. Each draws a side for its origin and one for its target. One in ten lists three gateways.
func (d *district) askAround(period time.Duration, perSecond int, origins, targets [][]*machine) {
	line := slices.Sorted(slices.Values(idsOf(d.machines)))
	for at := d.now; at < d.now+period; at += (time.Second / time.Duration(perSecond)).Truncate(time.Millisecond) {
		origin, target := pick(d.random, pick(d.random, origins)), pick(d.random, pick(d.random, targets))
		a := ask{at: at, origins: []skipplus.ID{origin.id}, ids: skipplus.Only(target.id), isRange: d.oneIn(10)}
		if a.isRange {
			a.ids.To = line[min(slices.Index(line, target.id)+2, len(line)-1)]
		}
		if origin.up {
			d.asks = append(d.asks, a)
		}
	}
}

func (d *district) sides() [][]*machine { return [][]*machine{d.inside, d.outside} }

// stallOften has some gateways share a process that gets only brief turns, from now on for a while.
func (d *district) stallOften(machines []*machine, period time.Duration) {
	began := d.now
	for d.now+longestStall < began+period {
		stall := d.between(shortestStall, longestStall)
		d.freeze(machines, stall)
		d.now += stall + turnLasts
	}
	d.now = began
}

func (p *plan) planInWeather() {
	d := p.newDistrict(100, 16)
	d.setLink("weather", weatherLink, d.machines...)
	d.now = linksKnown
	d.wallIn(onePair, 30*time.Second, false)
	d.askAround(20*time.Second, 40, d.sides(), d.sides())
}

func (p *plan) planInStorm() {
	fleet := pick(p.random, []int{60, 100, 200})
	d := p.newDistrict(fleet, 6+p.random.IntN(fleet/4-5))
	d.setLink("weather", weatherLink, d.anyOf(d.machines, pick(d.random, []int{fleet, fleet / 2}))...)
	for _, m := range d.anyOf(without(d.machines, d.ends()), pick(d.random, []int{0, 2, 6})) {
		d.now = linksKnown - pick(d.random, []time.Duration{0, 0, 4 * time.Second})
		d.cutPower(m)
	}
	d.now = linksKnown
	d.wallIn(pick(d.random, anyTie), 30*time.Second, true)
	d.askAround(20*time.Second, 30, d.sides(), d.sides())
}

func (p *plan) planRestarting() {
	const stopsAfter, offFor, askedFor = 15 * time.Second, 25 * time.Second, 35 * time.Second
	d, lossy := p.newDistrict(36, 12), scenario.FieldLink()
	lossy.Loss = 0.2
	d.setLink("lossy", lossy, d.inner)
	d.now = linksKnown
	d.wallIn(onePair, stopsAfter+offFor+askedFor+7*time.Second, false)
	far, stopped := without(d.outside, d.ends()), pick(d.random, [][]*machine{d.inside, without(d.inside, d.ends())})
	d.now += stopsAfter
	for _, m := range stopped {
		d.add(scenario.Fault{Op: scenario.OpStop, ID: m.id, Clean: true})
	}
	d.now += offFor
	for _, m := range stopped {
		d.add(scenario.Fault{Op: scenario.OpStart, ID: m.id, Slot: m.slot, Disk: scenario.DiskKept, Seeds: []scenario.Slot{far[0].slot, far[1].slot}})
	}
	d.now += 2 * time.Second
	d.askAround(askedFor, 10, [][]*machine{far}, [][]*machine{d.inside})
}

func (p *plan) planDeafened(narrowWay bool) {
	const walledFor = 22 * time.Second
	d := p.newDistrict(pick(p.random, []int{24, 36, 48, 80}), 4+p.random.IntN(9))
	two := pick(d.random, [][]*machine{d.inside[:2], d.inside[d.random.IntN(len(d.inside)-1):][:2], d.anyOf(d.inside, 2)})
	d.drawPair(without(d.inside, two))
	kind := pick(d.random, []tieKind{onePair, innerBridge, outerBridge})
	way, link := d.ways(kind)[:1], scenario.FieldLink()
	unheard := without(d.machines, slices.Concat(two, way))
	switch weakness := d.random.IntN(5); {
	case narrowWay || weakness == 0:
		link.KbitPerSecond = 64
	case weakness == 1:
		link.Delay, link.Jitter = 400*time.Millisecond, 50*time.Millisecond
	case weakness == 2:
		link.Loss, link.KbitPerSecond = 0.1, 256
	}
	if !narrowWay {
		unheard = pick(d.random, [][]*machine{unheard, unheard, without(d.machines, two), without(d.outside, way)})
	}
	d.setLink("weak", link, way...)
	growsAfter := pick(d.random, []time.Duration{2, 4, 6, 9, 13, 20})*time.Second + d.between(0, time.Second)
	d.now = time.Second
	d.lasting(growsAfter+walledFor, scenario.Fault{Op: scenario.OpBlock, Group: d.group(unheard), To: d.group(two)})
	d.now += growsAfter
	d.wallIn(kind, walledFor, !narrowWay)
	d.askAround(14*time.Second, 20, [][]*machine{without(d.inside, two), d.outside}, [][]*machine{d.inside, d.inside, d.outside})
}

func (p *plan) planDistant() {
	d, link := p.newDistrict(pick(p.random, []int{36, 36, 80}), 12), scenario.FieldLink()
	link.Delay = pick(d.random, []time.Duration{400, 1000, 1400}) * time.Millisecond
	d.setLink("distant", link, pick(d.random, d.ends()))
	d.stretch = scenario.StretchFor(2 * (link.Delay + link.Jitter + links["field"].Delay + links["field"].Jitter))
	d.now = distantKnown
	d.wallIn(onePair, 25*time.Second, false)
	d.askAround(17*time.Second, 15, d.sides(), d.sides())
}

func (p *plan) planScattered() {
	d := p.newDistrict(48, 1)
	d.enclose(d.anyOf(d.machines, 10))
	d.now = linksKnown / 2
	d.wallIn(onePair, 18*time.Second, false)
	d.askAround(12*time.Second, 30, d.sides(), d.sides())
}

func (p *plan) planBusy() {
	d := p.newDistrict(pick(p.random, []int{48, 100}), pick(p.random, []int{6, 16}))
	d.walledWhileBusy(pick(d.random, anyTie), without(d.inside, d.ends()))
}

func (p *plan) planBusyWay() {
	d, kind := p.newDistrict(pick(p.random, []int{48, 100}), pick(p.random, []int{1, 6, 16})), pick(p.random, anyTie)
	if len(d.inside) == 1 {
		kind = outerBridge
	}
	d.walledWhileBusy(kind, d.anyOf(d.ways(kind), 1))
}

// walledWhileBusy has some gateways stall from seconds before the block, so that all know of it.
func (d *district) walledWhileBusy(kind tieKind, busy []*machine) {
	const warned, walledFor = 6 * time.Second, 20 * time.Second
	d.now = linksKnown / 2
	d.stallOften(busy, warned+walledFor)
	d.now += warned
	d.wallIn(kind, walledFor, false)
	d.askAround(walledFor-verdictTakes, 20, [][]*machine{without(d.outside, busy)}, [][]*machine{d.inside})
}

func (p *plan) planFrugal() {
	d, kind := p.newDistrict(24+p.random.IntN(32), 4+p.random.IntN(12)), pick(p.random, anyTie)
	way := &d.scenario.Fleet[slices.Index(d.machines, pick(d.random, d.ways(kind)))]
	way.Round, way.RoundDatagrams = pick(d.random, []time.Duration{250 * time.Millisecond, scenario.MaxRound}), scenario.MinDatagrams
	d.now = linksKnown / 2
	d.wallIn(kind, longestTie, false)
	d.askAround(longestTie-verdictTakes, 5, d.sides(), d.sides())
}
