package generate

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// The troubles here each come with the requests that they would provoke. Each is a scenario alone, and a part of storm-random.

// alone plays one trouble after a calm.
func alone(trouble func(*randomStorm, time.Duration)) func(*builder) {
	return onRandomTerrain(func(b *builder) {
		s := newRandomStorm(b, scenario.DiskKept)
		trouble(s, calmLength)
		s.switchPower(0)
		s.finish()
	})
}

// weather kills nobody. It degrades two fifths of the line or more, and half of those gateways scan its feeders.
func (s *randomStorm) weather(from time.Duration) {
	wet, clears := s.stretch(s.between(0.4, 0.48)), from+s.millis(70_000, 80_000)
	s.rain("weather", wet, from, clears, scenario.Link{Loss: s.percent(9, 10), Delay: s.millis(70, 90), Jitter: s.millis(130, 150)})
	scan := s.listFeeders(from+s.millis(0, 5000), clears, float64(len(s.fleet))/s.between(8, 9), wet)
	scan.origins = s.part(wet, 0.5)
}

// part returns a share of gateways: at one end, at both ends, in the middle or scattered.
func (b *builder) part(gateways []int, share float64) []int {
	gateways = b.eitherWay(gateways)
	count := max(1, int(share*float64(len(gateways))))
	rest := len(gateways) - count
	return pickOne(b.random, gateways[:count], slices.Concat(gateways[:count/2], gateways[count/2+rest:]),
		gateways[rest/2:rest/2+count], b.sample(gateways, count))
}

// askers returns nil, which is anyone, or one time in three a part of the fleet.
func (b *builder) askers() []int {
	return pickOne(b.random, nil, nil, b.part(b.everyone(), b.between(0.2, 0.5)))
}

// largeFeedersFirst returns all feeders in random order, but those of 30 gateways or more before the rest.
func (b *builder) largeFeedersFirst() [][]int {
	const large = 30
	feeders := b.someFeeders(len(b.feeders))
	slices.SortStableFunc(feeders, func(x, y []int) int { return cmp.Compare(min(len(y), large), min(len(x), large)) })
	return feeders
}

func (b *builder) narrowLink() scenario.Link {
	return scenario.Link{Delay: b.millis(110, 130), Jitter: b.millis(80, 100), Loss: b.percent(1.5, 2), KbitPerSecond: 64}
}

// narrowFeeders puts a few large feeders on 64 kbit/s. Each loses a third of its members or more, and draws a crowd.
func (s *randomStorm) narrowFeeders(from time.Duration) {
	feeders, link := s.largeFeedersFirst(), s.narrowLink()
	stagger := pickOne(s.random, time.Millisecond, 5*time.Second)
	for _, feeder := range feeders[:min(3+s.random.IntN(2), len(feeders)/2)] {
		s.putOn(s.group("narrow", feeder), "narrow", link)
		at := from + calmLength + s.within(stagger)
		for _, gateway := range s.part(feeder, s.between(0.36, 0.42)) {
			s.lose(gateway, outage{at, forGood})
		}
		until, askers := at+s.millis(40_000, 50_000), s.askers()
		s.listFeeders(at, until, s.between(10, 12), feeder).origins = askers
		s.askFor(at, until, s.between(25, 30), feeder, "member").origins = askers
	}
}

// reclosers trip on a quarter of the feeders or more. The gateways beyond each return, and may trip again, or be locked out by a third trip.
func (s *randomStorm) reclosers(from time.Duration) {
	spread, askers := s.millis(35_000, 50_000), s.askers()
	for _, feeder := range s.shareOfFeeders(s.between(0.25, 0.3)) {
		at, beyond := from+s.within(spread), s.eitherWay(feeder)[s.random.IntN(max(1, len(feeder)/2)):]
		s.listFeeders(at, at+s.millis(45_000, 50_000), s.between(5, 6), feeder).origins = askers
		for _, open := range []time.Duration{s.millis(3000, 5000), s.millis(12_000, 20_000), forGood}[:1+s.random.IntN(3)] {
			for _, gateway := range beyond {
				s.lose(gateway, outage{at, min(at+open+s.within(time.Second), forGood)})
			}
			at += open + s.millis(3000, 9000)
		}
	}
}

// Phases of a blackout. The first part of the return has a target of its own.
const (
	darkLength        = 20 * time.Second
	earlyReturnLength = 30 * time.Second
)

// blackout takes everyone's power, soon after some newcomers have joined. Power returns along the line, to all but
// one district. It returns that district, and when the return begins. It must come first, as it moves the hubs.
func (s *randomStorm) blackout(from time.Duration) (lost []int, returns time.Duration) {
	s.JoinAllowance, s.loadPerGateway = massJoinAllowance, true
	dark := from + calmLength
	lost, returns = s.group("lost", pickOne(s.random, s.districts...)), dark+darkLength
	s.marks = append(s.marks, mark{"dark", dark}, mark{"early-return", returns}, mark{"return", returns + earlyReturnLength})

	order, passage := s.eitherWay(s.others(lost)), s.millis(100_000, 120_000)
	if s.oneIn(3) {
		middle := pickOne(s.random, order...)
		slices.SortStableFunc(order, func(x, y int) int { return cmp.Compare(max(x-middle, middle-x), max(y-middle, middle-y)) })
	}
	s.chooseHubs(order[:max(hubCount, len(order)/20)])
	// Disks as they were at t=0 know nothing of the newcomers.
	oldFirst := pickOne(s.random, 0, len(order)/4)
	for i, gateway := range order {
		s.outages[gateway] = append(s.outages[gateway], outage{dark + s.within(bootSpread), returns + turn(i, len(order), passage)})
		s.disks[gateway] = pickOne(s.random, scenario.DiskKept, scenario.DiskKept, scenario.DiskStale, scenario.DiskEmpty)
		if i < oldFirst {
			s.disks[gateway] = scenario.DiskStale
		}
	}
	for _, gateway := range lost {
		s.lose(gateway, outage{dark + s.within(bootSpread), forGood})
	}
	for _, gateway := range s.sample(without(order, s.hubs), len(s.fleet)/200) {
		s.lose(gateway, outage{-1, s.within(from)})
	}

	until, size := returns+passage+darkLength, float64(len(s.fleet))
	s.askFor(returns, until, size/s.between(17, 20), lost, "lost")
	s.listFeeders(returns, until, size/s.between(17, 20), s.everyone())
	return lost, returns
}

func (s *randomStorm) blackStart(from time.Duration) { s.blackout(from) }
