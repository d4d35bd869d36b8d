package watch_test

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/watch"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

const feederSize = 16

// fleet is feeders of simulated gateways on field links.
type fleet struct {
	*sim.World
	t     *testing.T
	nodes []*sim.Node
}

func feederRange(feeder int) skipplus.Range { return skipplus.Prefix(skipplus.ID(feeder+1)<<48, 16) }

func newFleet(t *testing.T, feeders int) *fleet { return newSeededFleet(t, feeders, 1) }

func newSeededFleet(t *testing.T, feeders int, seed uint64) *fleet {
	t.Parallel()
	f := &fleet{World: sim.NewWorld(sim.Settings{Seed: seed}), t: t}
	for i := range feeders * feederSize {
		n := f.Add(feederRange(i/feederSize).From+skipplus.ID(i%feederSize+1)*16, sim.FieldLink)
		n.Config.Profile = []byte(n.ID().String())
		f.nodes = append(f.nodes, n)
	}
	if err := f.Converge(f.nodes); err != nil {
		t.Fatal(err)
	}
	return f
}

func (f *fleet) feeder(number int) []*sim.Node { return f.nodes[number*feederSize:][:feederSize] }

// view is what a client makes of its events.
type view struct {
	ranges  []skipplus.Range
	members map[skipplus.ID]watch.Event
	synced  bool
	events  []watch.Event
}

func (f *fleet) watch(from *sim.Node, ranges ...skipplus.Range) *view {
	v := &view{ranges: ranges}
	from.Watch(sim.Watch{Ranges: ranges, Begun: func(time.Duration) { v.members, v.synced = map[skipplus.ID]watch.Event{}, false }, Told: v.take})
	return v
}

func (v *view) take(_ time.Duration, event watch.Event) {
	switch v.events = append(v.events, event); event.Kind {
	case watch.Up, watch.Suspect:
		v.members[event.Gateway.ID] = event
	case watch.Down:
		delete(v.members, event.Gateway.ID)
	case watch.Synced, watch.Stale:
		v.synced = event.Kind == watch.Synced
	}
}

func (v *view) count(kind watch.Kind) (count int) {
	for _, event := range v.events {
		if event.Kind == kind {
			count++
		}
	}
	return count
}

// flaw says how a view differs from the truth.
func (f *fleet) flaw(v *view) string {
	extra := maps.Clone(v.members)
	for _, n := range f.Up() {
		if slices.ContainsFunc(v.ranges, func(r skipplus.Range) bool { return r.Contains(n.ID()) }) {
			if m := v.members[n.ID()]; m.Gateway != n.Pointer() || m.Kind != watch.Up || string(m.Profile.Bytes()) != string(n.Config.Profile) {
				return fmt.Sprintf("%v is listed as %+v", n.Pointer(), m)
			}
			delete(extra, n.ID())
		}
	}
	if len(extra) > 0 || !v.synced {
		return fmt.Sprintf("synced: %t, wrongly listed: %v", v.synced, slices.Collect(maps.Keys(extra)))
	}
	return ""
}

func (f *fleet) mustBeTrueIn(limit time.Duration, views ...*view) {
	f.t.Helper()
	began := f.Now()
	for _, v := range views {
		if !f.RunUntil(began+limit-f.Now(), func() bool { return f.flaw(v) == "" }) {
			f.t.Fatalf("after %v: %s", limit, f.flaw(v))
		}
	}
	f.t.Logf("true after %v of %v", f.Now()-began, limit)
}

// watchFeeder returns the views of feeder 2 from inside it and from afar.
func (f *fleet) watchFeeder() []*view {
	views := []*view{f.watch(f.feeder(2)[0], feederRange(2)), f.watch(f.nodes[len(f.nodes)-1], feederRange(2))}
	f.mustBeTrueIn(2*time.Second, views...)
	f.RunFor(20 * time.Second)
	return views
}

func (f *fleet) mustEndWith(views []*view, kind watch.Kind, gateway wire.Pointer, reason string) {
	f.t.Helper()
	for _, v := range views {
		if last := v.events[len(v.events)-1]; last.Kind != kind || last.Gateway != gateway || last.Reason != reason {
			f.t.Fatalf("the last event is %+v, want kind %d for %v with reason %q", last, kind, gateway, reason)
		}
	}
}

