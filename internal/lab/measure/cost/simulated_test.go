package cost

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/runtime/link"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

var (
	fleetSize   = flag.Int("gateways", 4000, "the size of BenchmarkSimulated's fleet")
	utilityRate = flag.Int("rate", 20_000, "the requests a second that its center carries")
	fleetSeed   = flag.Uint64("fleet-seed", 1, "its seed")
)

// centerLink is like the one in the scenario one-center.
var centerLink = link.Profile{DelayMs: 3, JitterMs: 1, KbitS: 1_000_000}

// BenchmarkSimulated gives the waits, in simulated time, of a control center's clients and a field gateway's. The fleet is on field links.
func BenchmarkSimulated(b *testing.B) {
	s, err := generate.New("idle", *fleetSize, *fleetSeed)
	if err != nil {
		b.Fatal(err)
	}
	world, random := sim.NewWorld(sim.Settings{Seed: *fleetSeed, Workers: runtime.GOMAXPROCS(0)}), rand.New(rand.NewPCG(*fleetSeed, 0))
	for _, g := range s.Fleet {
		world.Add(g.ID, sim.FieldLink)
	}
	field := world.Nodes()[random.IntN(len(s.Fleet))]
	center := world.Add(skipplus.ID(random.Uint64N(uint64(s.Fleet[len(s.Fleet)-1].ID))), centerLink)
	center.Config.Budget = centerBudget
	if err := world.Converge(world.Nodes()); err != nil {
		b.Fatal(err)
	}
	world.RunFor(settle)
	b.Run("lookups/cold", func(b *testing.B) { lookUpFleet(b, world, center, random) })
	b.Run("lookups/warm", func(b *testing.B) { lookUpFleet(b, world, center, random) })
	b.Run("feeders/field", func(b *testing.B) { listFeeders(b, world, field, random) })
	b.Run("feeders/center", func(b *testing.B) { listFeeders(b, world, center, random) })
	b.Run("listing/field", func(b *testing.B) { listFleet(b, world, field) })
	b.Run("listing/center", func(b *testing.B) { listFleet(b, world, center) })
	b.Run("listing/ahead", func(b *testing.B) { listAhead(b, world, center) })
	b.Run("utility/center", func(b *testing.B) { carryUtility(b, world, center, newDemand(s, *fleetSeed)) })
	b.Run("watch/center", func(b *testing.B) { watchFleet(b, world, center) })
}

// watchFleet times a watch of all until it is synced. Only the first of a gateway has to list them, so it does not loop.
func watchFleet(b *testing.B, world *sim.World, origin *sim.Node) {
	const patience, step = 10 * time.Minute, 100 * time.Millisecond
	began, took, up := world.Now(), time.Duration(0), 0
	origin.Watch(sim.Watch{Ranges: []skipplus.Range{skipplus.WholeLine}, Told: func(at time.Duration, event watch.Event) {
		switch {
		case took != 0:
		case event.Kind == watch.Up:
			up++
		case event.Kind == watch.Synced:
			took = at - began
		}
	}})
	for took == 0 && world.Now()-began < patience {
		world.RunFor(step)
	}
	if took == 0 || up != len(world.Nodes()) {
		b.Fatalf("%d gateways were up, of %d, and the watch was synced after %v", up, len(world.Nodes()), took)
	}
	b.ReportMetric(took.Seconds(), "simulated-s")
}

// lookUpFleet asks for each gateway once, at the rate of the whole utility.
func lookUpFleet(b *testing.B, world *sim.World, origin *sim.Node, random *rand.Rand) {
	const perSecond = 20_000
	var waits []time.Duration
	for b.Loop() {
		nodes := world.Nodes()
		calls := make([]*sim.Call, len(nodes))
		for turn, i := range random.Perm(len(nodes)) {
			calls[i] = sim.LookupCall(nodes[i].ID())
			origin.Ask(world.Now()+time.Duration(turn)*time.Second/perSecond, calls[i])
		}
		world.Await(calls...)
		for i, call := range calls {
			if call.Answer.Gateway != nodes[i].Pointer() {
				b.Fatalf("the lookup of %s got %+v", nodes[i].ID(), call.Answer)
			}
			waits = append(waits, call.Ended-call.Began)
		}
	}
	reportWaits(b, "", waits)
}

