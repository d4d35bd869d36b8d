//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
)

// An id is a district, a feeder and a serial number, of 16, 16 and 32 bits.
const (
	feederBits    = 32
	feederMask id = 1<<(64-feederBits) - 1
)

// plan is what the seed decides before anything runs.
type plan struct {
	line     []id // All members but the hosts, sorted.
	all      []id // The same, with hosts and leaves.
	askers   []id // Those that have clients.
	popular  []id // All, by rank of popularity.
	founders []id // The only seeds. No fault touches them until they all die for good.
	// Crowds ask for these: hot and warm by id, and head by its feeder, whose first gateway it is.
	hot, warm, head id
	distant         []id // They get long round trips, and no other fault.
	newcomers       []id // They have never run, until their phase.

	hosts   []id
	leaves  []id // Sorted, without the metered one.
	metered id
	terms   map[id]leafTerms
}

func newPlan(gateways int, random *rand.Rand) *plan {
	p := &plan{}
	for feeder := id(0); len(p.line) < gateways; feeder++ {
		// Serial numbers start anywhere, so a feeder's prefix may begin nearer to the last feeder's gateways than to its own.
		next := (1+feeder/5)<<48 | feeder%5<<32 | id(random.Uint32N(1<<32-256))
		for range min(8+random.IntN(min(57, gateways/5)), gateways-len(p.line)) {
			next += id(1 + random.IntN(3))
			p.line = append(p.line, next)
		}
	}
	p.all, p.askers, p.popular = p.line, p.line, shuffled(p.line, random)
	others := shuffled(p.line, random)
	p.head = p.line[slices.IndexFunc(p.line, func(i id) bool { return i&^feederMask == others[0]&^feederMask })]
	others = slices.DeleteFunc(others, func(i id) bool { return i == p.head })
	p.founders, p.hot, p.warm = others[:3], others[3], others[4]
	p.distant = others[5:][:max(3, gateways/100)]
	p.newcomers = others[5+len(p.distant):][:max(4, gateways/80)]
	return p
}

// watched gives a watch to a tenth of the gateways and to the distant ones. One follows the whole fleet.
func (p *plan) watched(random *rand.Rand) map[id][]idRange {
	watchers := slices.Concat(shuffled(p.line, random)[:len(p.line)/10], p.distant)
	anyFeeder := func() idRange { return feederOf(p.line[random.IntN(len(p.line))]) }
	watched := map[id][]idRange{}
	for n, i := range watchers {
		watched[i] = [][]idRange{{feederOf(i)}, {feederOf(p.head)}, {anyFeeder()}, {feederOf(i), anyFeeder()}}[n%4]
	}
	watched[watchers[0]] = []idRange{{0, ^id(0)}}
	return watched
}

func (p *plan) crowded() []id { return []id{p.hot, p.warm, p.head} }

func shuffled[T any](items []T, random *rand.Rand) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// draft hands out victims for one phase, none of them twice.
type draft struct {
	random *rand.Rand
	left   []id
}

func (p *plan) draft(random *rand.Rand) *draft {
	spared := slices.Concat(p.founders, p.crowded(), p.distant, p.newcomers)
	return &draft{random, slices.DeleteFunc(slices.Clone(p.line), func(i id) bool { return slices.Contains(spared, i) })}
}

// adjacent takes gateways that lie next to one another among those left.
func (d *draft) adjacent(count int) []id {
	at := d.random.IntN(len(d.left) - count + 1)
	taken := slices.Clone(d.left[at : at+count])
	d.left = slices.Delete(d.left, at, at+count)
	return taken
}

func (d *draft) scattered(count int) (taken []id) {
	for range count {
		taken = append(taken, d.adjacent(1)...)
	}
	return taken
}

// among takes those of some gateways that are still left.
func (d *draft) among(wanted ...id) (taken []id) {
	for _, i := range wanted {
		if at := slices.Index(d.left, i); at >= 0 {
			d.left, taken = slices.Delete(d.left, at, at+1), append(taken, i)
		}
	}
	return taken
}

// beside takes the gateway that is next to i among those left.
func (d *draft) beside(i id) id {
	at, _ := slices.BinarySearch(d.left, i)
	return d.among(d.left[min(at, len(d.left)-1)])[0]
}

// district takes adjacent gateways, but leaves a lone survivor among them, and keeps it from other faults.
func (d *draft) district(count int) []id {
	return slices.Delete(d.adjacent(count+1), count/2, count/2+1)
}
