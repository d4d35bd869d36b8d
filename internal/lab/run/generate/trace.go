package generate

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/base/agenda"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// load is a stream of requests. Each comes from a random running gateway, unless pick names one.
type load struct {
	from, to  time.Duration
	perSecond float64
	// regular spaces the requests evenly. Otherwise they arrive as a Poisson process.
	regular bool
	pick    func(*clients) scenario.Request
	// origins, if there are any, are the gateways that ask. The share of one that is down goes to anyone.
	origins []int
}

func (b *builder) fieldLoad(from, to time.Duration, times float64) load {
	perSecond := times * float64(len(b.fleet)) / scenario.GatewaysPerFieldRequest
	return load{from: from, to: to, perSecond: perSecond, pick: b.usualRequest}
}

func lookup(id skipplus.ID, tag string) scenario.Request {
	return scenario.Request{Range: skipplus.Range{From: id, To: id}, Tag: tag}
}

func rangeOf(r skipplus.Range, tag string) scenario.Request {
	return scenario.Request{IsRange: true, Range: r, Tag: tag}
}

func always(request scenario.Request) func(*clients) scenario.Request {
	return func(*clients) scenario.Request { return request }
}

// clients is the state of one reading of the trace.
type clients struct {
	*layout
	random                     *rand.Rand
	popularIDs, popularFeeders zipf
	// order holds the running gateways before the others, and places is its inverse.
	order   []int
	places  map[skipplus.ID]int
	running int
}

// fieldRequest draws 85% lookups, 10% feeder ranges and 5% absent or dead ids.
// Popular ids and feeders stay popular when they die.
func (c *clients) fieldRequest() scenario.Request {
	switch share, dead := c.random.Float64(), len(c.order)-c.running; {
	case share < 0.85:
		return lookup(c.fleet[c.popularIDs.draw(c.random)].ID, "lookup")
	case share < 0.95:
		return rangeOf(c.feederOf(c.feeders[c.popularFeeders.draw(c.random)][0]), "feeder")
	case c.random.IntN(2*largestFeeder) < min(dead, largestFeeder):
		// Half go to the dead, but a few dead ids do not draw all of that half.
		return lookup(c.fleet[c.order[c.running+c.random.IntN(dead)]].ID, "dead")
	default:
		return lookup(c.ghostNear(c.random.IntN(len(c.fleet)), c.random), "absent")
	}
}

// isolationRequest has the shares of fieldRequest, but half the lookups and all else
// come from a gateway near their subject, and that is anyone, dead or alive.
func (c *clients) isolationRequest() (request scenario.Request) {
	subject := c.random.IntN(len(c.fleet))
	switch share := c.random.Float64(); {
	case share < 0.425:
		return lookup(c.fleet[c.popularIDs.draw(c.random)].ID, "popular")
	case share < 0.85:
		request = lookup(c.fleet[subject].ID, "nearby")
	case share < 0.95:
		request = rangeOf(c.feederOf(subject), "feeder")
	default:
		request = lookup(c.ghostNear(subject, c.random), "absent")
	}
	request.Origin = c.runningNear(subject)
	return request
}

// runningNear looks for a running gateway near another, and farther off each time it draws a dead one.
func (c *clients) runningNear(gateway int) skipplus.ID {
	for reach := 50; ; reach = min(2*reach, len(c.fleet)) {
		first, last := max(0, gateway-reach), min(len(c.fleet)-1, gateway+reach)
		if id := c.fleet[first+c.random.IntN(last-first+1)].ID; c.places[id] < c.running {
			return id
		}
	}
}

func (c *clients) setRunning(id skipplus.ID, running bool) {
	place, border := c.places[id], c.running
	if running == (place < c.running) {
		return
	}
	if running {
		c.running++
	} else {
		c.running--
		border--
	}
	c.order[place], c.order[border] = c.order[border], c.order[place]
	c.places[c.fleet[c.order[place]].ID], c.places[id] = place, border
}

func (b *builder) newClients(seed uint64) *clients {
	random := rand.New(rand.NewPCG(seed, traceStream))
	c := &clients{
		layout: &b.layout, random: random, order: b.everyone(), places: map[skipplus.ID]int{}, running: len(b.fleet),
		popularIDs: newZipf(len(b.fleet), random), popularFeeders: newZipf(len(b.feeders), random),
	}
	for place, gateway := range b.fleet {
		c.places[gateway.ID] = place
	}
	for _, gateway := range b.fleet {
		c.setRunning(gateway.ID, gateway.Up)
	}
	return c
}

func (b *builder) trace(seed uint64) iter.Seq2[scenario.Request, error] {
	return func(yield func(scenario.Request, error) bool) {
		c, faults, row := b.newClients(seed), b.Faults, 0
		for at, source := range arrivals(b.loads, c.random) {
			for ; len(faults) > 0 && faults[0].At <= at; faults = faults[1:] {
				if op := faults[0].Op; op == scenario.OpStart || op == scenario.OpStop {
					c.setRunning(faults[0].ID, op == scenario.OpStart)
				}
			}
			if c.running == 0 || b.loadPerGateway && c.random.IntN(len(c.fleet)) >= c.running {
				continue
			}
			request := source.pick(c)
			request.Row, request.At = row, at
			request.Origin = c.originOf(source, request)
			if row++; !yield(request, nil) {
				return
			}
		}
	}
}

func (c *clients) originOf(source *load, request scenario.Request) skipplus.ID {
	if len(source.origins) > 0 {
		if id := c.fleet[pickOne(c.random, source.origins...)].ID; c.places[id] < c.running {
			return id
		}
	}
	return cmp.Or(request.Origin, c.fleet[c.order[c.random.IntN(c.running)]].ID)
}

// arrivals merges the loads in time order, to the millisecond.
func arrivals(loads []load, random *rand.Rand) iter.Seq2[time.Duration, *load] {
	return func(yield func(time.Duration, *load) bool) {
		var due agenda.Queue[*load]
		plan := func(next agenda.Entry[*load]) {
			if next.At < next.What.to {
				due.Push(next)
			}
		}
		for i := range loads {
			plan(agenda.Entry[*load]{At: loads[i].from + loads[i].wait(random)/2, Order: uint64(i), What: &loads[i]})
		}
		for due.Earliest() != agenda.Never {
			next := due.Pop()
			if !yield(next.At.Truncate(time.Millisecond), next.What) {
				return
			}
			next.At += next.What.wait(random)
			plan(next)
		}
	}
}

func (l *load) wait(random *rand.Rand) time.Duration {
	mean := float64(time.Second) / l.perSecond
	if l.regular {
		return time.Duration(mean)
	}
	return time.Duration(mean * random.ExpFloat64())
}

// zipf draws the item of rank k in proportion to 1/k. The standard library's
// Zipf needs an exponent above 1.
type zipf struct {
	byRank     []int
	cumulative []float64
}

func newZipf(count int, random *rand.Rand) zipf {
	z, sum := zipf{byRank: random.Perm(count)}, 0.0
	for rank := 1; rank <= count; rank++ {
		sum += 1 / float64(rank)
		z.cumulative = append(z.cumulative, sum)
	}
	return z
}

func (z zipf) draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z.cumulative, random.Float64()*z.cumulative[len(z.cumulative)-1])
	return z.byRank[rank]
}
