//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// flow is one kind of request, sent at random times whatever is outstanding.
type flow struct {
	perGatewaySecond float64
	draw             func(origin *agent) (send func())
}

// flows are the field's load, three crowds, and extra requests aimed at whatever has just happened.
func (f *fleet) flows(p *plan, random *rand.Rand) []flow {
	const field, commandsPerSecond = 1.0 / 3, 5
	anyone := func() id { return p.all[random.IntN(len(p.all))] }
	rank := newZipf(len(p.all))
	nearTrouble := func() id {
		target := anyone()
		f.locked(func() {
			if n := len(f.touched); n > 0 {
				target = f.touched[n-1-random.IntN(min(n, 1+random.IntN(len(p.all)/5)))]
			}
		})
		at, _ := slices.BinarySearch(p.all, target)
		return p.all[min(max(at+random.IntN(5)-2, 0), len(p.all)-1)]
	}
	asking := func(q question, send func(*agent, request, string)) func(string, func() id) func(*agent) func() {
		return func(tag string, pick func() id) func(*agent) func() {
			return func(origin *agent) func() {
				r, path := q(origin, pick())
				r.Tag = tag
				return func() { send(origin, r, path) }
			}
		}
	}
	once := func(origin *agent, r request, path string) { f.ask(origin, r, path) }
	// P4 lets a calm fleet refuse a feeder or an absent id, but not for long.
	untilAnsweredInCalm := func(origin *agent, r request, path string) {
		if f.calm.Load() {
			f.insist(origin, r, path)
		} else {
			once(origin, r, path)
		}
	}
	lookups, feeders := asking(lookup, once), asking(listFeeder, untilAnsweredInCalm)
	twoAgents := func(origin *agent) func() {
		agents, about := []*agent{origin, f.listener(nearTrouble())}, []id{anyone(), nearTrouble()}[random.IntN(2)]
		agents, q := shuffled(agents, random), []question{lookup, lookup, listFeeder}[random.IntN(3)]
		return func() {
			if !slices.Contains(agents, nil) && agents[0] != agents[1] && agents[0].PlanMB+agents[1].PlanMB == 0 {
				f.askBoth(agents[0], agents[1], q, about)
			}
		}
	}
	flows := []flow{
		{field * 0.85, lookups("zipf", func() id { return p.popular[rank.draw(random)] })},
		{field * 0.05, asking(lookup, untilAnsweredInCalm)("absent", func() id { return []id{anyone() + 1, id(random.Uint64()), p.founders[0]}[random.IntN(3)] })},
		{field * 0.10, feeders("feeder", anyone)},
		{0.5, lookups("hot", func() id { return p.hot })},
		{0.25, lookups("warm", func() id { return p.warm })},
		{0.1, feeders("hot feeder", func() id { return p.head })},
		{0.1, lookups("near trouble", nearTrouble)},
		{0.01, feeders("feeder", nearTrouble)},
		{0.04, asking(lookup, f.insist)("insistent", nearTrouble)},
		{0.01, asking(lookup, f.insist)("insistent", func() id { return nearTrouble() + 1 })},
		{0.01, asking(listFeeder, f.insist)("insistent", nearTrouble)},
		{commandsPerSecond / float64(len(p.askers)), twoAgents},
		{0.001, func(origin *agent) func() {
			a, b, limit := anyone(), anyone(), []int{16, 64, 256}[random.IntN(3)]
			return func() { f.listPages(origin, min(a, b), max(a, b), limit) }
		}},
		{0.01, asking(streamed(listFeeder), untilAnsweredInCalm)("stream", anyone)},
		{0.01, asking(streamed(listFeeder), f.insist)("stream", nearTrouble)},
	}
	if len(p.leaves) > 0 {
		anyLeaf := func() id { return p.leaves[random.IntN(len(p.leaves))] }
		flows = append(flows, flow{0.3, lookups("leaf", anyLeaf)},
			flow{0.1, asking(aged(lookup), once)("max age", anyLeaf)},
			flow{0.05, asking(aged(lookup), once)("max age", nearTrouble)},
			flow{0.01, asking(aged(listFeeder), f.insist)("max age", anyLeaf)})
	}
	return flows
}

// load sends requests from all gateways whose API is up, joined or not, paused or not, until ctx ends.
func (f *fleet) load(ctx context.Context, p *plan, random *rand.Rand) {
	var outstanding sync.WaitGroup
	defer outstanding.Wait()
	flows := f.flows(p, random)
	due := make([]time.Duration, len(flows))
	for i := range due {
		due[i] = f.now()
	}
	for ctx.Err() == nil {
		next := slices.Index(due, slices.Min(due))
		f.sleepUntil(due[next])
		due[next] += time.Duration(random.ExpFloat64() / flows[next].perGatewaySecond / float64(len(p.askers)) * float64(time.Second))
		if origin := f.listener(p.askers[random.IntN(len(p.askers))]); origin != nil && !f.idle.Load() {
			outstanding.Go(flows[next].draw(origin))
		}
	}
}

// zipf holds the summed weights of ranks with exponent 1, which the standard library's cannot do.
type zipf []float64

func newZipf(ranks int) zipf {
	z, sum := make(zipf, ranks), 0.0
	for i := range z {
		sum += 1 / float64(i+1)
		z[i] = sum
	}
	return z
}

func (z zipf) draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return rank
}