func TestCrashStopAndReturnAreSeenInTime(t *testing.T) {
	f := newFleet(t, 8)
	views := f.watchFeeder()
	for _, n := range []*sim.Node{f.feeder(2)[5], f.feeder(2)[feederSize-1]} {
		n.PowerCut()
		f.mustBeTrueIn(5*time.Second, views...)
		f.mustEndWith(views, watch.Down, n.Pointer(), watch.ReasonSilent)
		f.RunFor(10 * time.Second)
		n.Start()
		f.mustBeTrueIn(time.Second, views...)
		f.RunFor(10 * time.Second)
		n.Stop()
		f.mustBeTrueIn(time.Second, views...)
		f.mustEndWith(views, watch.Down, n.Pointer(), watch.ReasonLeft)
		n.Start()
		f.mustBeTrueIn(time.Second, views...)
		f.RunFor(10 * time.Second)
	}
}

func TestARestartInNoTimeAndAMoveAreSeen(t *testing.T) {
	f := newFleet(t, 8)
	views, n := f.watchFeeder(), f.feeder(2)[7]
	before := views[0].members[n.ID()].Run
	n.Start()
	f.RunFor(time.Second)
	f.mustEndWith(views, watch.Up, n.Pointer(), "")
	if after := views[1].members[n.ID()].Run; after == before {
		t.Errorf("the run is still %d", after)
	}
	f.RunFor(10 * time.Second)
	n.Readdress(f.Address(1000))
	f.mustBeTrueIn(5*time.Second, views...)
}

func TestATwinIsNamedWhileItRuns(t *testing.T) {
	f := newFleet(t, 8)
	views, original := f.watchFeeder(), f.feeder(2)[3]
	clone := f.Add(original.ID(), sim.FieldLink)
	expect := func(limit time.Duration, twin netip.AddrPort) {
		t.Helper()
		f.RunFor(limit)
		for _, v := range views {
			if last := v.members[original.ID()]; last.Gateway != original.Pointer() || last.Twin != twin {
				t.Fatalf("got %+v, want the twin %v", last, twin)
			}
		}
	}
	clone.Start(f.nodes[0].Address())
	expect(10*time.Second, clone.Address())
	clone.Stop()
	expect(2*time.Minute, netip.AddrPort{})
}

func TestAFeederThatDiesWholeIsSeenToGoAndReturn(t *testing.T) {
	f := newFleet(t, 16)
	v := f.watchFeeder()[1]
	district := f.nodes[feederSize : 4*feederSize]
	for _, n := range district {
		n.PowerCut()
	}
	f.mustBeTrueIn(7*time.Second, v)
	f.RunFor(30 * time.Second)
	f.feeder(2)[3].Start(f.nodes[0].Address())
	f.mustBeTrueIn(2*time.Second, v)
	for _, n := range district {
		n.Start(f.nodes[0].Address())
	}
	f.mustBeTrueIn(10*time.Second, v)
}

func TestTheFirstMemberOfAnEmptyRangeIsSeen(t *testing.T) {
	f := newFleet(t, 4)
	for i, id := range []skipplus.ID{1, feederRange(1).To, skipplus.MaxID} {
		v := f.watch(f.feeder(3)[i], skipplus.Range{From: id, To: id})
		f.mustBeTrueIn(2*time.Second, v)
		f.RunFor(5 * time.Second)
		f.Add(id, sim.FieldLink).Start(f.nodes[20].Address())
		f.mustBeTrueIn(2*time.Second, v)
	}
}

func TestAWatchersOwnOutageIsStaleAndNoOneGoesDown(t *testing.T) {
	f := newFleet(t, 8)
	watcher, gone := f.nodes[0], f.feeder(2)[4]
	v := f.watch(watcher, feederRange(0), feederRange(2))
	f.mustBeTrueIn(2*time.Second, v)
	heal := f.Partition([]*sim.Node{watcher})
	if !f.RunUntil(5*time.Second, func() bool { return !v.synced }) {
		t.Fatal("the watch is not stale")
	}
	gone.PowerCut()
	f.feeder(2)[9].Start()
	f.RunFor(time.Minute)
	heal()
	f.mustBeTrueIn(45*time.Second, v)
	if ups := v.count(watch.Up); v.count(watch.Down) != 1 || v.count(watch.Suspect) > 1 || ups != 2*feederSize+1 {
		t.Errorf("%d went down, %d were suspected and %d came up", v.count(watch.Down), v.count(watch.Suspect), ups)
	}
}

func TestAListIsMarkedForJustAsLongAsItsWatcherIsCutOff(t *testing.T) {
	f := newFleet(t, 8)
	v := f.watch(f.nodes[0], feederRange(0))
	expect := func(partitioned bool) {
		t.Helper()
		f.RunFor(time.Minute)
		if last := v.events[len(v.events)-1]; last.Kind != watch.Synced || last.Partitioned != partitioned || f.flaw(v) != "" {
			t.Fatalf("the last event is %+v, want synced with partitioned %t. %s", last, partitioned, f.flaw(v))
		}
	}
	expect(false)
	heal := f.Partition(f.feeder(0))
	expect(true)
	heal()
	expect(false)
}

