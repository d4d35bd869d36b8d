package register_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/register"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var (
	seeds    = flag.Uint64("seeds", 2, "how many simulated fleets each test runs")
	gateways = flag.Int("gateways", 100, "how many gateways each has")
)

const (
	// spreadsWithin is the promise for a change, and healsWithin that for repair.
	spreadsWithin, healsWithin = 10 * time.Second, 30 * time.Second
	// firstAbsent is above every id that runs.
	firstAbsent skipplus.ID = 1 << 48
	date                    = 1799246691519
)

type fleet struct {
	*sim.World
	t      *testing.T
	random *rand.Rand
}

func eachFleet(t *testing.T, run func(fleet)) {
	t.Parallel()
	for seed := range *seeds {
		f := fleet{sim.NewWorld(sim.Settings{Seed: seed}), t, rand.New(rand.NewPCG(seed, 0))}
		for i := range *gateways {
			f.Add(skipplus.ID(1+i)<<16, sim.FieldLink)
		}
		if err := f.Converge(f.Nodes()); err != nil {
			t.Fatal(err)
		}
		f.RunFor(healsWithin)
		if run(f); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func (f fleet) any() *sim.Node { return f.Up()[f.random.IntN(len(f.Up()))] }

// absent returns so many ids that do not run, as feeders have them.
func absent(from, count int) (ids []skipplus.ID) {
	for i := from; i < from+count; i++ {
		ids = append(ids, firstAbsent+skipplus.ID(i/30)<<32+skipplus.ID(i%30))
	}
	return ids
}

// reverse retires gateways at one, or undoes that, and returns the entries.
func reverse(at *sim.Node, ids ...skipplus.ID) (entries []register.Entry) {
	for _, id := range ids {
		entries = append(entries, register.Retirement(id, register.Reversed(at.Retirements().Get(id).Version), date))
	}
	at.WriteRetirements(entries...)
	for i, e := range entries {
		held := at.Retirements().Get(e.Key)
		entries[i].Note, entries[i].Follows = held.Note, held.Follows // It has gained those.
	}
	return entries
}

// mustAgree waits until all that run have the same copy, which must have these entries. A return may have any date and moment.
func (f fleet) mustAgree(what string, within time.Duration, entries ...register.Entry) {
	f.t.Helper()
	up, began, sent := f.Up(), f.Now(), f.Meter().PacketBytes
	differs := func(n *sim.Node) bool { return n.Retirements().Summary() != up[0].Retirements().Summary() }
	lacks := func(e register.Entry) bool {
		held := up[0].Retirements().Get(e.Key)
		if register.Read(e).Kind == register.Returned && register.Read(held).Kind == register.Returned {
			e.Note, e.Follows = held.Note, held.Follows
		}
		return held != e
	}
	if !f.RunUntil(within, func() bool { return !slices.ContainsFunc(up, differs) && !slices.ContainsFunc(entries, lacks) }) {
		f.t.Errorf("%s: after %v, %d of %d copies are like the first, which has %+v", what, within, len(slices.DeleteFunc(slices.Clone(up), differs)), len(up), up[0].Retirements().Summary())
	}
	f.t.Logf("%s: %v, and each sent %d bytes", what, f.Now()-began, (f.Meter().PacketBytes-sent)/uint64(len(up)))
}

// sends returns the datagrams and bytes that a gateway sends in a while, on average.
func (f fleet) sends(while time.Duration) (datagrams, bytes float64) {
	before := f.Meter()
	f.RunFor(while)
	after, each := f.Meter(), float64(len(f.Up()))
	return float64(after.Datagrams-before.Datagrams) / each, float64(after.PacketBytes-before.PacketBytes) / each
}

func TestAChangeOfAnySizeReachesEverybodyInTime(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.mustAgree("one", spreadsWithin, reverse(f.any(), absent(0, 1)...)...)
		f.mustAgree("a feeder", spreadsWithin, reverse(f.any(), absent(1, 35)...)...)
		f.mustAgree("a district", spreadsWithin, reverse(f.any(), absent(36, 6400)...)...)
		f.mustAgree("an undoing", spreadsWithin, reverse(f.any(), absent(3000, 1)...)...)
		if evictions := f.Counters().Evictions; evictions > 0 {
			t.Errorf("%d neighbors were given up meanwhile", evictions)
		}
	})
}

func TestAChangeOutrunsAStormUnderLoad(t *testing.T) {
	eachFleet(t, func(f fleet) {
		for _, n := range f.Nodes()[:*gateways/5] {
			n.PowerCut()
		}
		const load = 3 // requests a second from each gateway, which is nine times the usual
		for _, n := range f.Up() {
			for i := range load * spreadsWithin / time.Second {
				n.Ask(f.Now()+i*time.Second/load, sim.LookupCall(f.Nodes()[f.random.IntN(*gateways)].ID()))
			}
		}
		f.mustAgree("in a storm", spreadsWithin, reverse(f.any(), absent(0, 35)...)...)
	})
}

