package cost

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// ask is one request to a center: a lookup of ids.From, or a feeder.
type ask struct {
	ids    skipplus.Range
	feeder bool
	due    time.Time
}

// demand draws requests. Its methods are safe for concurrent use.
type demand struct {
	// ids are in order. popular and feeders have the busiest first.
	ids, popular []skipplus.ID
	feeders      []skipplus.Range
}

func newDemand(s *scenario.Scenario, seed uint64) *demand {
	d := &demand{ids: slices.Sorted(slices.Values(s.Members(scenario.GroupAll)))}
	for _, id := range d.ids {
		d.feeders = append(d.feeders, skipplus.Prefix(id, feederBits))
	}
	d.feeders, d.popular = slices.Compact(d.feeders), slices.Clone(d.ids)
	random := rand.New(rand.NewPCG(seed, 0))
	random.Shuffle(len(d.popular), func(i, j int) { d.popular[i], d.popular[j] = d.popular[j], d.popular[i] })
	random.Shuffle(len(d.feeders), func(i, j int) { d.feeders[i], d.feeders[j] = d.feeders[j], d.feeders[i] })
	return d
}

// zipf draws so that each tenfold of rank is as likely as the next.
func zipf[T any](byRank []T) T {
	return byRank[min(int(math.Pow(float64(len(byRank)+1), rand.Float64())), len(byRank))-1]
}

func (d *demand) anyID() ask     { return ask{ids: skipplus.Only(d.ids[rand.IntN(len(d.ids))])} }
func (d *demand) unevenID() ask  { return ask{ids: skipplus.Only(zipf(d.popular))} }
func (d *demand) anyFeeder() ask { return ask{ids: d.feeders[rand.IntN(len(d.feeders))], feeder: true} }

// absentID is of some feeder, and no gateway is likely to have it.
func (d *demand) absentID() ask {
	return ask{ids: skipplus.Only(d.anyID().ids.From ^ skipplus.ID(rand.Uint32()))}
}

// field has the shares of field load.
func (d *demand) field() ask {
	const lookups, feeders = 0.85, 0.10
	switch share := rand.Float64(); {
	case share < lookups:
		return d.unevenID()
	case share < lookups+feeders:
		return ask{ids: zipf(d.feeders), feeder: true}
	}
	return d.absentID()
}