func TestAMemberThatOnlyOthersReachIsListed(t *testing.T) {
	f := newFleet(t, 8)
	watcher, member := f.nodes[100:101], f.feeder(2)[3:4]
	f.Block(watcher, member)
	f.Block(member, watcher)
	v := f.watch(watcher[0], feederRange(2))
	f.mustBeTrueIn(5*time.Second, v)
	if f.RunFor(3 * time.Minute); v.count(watch.Down) > 0 {
		t.Errorf("%d went down", v.count(watch.Down))
	}
	f.Block(f.feeder(2)[8:13], watcher)
	f.feeder(2)[10].Stop()
	f.mustBeTrueIn(8*time.Second, v)
}

func TestTheWholeFleetIsWatchedThroughAStorm(t *testing.T) {
	f := newFleet(t, 40)
	v := f.watch(f.nodes[3], skipplus.Range{To: skipplus.MaxID})
	f.mustBeTrueIn(8*time.Second, v)
	var dead []*sim.Node
	for i, n := range f.nodes {
		if i >= 200 && i < 330 || i%9 == 0 {
			dead = append(dead, n)
			n.PowerCut()
		}
	}
	f.mustBeTrueIn(20*time.Second, v)
	if v.count(watch.Down) != len(dead) {
		t.Errorf("%d went down, and %d died", v.count(watch.Down), len(dead))
	}
	for _, n := range dead {
		n.Start(f.nodes[1].Address())
	}
	f.mustBeTrueIn(20*time.Second, v)
}

func TestHundredsWatchOneFeeder(t *testing.T) {
	f := newFleet(t, 24)
	var views []*view
	for _, n := range f.nodes[3*feederSize:] {
		views = append(views, f.watch(n, feederRange(2)))
	}
	f.mustBeTrueIn(30*time.Second, views...)
	f.RunFor(10 * time.Second)
	n := f.feeder(2)[6]
	n.PowerCut()
	f.mustBeTrueIn(7*time.Second, views...)
	f.RunFor(5 * time.Second)
	n.Start()
	f.mustBeTrueIn(5*time.Second, views...)
}

// watchThroughJunk returns the views of a feeder 30 s after all gateways were scrambled, and one of its members died.
func (f *fleet) watchThroughJunk() []*view {
	views := f.watchFeeder()
	for _, n := range f.nodes {
		n.Scramble([]wire.Pointer{f.nodes[1].Pointer(), f.feeder(2)[1].Pointer(), {ID: feederRange(2).From + 1, Address: f.Address(999)}})
	}
	f.feeder(2)[8].PowerCut()
	f.RunFor(30 * time.Second)
	return views
}

func TestWatchesRecoverFromJunkEverywhere(t *testing.T) {
	f := newFleet(t, 4)
	views := f.watchThroughJunk()
	f.RunFor(15 * time.Second)
	f.mustBeTrueIn(0, views...)
	f.feeder(2)[3].PowerCut()
	f.mustBeTrueIn(5*time.Second, views...)
}

func TestACrashSoonAfterJunkShowsInTime(t *testing.T) {
	var late [24]error
	t.Cleanup(func() {
		shown := slices.DeleteFunc(late[:], func(err error) bool { return err == nil })
		knownbug.AtMost(t, "n-crash-shows-late-after-junk", knownbug.Rate{Most: len(late) / 2, Of: len(late)}, shown)
	})
	for seed := range uint64(len(late)) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			f := newSeededFleet(t, 4, seed+1)
			views := f.watchThroughJunk()
			f.RunFor(15 * time.Second)
			f.feeder(2)[3].PowerCut()
			f.RunFor(5 * time.Second)
			if flaw := f.flaw(views[0]) + f.flaw(views[1]); flaw != "" {
				late[seed] = errors.New("after 5s: " + flaw)
			}
		})
	}
}

// Junk near the member that dies may ask for the longest of trials.
func TestWatchesAreTrueSoonAfterJunk(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			f := newSeededFleet(t, 4, seed+1)
			f.mustBeTrueIn(0, f.watchThroughJunk()...)
		})
	}
}

// Its only adjacent neighbor is probed less often than a watcher expects to hear somebody.
func TestAWatcherBesideASlowGatewayIsNotStale(t *testing.T) {
	f := newFleet(t, 2)
	f.Degrade(f.nodes[1:2], link.Profile{DelayMs: 1400})
	f.RunFor(time.Minute)
	v := f.watch(f.nodes[0], feederRange(0))
	f.mustBeTrueIn(15*time.Second, v)
	if f.RunFor(10 * time.Minute); v.count(watch.Stale) > 0 {
		t.Errorf("it went stale: %+v", v.events[feederSize-1:])
	}
}
