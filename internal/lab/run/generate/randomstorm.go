package generate

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// forGood is the end of an outage from which a gateway does not return.
const forGood = scenario.MaxLength

// outage is a time without power. One that begins before t=0 makes the gateway a newcomer.
type outage struct{ from, to time.Duration }

// randomStorm draws a storm's outages, which may overlap, and then turns them into faults.
type randomStorm struct {
	*builder
	// outages are by gateway.
	outages [][]outage
	// A start finds the disk that disks has for its gateway, or else one of usualDisks.
	disks      map[int]scenario.Disk
	usualDisks []scenario.Disk
	// gaspShare is that of the power cuts that give a last gasp.
	gaspShare float64
	marks     []mark
}

// mark is the beginning of a phase.
type mark struct {
	name string
	at   time.Duration
}

func newRandomStorm(b *builder, disks ...scenario.Disk) *randomStorm {
	return &randomStorm{
		builder: b, outages: make([][]outage, len(b.fleet)), disks: map[int]scenario.Disk{}, usualDisks: disks,
		marks: []mark{{"calm", 0}, {"storm", calmLength}},
	}
}

// stormAtRandom has one kind of trouble on about two fifths of the seeds, and up to all nine on the others.
func stormAtRandom(b *builder) {
	const from = calmLength
	s := newRandomStorm(b, scenario.DiskKept, scenario.DiskKept, scenario.DiskEmpty, scenario.DiskTorn)
	const (
		fronts = iota
		weather
		narrow
		reclosers
		blackout
		mixedLinks
		crowdOnNarrow
		crowdInWeather
		centers
	)
	first := pickOne(b.random, fronts, fronts, fronts, weather, narrow, reclosers, blackout, mixedLinks, mixedLinks, crowdOnNarrow, crowdInWeather, centers)
	together := !b.oneIn(3)
	has := func(kind, oneIn int) bool { return kind == first || together && b.oneIn(oneIn) }
	if has(blackout, 5) {
		lost, returns := s.blackout(from)
		for _, gateway := range s.sample(lost, s.random.IntN(3)+s.scaled(60)) {
			s.newcomer(gateway, returns+s.millis(10_000, 90_000))
		}
	}
	// A later trouble's links replace an earlier one's, so the one that sets them all comes first.
	if has(mixedLinks, 4) {
		s.mixedStorm(from)
	}
	if has(crowdOnNarrow, 6) {
		s.popularOnNarrow(from)
	}
	if has(crowdInWeather, 6) {
		s.popularInWeather(from)
	}
	if has(weather, 3) {
		s.weather(from + b.within(calmLength))
	}
	if has(narrow, 3) {
		s.narrowFeeders(from)
	}
	if has(reclosers, 3) {
		s.reclosers(from)
	}
	if has(centers, 5) {
		s.controlCenters(from)
	}
	if has(fronts, 2) {
		s.fronts(from)
	}
	if !b.oneIn(4) {
		s.newcomersInHoles()
	}
	if b.oneIn(2) {
		s.outages[b.hubs[0]] = append(s.outages[b.hubs[0]], outage{from + b.within(time.Minute), forGood})
	}
	s.switchPower(pickOne(s.random, 0, 0, 0.2, 1))
	if b.oneIn(2) {
		s.flap(from)
	}
	s.finish()
}

// finish adds the phases. The last runs on for P4's 30 s and more, after the last fault and the last crowd.
func (s *randomStorm) finish() {
	var end time.Duration
	for _, fault := range s.Faults {
		end = max(end, fault.At)
	}
	for _, crowd := range s.loads {
		end = max(end, crowd.to-calmLength)
	}
	end = end.Truncate(calmLength) + calmLength + longRepairLength
	for i, next := range append(s.marks[1:], mark{at: end}) {
		s.quiet(s.marks[i].name, next.at-s.Length)
		phase := &s.Phases[i]
		for _, fault := range s.Faults {
			if fault.At < phase.To {
				phase.LastFault = max(phase.LastFault, fault.At)
			}
		}
	}
	s.Phases[len(s.Phases)-1].ConvergedBy = &end
}