func TestAtRestItCostsNextToNothingAndAChangeLittleMoreThanItsNews(t *testing.T) {
	eachFleet(t, func(f fleet) {
		const while = 5 * time.Minute
		_, empty := f.sends(while)
		reverse(f.any(), absent(0, 1000)...)
		f.RunFor(healsWithin)
		idle, filled := f.sends(while)
		if extra := (filled - empty) / while.Seconds(); extra > 4 {
			t.Errorf("at rest it adds %.1f bytes a second", extra)
		}
		// Many write at once, so that copies are a moment apart all the time.
		const changes = 100
		before := f.Meter().Datagrams
		for i := range changes {
			reverse(f.any(), absent(i, 1)...)
			f.RunFor(200 * time.Millisecond)
		}
		f.mustAgree("a stream", spreadsWithin)
		each := (float64(f.Meter().Datagrams-before)/float64(len(f.Up())) - idle*20/while.Seconds()) / changes
		if t.Logf("%.1f bytes a second at rest, %.1f datagrams for each change", (filled-empty)/while.Seconds(), each); each > 2 {
			t.Errorf("each change took %.1f datagrams of each gateway", each)
		}
	})
}

func TestBothSidesOfACutKeepTheirDecisions(t *testing.T) {
	eachFleet(t, func(f fleet) {
		small, large := f.Nodes()[:*gateways/3], f.Nodes()[*gateways/3:]
		f.mustAgree("before", spreadsWithin, reverse(large[0], absent(0, 300)...)...)
		heal := f.Partition(small)
		f.RunFor(healsWithin)
		made := slices.Concat(reverse(small[0], absent(100, 400)...), reverse(large[0], absent(0, 50)...), reverse(large[0], absent(900, 700)...))
		f.RunFor(time.Minute)
		heal()
		f.mustAgree("after the heal", 2*healsWithin, made...)
	})
}

func TestOldAndEmptyDisksCatchUpAndOverruleNothing(t *testing.T) {
	eachFleet(t, func(f fleet) {
		center := f.any()
		reverse(center, absent(0, 500)...)
		backup := center.Retirements()
		made := slices.Concat(reverse(center, absent(0, 10)...), reverse(center, absent(500, 10)...))
		f.mustAgree("before", spreadsWithin, made...)
		for _, saved := range []register.Table{backup, {}} {
			center.PowerCut()
			center.SetRetirements(saved)
			center.Start()
			f.mustAgree("after a restore", spreadsWithin, made...)
		}
	})
}

func TestOneDiskIsEnoughAfterABlackStart(t *testing.T) {
	eachFleet(t, func(f fleet) {
		made := reverse(f.any(), absent(0, 500)...)
		for _, n := range f.Nodes() {
			n.PowerCut()
		}
		for _, n := range f.Nodes() {
			n.Start(f.Nodes()[0].Address())
		}
		f.mustAgree("after a black start", healsWithin, made...)
	})
}

func TestJunkDoesNotLast(t *testing.T) {
	eachFleet(t, func(f fleet) {
		f.mustAgree("before", spreadsWithin, reverse(f.any(), absent(0, 500)...)...)
		want := f.any().Retirements()
		for _, n := range f.Nodes()[1:] {
			n.Scramble([]wire.Pointer{{ID: absent(f.random.IntN(1000), 1)[0], Address: f.Address(5000 + n.Index())}})
		}
		f.RunFor(healsWithin)
		if f.mustAgree("after junk", healsWithin, slices.Collect(want.All())...); f.any().Retirements().Summary() != want.Summary() {
			t.Errorf("got %+v, want %+v", f.any().Retirements().Summary(), want.Summary())
		}
	})
}

func TestAGatewayThatRunsHoweverBrieflyIsNoLongerRetired(t *testing.T) {
	eachFleet(t, func(f fleet) {
		gone := f.Nodes()[*gateways/2]
		gone.Stop()
		f.RunFor(time.Second)
		retired := reverse(f.any(), gone.ID())[0]
		f.RunFor(3 * time.Minute)
		f.mustAgree("while it is off", 0, retired)

		gone.Start()
		f.RunFor(time.Second)
		gone.PowerCut()
		f.mustAgree("after a second's run", spreadsWithin, undone(retired))
	})
}

func TestALossyGatewayOnASlowLinkGetsItAllAndIsNotGivenUp(t *testing.T) {
	eachFleet(t, func(f fleet) {
		slow := f.Add(firstAbsent-1, link.Profile{DelayMs: 300, KbitS: 64, Loss: 0.05})
		slow.Start(f.Nodes()[0].Address())
		f.RunFor(2 * time.Minute)
		f.mustAgree("a district", 4*healsWithin, reverse(f.Nodes()[0], absent(0, 3000)...)...)
		f.mustAgree("from the slow one", healsWithin, reverse(slow, absent(3000, 500)...)...)
		if evictions := f.Counters().Evictions; evictions > 0 {
			t.Errorf("%d neighbors were given up meanwhile", evictions)
		}
	})
}