// listFeeders asks for one after another, each the feeder of a gateway that is drawn evenly.
func listFeeders(b *testing.B, world *sim.World, origin *sim.Node, random *rand.Rand) {
	const feeders, pause = 100, 500 * time.Millisecond
	var waits []time.Duration
	for b.Loop() {
		for range feeders {
			call := sim.RangeCall(skipplus.Prefix(world.Nodes()[random.IntN(len(world.Nodes()))].ID(), feederBits))
			origin.Ask(world.Now()+pause, call)
			if world.Await(call); call.Answer.Outcome != search.Complete || len(call.Answer.Silent) > 0 {
				b.Fatalf("the feeder %v got %+v", call.Range, call.Answer)
			}
			waits = append(waits, call.Ended-call.Began)
		}
	}
	reportWaits(b, "", waits)
}

func reportWaits(b *testing.B, of string, waits []time.Duration) {
	slices.Sort(waits)
	b.ReportMetric(scenario.Millis(waits[len(waits)/2]), of+"p50-ms")
	b.ReportMetric(scenario.Millis(waits[len(waits)*99/100]), of+"p99-ms")
}

// listFleet asks for the largest pages, one after another.
func listFleet(b *testing.B, world *sim.World, origin *sim.Node) {
	began, pages, sent := world.Now(), 0, world.Meter().Datagrams
	for b.Loop() {
		listed := 0
		for page := (search.Answer{More: true}); page.More; pages++ {
			call := &sim.Call{IsRange: true, Range: skipplus.Range{From: page.Next, To: skipplus.MaxID}, Limit: gateway.MaxLimit, Timeout: gateway.MaxTimeout}
			origin.Ask(0, call)
			world.Await(call)
			if page = call.Answer; page.Outcome != search.Complete {
				b.Fatalf("page %d was refused: %s", pages+1, page.Reason)
			}
			listed += len(page.Members)
		}
		if listed != len(world.Nodes()) {
			b.Fatalf("%d gateways were listed, of %d", listed, len(world.Nodes()))
		}
	}
	b.ReportMetric((world.Now()-began).Seconds()/float64(b.N), "simulated-s")
	b.ReportMetric(float64(pages)/float64(b.N), "pages")
	b.ReportMetric(float64(world.Meter().Datagrams-sent)/float64(b.N*len(world.Nodes())), "datagrams/gateway")
}

// listAhead asks as [directory.Pages] does: for a short page, and then for the stretches that it advises.
func listAhead(b *testing.B, world *sim.World, origin *sim.Node) {
	var ids []skipplus.ID
	for _, n := range world.Nodes() {
		ids = append(ids, n.ID())
	}
	slices.Sort(ids)
	began := world.Now()
	for b.Loop() {
		first := origin.Range(skipplus.WholeLine)
		listed, starts := len(first.Members), slices.Concat([]skipplus.ID{first.Next}, node.Cuts(ids[len(first.Members):]), []skipplus.ID{0})
		var calls []*sim.Call
		for taken := range len(starts) - 1 {
			for i := len(calls); i < min(taken+directory.StretchesAtOnce, len(starts)-1); i++ {
				calls = append(calls, &sim.Call{IsRange: true, Range: skipplus.Range{From: starts[i], To: starts[i+1] - 1}, Limit: gateway.MaxLimit, Timeout: gateway.MaxTimeout})
				origin.Ask(0, calls[i])
			}
			world.Await(calls[taken])
			listed += len(calls[taken].Answer.Members)
		}
		if listed != len(ids) {
			b.Fatalf("%d gateways were listed, of %d", listed, len(ids))
		}
	}
	b.ReportMetric((world.Now()-began).Seconds()/float64(b.N), "simulated-s")
}

// carryUtility has a center ask what the whole utility does for three seconds, and counts its datagrams.
func carryUtility(b *testing.B, world *sim.World, origin *sim.Node, d *demand) {
	const seconds = 3
	waits, before := map[bool][]time.Duration{}, origin.Meter()
	for b.Loop() {
		calls := make([]*sim.Call, seconds**utilityRate)
		for i := range calls {
			a := d.field()
			calls[i] = &sim.Call{IsRange: a.feeder, Range: a.ids}
			origin.Ask(world.Now()+time.Duration(i)*time.Second/time.Duration(*utilityRate), calls[i])
		}
		world.Await(calls...)
		for _, call := range calls {
			if call.Answer.Outcome != search.Retry {
				waits[call.IsRange] = append(waits[call.IsRange], call.Ended-call.Began)
			}
		}
	}
	after, length := origin.Meter(), float64(seconds*b.N)
	reportWaits(b, "lookup-", waits[false])
	reportWaits(b, "feeder-", waits[true])
	b.ReportMetric(float64(*utilityRate)-float64(len(waits[false])+len(waits[true]))/length, "refused/s")
	b.ReportMetric(float64(after.Datagrams-before.Datagrams)/length, "sent/s")
	b.ReportMetric(float64(after.ReceivedDatagrams-before.ReceivedDatagrams)/length, "received/s")
}
