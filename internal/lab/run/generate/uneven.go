package generate

import (
	"math"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// The troubles here come from a fleet whose gateways are not alike: in their links, in how often they are asked for, or in how much they ask.

// mixLinks puts whole feeders on satellite, radio and fiber, and the rest, about three fifths, on cellular links.
func (b *builder) mixLinks() {
	feeders := b.someFeeders(len(b.feeders))
	deal := func(name string, share float64, link scenario.Link) {
		count := min(len(feeders), int(math.Ceil(share*float64(len(b.feeders)))))
		b.putOn(slices.Concat(feeders[:count]...), name, link)
		feeders = feeders[count:]
	}
	deal("far-satellite", b.between(0.07, 0.1), scenario.Link{
		Delay: b.millis(270, 310), Jitter: b.millis(45, 70), Loss: b.percent(0.5, 0.9), KbitPerSecond: b.kbit(192, 320),
	})
	deal("radio", b.between(0.08, 0.12), scenario.Link{
		Delay: b.millis(60, 80), Jitter: b.millis(30, 50), Loss: b.percent(0.9, 1.4), KbitPerSecond: b.kbit(64, 84),
	})
	deal(fiberLink, b.between(0.12, 0.25), scenario.Link{Delay: b.millis(2, 5), Jitter: time.Millisecond, KbitPerSecond: b.kbit(10_000, 50_000)})
	deal(cellularLink, 1, scenario.Link{
		Delay: b.millis(25, 36), Jitter: b.millis(15, 25), Loss: b.percent(0.5, 0.8), KbitPerSecond: b.kbit(750, 1200),
	})
}

func (b *builder) kbit(low, high float64) float64 { return math.Round(b.between(low, high)) }

// rain degrades gateways for a while, as a group of that name.
func (b *builder) rain(name string, gateways []int, from, to time.Duration, extra scenario.Link) {
	b.group(name, gateways)
	b.onLinks(from, scenario.OpDegrade, name).Extra = extra
	b.onLinks(to, scenario.OpUndegrade, name)
}

// mixedStorm passes over nearly half of a fleet on mixed links, in mild weather. Over half of the
// feeders there lose their far members, some with a last gasp, and are scanned until crews bring them back.
func (s *randomStorm) mixedStorm(from time.Duration) {
	s.mixLinks()
	s.gaspShare = s.between(0.2, 0.4)
	wet := s.stretch(s.between(0.42, 0.5))
	s.rain("drizzle", wet, from, from+s.millis(85_000, 100_000), scenario.Link{
		Loss: s.percent(2.3, 3), Delay: s.millis(25, 40), Jitter: s.millis(55, 75),
	})

	begins, passage := from+calmLength, s.millis(30_000, 45_000)
	crews, work := begins+passage+s.millis(10_000, 20_000), s.millis(30_000, 45_000)
	reached, askers := s.course(wet, passage), s.askers()
	for _, feeder := range s.feedersIn(wet, s.between(0.55, 0.65)) {
		at, back := begins+reached(feeder[0]), crews+s.within(work)
		spared := s.random.IntN(max(1, len(feeder)*2/3))
		for _, gateway := range s.eitherWay(feeder)[spared:] {
			s.lose(gateway, outage{at + s.within(time.Second), back + s.within(time.Second)})
			if s.oneIn(6) {
				s.disks[gateway] = scenario.DiskEmpty
			}
		}
		s.listFeeders(at, at+s.millis(28_000, 35_000), s.between(1.8, 2.4), feeder).origins = askers
	}
	s.askFor(begins, crews+work, float64(len(s.fleet))/s.between(16, 20), wet, "poll").origins = s.askers()
}

// feedersIn returns a share of the feeders that begin in a stretch.
func (b *builder) feedersIn(stretch []int, share float64) [][]int {
	first, last := stretch[0], stretch[len(stretch)-1]
	inside := slices.DeleteFunc(b.someFeeders(len(b.feeders)), func(feeder []int) bool { return feeder[0] < first || feeder[0] > last })
	return inside[:int(math.Ceil(share*float64(len(inside))))]
}

// crowdFor has a crowd ask for one gateway, at 1,200 lookups a second or more.
func (s *randomStorm) crowdFor(gateway int, from, to time.Duration) {
	if !slices.Contains(s.Groups["popular"], s.fleet[gateway].ID) {
		s.group("popular", []int{gateway})
	}
	crowd := s.hot(lookup(s.fleet[gateway].ID, "crowd"), s.between(1200, 1500))
	crowd.from, crowd.to, crowd.origins = from, to, s.askers()
	s.loads = append(s.loads, crowd)
}

// popularOnNarrow kills nobody. One member of a large feeder on 64 kbit/s draws a crowd.
func (s *randomStorm) popularOnNarrow(from time.Duration) {
	feeder := s.largeFeedersFirst()[0]
	s.putOn(feeder, "crowded-narrow", s.narrowLink())
	from += s.millis(0, 8000)
	s.crowdFor(pickOne(s.random, feeder...), from, from+s.millis(55_000, 65_000))
}

// popularInWeather has two gateways in bad weather draw a crowd each. One of them dies in the middle of it.
func (s *randomStorm) popularInWeather(from time.Duration) {
	wet, arrives := s.stretch(s.between(0.3, 0.38)), from+s.millis(5000, 12_000)
	clears := arrives + s.millis(55_000, 65_000)
	s.rain("squall", wet, from, clears, scenario.Link{Loss: s.percent(9, 10.5), Delay: s.millis(70, 90), Jitter: s.millis(130, 160)})
	popular := s.sample(wet, 2)
	for _, gateway := range popular {
		s.crowdFor(gateway, arrives, clears)
	}
	s.lose(popular[0], outage{arrives + s.millis(20_000, 40_000), forGood})
}

// makeCenters gives gateways wide links and large budgets.
func (b *builder) makeCenters(centers []int) {
	b.putOn(centers, centerLinkName, centerLink(b.millis(1, 4)))
	for _, center := range centers {
		b.fleet[center].RoundDatagrams = centerDatagrams
	}
}

const centerLinkName, centerDatagrams = "center", 4096

func centerLink(delay time.Duration) scenario.Link {
	return scenario.Link{Delay: delay, Jitter: time.Millisecond, KbitPerSecond: 1_000_000}
}

// controlCenters has three or four agents with wide links and large budgets ask most of field load, while a fifth of the fleet dies and returns.
func (s *randomStorm) controlCenters(from time.Duration) {
	dark := s.stretch(s.between(0.2, 0.25))
	centers := s.group("centers", s.sample(s.others(dark), 3+s.random.IntN(2)))
	s.makeCenters(centers)
	usual, share := s.usualRequest, s.between(0.75, 0.85)
	s.usualRequest = func(c *clients) scenario.Request {
		request := usual(c)
		center := c.fleet[pickOne(c.random, centers...)].ID
		if c.random.Float64() < share && c.places[center] < c.running {
			request.Origin = center
		}
		return request
	}

	at := from + s.within(calmLength)
	ragged, back, spread := s.millis(200, 1500), at+s.millis(20_000, 30_000), s.millis(3000, 6000)
	for _, gateway := range dark {
		s.lose(gateway, outage{at + s.within(ragged), back + s.within(spread)})
	}
}