// fronts sends one to three over the fleet, and has clients call the roll of all that lose power.
func (s *randomStorm) fronts(from time.Duration) {
	fronts, share := 1+s.random.IntN(3), s.between(0.1, 0.3)
	for i := range fronts {
		s.front(from+time.Duration(min(i, 1))*s.within(20*time.Second), s.stretch(share/float64(fronts)))
	}
	if s.oneIn(2) {
		s.scatteredFeeders(from)
	}
	if s.oneIn(2) {
		s.secondTrips()
	}
	last := from
	for _, o := range slices.Concat(s.outages...) {
		if last = max(last, o.from); o.to != forGood {
			last = max(last, o.to)
		}
	}
	s.rollCall(from, last+calmLength, s.group("storm", s.struck()))
}

func (s *randomStorm) struck() []int {
	return slices.DeleteFunc(s.everyone(), func(gateway int) bool { return s.outages[gateway] == nil })
}

// newcomersInHoles turns some of the struck into ids that join for the first time, just after those around them have died.
func (s *randomStorm) newcomersInHoles() {
	for _, gateway := range s.sample(without(s.struck(), s.hubs), 3+s.random.IntN(4)+s.scaled(120)) {
		if outages := merged(s.outages[gateway]); outages[0].from >= 0 && !s.inBlackout(outages[0].from) {
			s.newcomer(gateway, outages[0].from+s.millis(100, 8000))
			s.outages[gateway] = append(s.outages[gateway], outages[1:]...)
		}
	}
}

// inBlackout reports whether the hubs, too, lose power about then.
func (s *randomStorm) inBlackout(at time.Duration) bool {
	return slices.ContainsFunc(s.outages[s.hubs[0]], func(o outage) bool { return at > o.from-calmLength && at < o.to })
}

// newcomer makes a gateway one that has never run until it starts. Clients ask about it from just before.
func (s *randomStorm) newcomer(gateway int, starts time.Duration) {
	s.outages[gateway] = []outage{{-1, starts}}
	s.askAbout(starts-time.Second, starts+repairLength, 8, s.group("newcomers", []int{gateway}), "newcomer")
}

// lose adds an outage. The hubs are spared, so that there is always a way in.
func (s *randomStorm) lose(gateway int, o outage) {
	if !slices.Contains(s.hubs, gateway) {
		s.outages[gateway] = append(s.outages[gateway], o)
	}
}

// front passes over an area. It may leave survivors, and new ids may appear in the dark behind it.
func (s *randomStorm) front(begins time.Duration, area []int) {
	passage := pickOne(s.random, 0, s.millis(1000, 10_000), s.millis(10_000, 45_000), s.millis(10_000, 45_000))
	reached, ragged := s.course(area, passage), pickOne(s.random, time.Millisecond, 300*time.Millisecond, 3*time.Second)
	restored := s.recovery(begins + passage + ragged)
	surviving, fresh, lost := s.maybe(0.02), s.maybe(0.03), s.maybe(0.1)
	for _, gateway := range area {
		down := begins + reached(gateway) + s.within(ragged)
		switch up, fate := restored(gateway, down), s.random.Float64(); {
		case fate < surviving:
		case fate < surviving+fresh:
			s.lose(gateway, outage{-1, down + s.within(up-down)})
		case fate < surviving+fresh+lost:
			s.lose(gateway, outage{down, forGood})
		default:
			s.lose(gateway, outage{down, up})
		}
	}
}

// maybe returns a share of up to most, or half the time none.
func (s *randomStorm) maybe(most float64) float64 { return pickOne(s.random, 0, s.between(0, most)) }

// course returns when a front reaches each gateway. It runs up or down the line, outward from a
// middle or inward to it, and takes gateways one by one or a feeder at a time.
func (s *randomStorm) course(area []int, passage time.Duration) func(gateway int) time.Duration {
	first, last := area[0], area[len(area)-1]
	middle := pickOne(s.random, first, last, pickOne(s.random, area...), pickOne(s.random, area...))
	farthest, inward, byFeeder := max(middle-first, last-middle), s.oneIn(3), s.oneIn(2)
	return func(gateway int) time.Duration {
		for byFeeder && gateway > first && s.fleet[gateway-1].Feeder == s.fleet[gateway].Feeder {
			gateway--
		}
		distance := max(gateway-middle, middle-gateway)
		if inward {
			distance = farthest - distance
		}
		return turn(distance, farthest+1, passage)
	}
}

