package search_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// tieKind says who is spared by the block between a district and the rest.
type tieKind int

const (
	onePair tieKind = iota
	bridgeInside
	bridgeOutside
)

// blockedDistrict is a fleet in which both sides of a block ask about both sides.
type blockedDistrict struct {
	fleet, size int
	tie         tieKind
	// tieLink is added to the link of the bridge, or of the pair's inner end.
	tieLink link.Profile
	// links is added to those of the whole district, and weather to those of the whole fleet.
	links, weather link.Profile
	oneWay         bool
	// twoDistricts: as many others are blocked from all the rest, but for a pair of their own.
	twoDistricts bool
	// So many gateways on each side die as the block begins. So many restart a third of the way through it, or stop for good then.
	dying, restarting int
	forGood           bool
	// fade is how long the whole district passes nothing, as the block begins.
	fade       time.Duration
	lasts, gap time.Duration
}

// districtRequest is one request, and how it ended.
type districtRequest struct {
	*sim.Call
	origin *sim.Node
	// fromInside: the origin is in the district. fromEnd: it is one of those that reach across.
	fromInside, fromEnd bool
	// askedAt counts from the start of the block.
	askedAt time.Duration
	// living is how many gateways a right answer has.
	living  int
	hasDead bool
}

func (r districtRequest) denied() bool {
	return r.Answer.Outcome == search.NotFound && r.living > 0 || r.Answer.Outcome == search.Complete && len(r.Answer.Members) < r.living
}

func (r districtRequest) refused() bool { return r.Answer.Outcome == search.Retry }

func allBut(nodes []*sim.Node, left ...*sim.Node) []*sim.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *sim.Node) bool { return slices.Contains(left, n) })
}

// block builds the fleet and blocks it. It returns the two sides, and the neighbors that still reach across.
func (d blockedDistrict) block(t *testing.T, world *sim.World, random *rand.Rand) (sides [2][]*sim.Node, ends []*sim.Node) {
	t.Helper()
	var ids []skipplus.ID
	for i := range d.fleet {
		ids = append(ids, skipplus.ID(1000*(i+1)+random.IntN(1000)))
		world.Add(ids[i], sim.FieldLink)
	}
	nodes := world.Nodes()
	if err := world.Converge(nodes); err != nil {
		t.Fatal(err)
	}
	from := random.IntN(d.fleet - d.size)
	inside := nodes[from : from+d.size]
	outside := allBut(nodes, inside...)
	var inner, outer *sim.Node
	near := oracle.Fleet("fernmoor", ids)
	for !slices.Contains(outside, outer) {
		i := from + random.IntN(d.size)
		inner, outer = nodes[i], nodes[near[i][random.IntN(len(near[i]))]]
	}
	weak, blocks := inner, [][2][]*sim.Node{{allBut(inside, inner), outside}}
	switch d.tie {
	case onePair:
		blocks = append(blocks, [2][]*sim.Node{{inner}, allBut(outside, outer)})
	case bridgeOutside:
		weak, blocks = outer, [][2][]*sim.Node{{inside, allBut(outside, outer)}}
	case bridgeInside:
	}
	if d.twoDistricts {
		second := allBut(outside, outer)[:d.size]
		var a, b *sim.Node
		for !slices.Contains(allBut(outside, second...), b) {
			a = second[random.IntN(d.size)]
			b = nodes[near[a.Index()][random.IntN(len(near[a.Index()]))]]
		}
		others := allBut(nodes, second...)
		blocks = append(blocks, [2][]*sim.Node{allBut(second, a), others}, [2][]*sim.Node{{a}, allBut(others, b)})
		ends = []*sim.Node{a, b}
	}
	world.Degrade([]*sim.Node{weak}, d.tieLink)
	world.Degrade(inside, d.links)
	world.Degrade(nodes, d.weather)
	world.RunFor(time.Minute)
	for _, between := range blocks {
		if world.Block(between[0], between[1]); !d.oneWay {
			world.Block(between[1], between[0])
		}
	}
	return [2][]*sim.Node{inside, outside}, append(ends, inner, outer)
}

// play returns the requests of one block. One in ten is a range of three gateways.
func (d blockedDistrict) play(t *testing.T, seed uint64) (requests []districtRequest) {
	t.Helper()
	world, random := sim.NewWorld(sim.Settings{Seed: seed}), rand.New(rand.NewPCG(seed, 0))
	sides, ends := d.block(t, world, random)
	var dead, restarted []*sim.Node
	for _, side := range sides {
		others := allBut(side, ends...)
		random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		if len(others) >= d.dying+d.restarting {
			dead, restarted = append(dead, others[:d.dying]...), append(restarted, others[d.dying:][:d.restarting]...)
		}
	}
	for _, n := range dead {
		n.PowerCut()
	}
	began, patience := world.Now(), 10*time.Second*time.Duration(max(1, d.tieLink.DelayMs/500))
	for at := time.Duration(0); at < d.lasts; at += d.gap {
		origins, side := allBut(sides[random.IntN(2)], slices.Concat(dead, restarted)...), sides[random.IntN(2)]
		targets := side[random.IntN(len(side)):]
		r := districtRequest{Call: sim.LookupCall(targets[0].ID()), origin: origins[random.IntN(len(origins))], askedAt: at}
		if targets = targets[:min(len(targets), 3)]; random.IntN(10) == 0 {
			r.Call = sim.RangeCall(skipplus.Range{From: targets[0].ID(), To: targets[len(targets)-1].ID()})
		} else {
			targets = targets[:1]
		}
		if len(allBut(targets, restarted...)) == len(targets) {
			r.living, r.Timeout = len(allBut(targets, dead...)), patience
			r.hasDead, r.fromInside = r.living < len(targets), slices.Contains(sides[0], r.origin)
			r.fromEnd = slices.Contains(ends, r.origin)
			r.origin.Ask(began+at, r.Call)
			requests = append(requests, r)
		}
	}
	if d.fade > 0 {
		mend := world.Degrade(sides[0], link.Profile{Loss: 1})
		world.RunFor(d.fade)
		mend()
	}
	world.RunFor(d.lasts/3 - d.fade)
	for _, n := range restarted {
		if n.Stop(); !d.forGood {
			n.Start()
		}
	}
	world.RunTo(began + d.lasts + patience + time.Second)
	return requests
}
