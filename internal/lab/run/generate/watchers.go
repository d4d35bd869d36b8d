package generate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// WatchersHelp lists the values of AddWatchers.
const WatchersHelp = "own (each gateway watches its feeder), far (each watches some feeder), " +
	"popular (up to 4,000 watch the feeder with the most faults), center (one watches the whole fleet), " +
	"centers (two do, with a control center's link and budget) or none"

const popularWatchers, watchingCenters = 4000, 2

// AddWatchers gives a scenario its watches, and changes nothing else in it but the link and budget of centers.
func AddWatchers(s *scenario.Scenario, kind string) error {
	random, faults := rand.New(rand.NewPCG(s.Seed, watchStream)), map[skipplus.ID]int{}
	for _, f := range s.Faults {
		faults[f.ID]++
	}
	feederOf := func(g scenario.Gateway) []skipplus.Range {
		return []skipplus.Range{skipplus.Prefix(g.Feeder, g.PrefixBits)}
	}
	byFaults := func(a, b scenario.Gateway) int { return faults[a.ID] - faults[b.ID] }
	shuffled := slices.Clone(s.Fleet)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	s.Watches = map[skipplus.ID][]skipplus.Range{}
	switch kind {
	case "", "none":
	case "own":
		for _, g := range s.Fleet {
			s.Watches[g.ID] = feederOf(g)
		}
	case "far":
		for i, g := range s.Fleet {
			s.Watches[g.ID] = feederOf(shuffled[i])
		}
	case "popular":
		feeder := feederOf(slices.MaxFunc(shuffled, byFaults))
		for _, g := range shuffled[:min(len(shuffled), popularWatchers)] {
			s.Watches[g.ID] = feeder
		}
	case "center":
		s.Watches[slices.MinFunc(shuffled, byFaults).ID] = []skipplus.Range{{To: skipplus.MaxID}}
	case "centers":
		slices.SortStableFunc(shuffled, byFaults)
		for _, center := range shuffled[:min(len(shuffled), watchingCenters)] {
			s.Watches[center.ID] = []skipplus.Range{{To: skipplus.MaxID}}
			row := &s.Fleet[slices.Index(s.Fleet, center)]
			row.Link, row.RoundDatagrams = centerLinkName, centerDatagrams
		}
		s.Links[centerLinkName] = centerLink(time.Millisecond)
	default:
		return fmt.Errorf("there are no watchers %.40q: choose from %s", kind, WatchersHelp)
	}
	return nil
}