// recovery returns when each gateway is back: right behind the front or, once that
// is over, all together, a feeder at a time, or in no order.
func (s *randomStorm) recovery(over time.Duration) func(gateway int, down time.Duration) time.Duration {
	lag, spread, work := s.millis(1000, 12_000), s.millis(20_000, 60_000), over+s.millis(2000, 25_000)
	crews := map[uint64]time.Duration{}
	return pickOne(s.random,
		func(_ int, down time.Duration) time.Duration { return down + lag + s.within(bootSpread) },
		func(int, time.Duration) time.Duration { return work + s.within(bootSpread) },
		func(int, time.Duration) time.Duration { return work + s.within(spread) },
		func(gateway int, _ time.Duration) time.Duration {
			feeder := uint64(s.fleet[gateway].Feeder)
			crews[feeder] = cmp.Or(crews[feeder], work+s.within(spread))
			return crews[feeder] + s.within(bootSpread)
		})
}

// trip takes a feeder's power for a while.
func (s *randomStorm) trip(feeder []int, at time.Duration) {
	back := at + s.millis(1000, 25_000)
	for _, gateway := range feeder {
		s.lose(gateway, outage{at, back + s.within(bootSpread)})
	}
}

func (s *randomStorm) scatteredFeeders(from time.Duration) {
	for _, feeder := range s.someFeeders(1 + int(s.between(0, 0.08)*float64(len(s.feeders)))) {
		s.trip(feeder, from+s.within(time.Minute))
	}
}

// secondTrips strikes some feeders again, soon after one of their gateways is back.
func (s *randomStorm) secondTrips() {
	share := s.between(0.1, 0.5)
	for _, feeder := range s.feeders {
		if earlier := s.outages[pickOne(s.random, feeder...)]; earlier != nil && earlier[0].from >= 0 && earlier[0].to != forGood && s.random.Float64() < share {
			s.trip(feeder, earlier[0].to+s.millis(100, 10_000))
		}
	}
}

// flap has a few feeders lose their backhaul again and again for a minute, or a few gateways fade for up to 1.5 s.
func (s *randomStorm) flap(from time.Duration) {
	for i, feeder := range s.someFeeders(1 + s.scaled(6)) {
		name, breaks, mends, longest := fmt.Sprintf("flapping%d", i), scenario.OpPartition, scenario.OpHeal, 5000
		var extra scenario.Link
		if s.oneIn(2) {
			feeder, breaks, mends, longest, extra.Loss = s.sample(feeder, 3), scenario.OpDegrade, scenario.OpUndegrade, 1500, 1
		}
		s.group(name, feeder)
		for at := from + s.within(calmLength); at < from+time.Minute; at += s.millis(2000, 15_000) {
			s.onLinks(at, breaks, name).Extra = extra
			at += s.millis(200, longest)
			s.onLinks(at, mends, name)
		}
	}
}

// merged returns outages in time order, with those that overlap made one.
func merged(outages []outage) (apart []outage) {
	slices.SortFunc(outages, func(x, y outage) int { return cmp.Compare(x.from, y.from) })
	for _, o := range outages {
		if last := len(apart) - 1; last >= 0 && o.from <= apart[last].to {
			apart[last].to = max(apart[last].to, o.to)
		} else {
			apart = append(apart, o)
		}
	}
	return apart
}

// switchPower adds the outages' faults. A share of the starts take any address that is vacant, and so do those whose own is taken.
func (s *randomStorm) switchPower(moving float64) {
	type change struct {
		at      time.Duration
		gateway int
		on      bool
	}
	var changes []change
	var vacant []scenario.Slot
	for gateway, outages := range s.outages {
		for _, o := range merged(outages) {
			if changes = append(changes, change{o.from, gateway, false}); o.to != forGood {
				changes = append(changes, change{o.to, gateway, true})
			}
		}
	}
	slices.SortStableFunc(changes, func(x, y change) int { return cmp.Compare(x.at, y.at) })
	for _, c := range changes {
		switch {
		case c.on:
			place := slices.Index(vacant, s.slotOf(c.gateway))
			if place < 0 || s.random.Float64() < moving {
				place = s.random.IntN(len(vacant))
			}
			start := s.start(c.at, c.gateway, cmp.Or(s.disks[c.gateway], pickOne(s.random, s.usualDisks...)))
			start.Slot, s.moved[c.gateway] = vacant[place], vacant[place]
			vacant = slices.Delete(vacant, place, place+1)
			s.add(c.gateway, start)
			continue
		case c.at < 0:
			s.fleet[c.gateway].Up = false
		default:
			gasps := s.gaspShare > 0 && s.random.Float64() < s.gaspShare
			s.add(c.gateway, scenario.Fault{At: c.at, Op: scenario.OpStop, LastGasp: gasps})
		}
		vacant = append(vacant, s.slotOf(c.gateway))
	}
}
