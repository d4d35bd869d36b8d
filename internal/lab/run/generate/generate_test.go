package generate_test

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

func generated(t *testing.T, name string, gateways int, seed uint64) (*scenario.Scenario, []scenario.Request) {
	t.Helper()
	s, err := generate.New(name, gateways, seed)
	if err != nil {
		t.Fatal(err)
	}
	return s, requestsOf(t, s)
}

func requestsOf(t *testing.T, s *scenario.Scenario) (requests []scenario.Request) {
	t.Helper()
	for request, err := range s.Requests() {
		if err != nil {
			t.Fatal(err)
		}
		requests = append(requests, request)
	}
	return requests
}

func TestEveryKindIsRepeatableAndSurvivesSaving(t *testing.T) {
	for _, kind := range generate.Kinds() {
		t.Run(kind.Name, func(t *testing.T) {
			t.Parallel()
			sizes := []int{generate.MinGateways, 11, 150}
			if strings.HasSuffix(kind.Name, "-overload") {
				sizes = sizes[:1]
			}
			for _, size := range sizes {
				s, _ := generated(t, kind.Name, size, 1)
				dir := t.TempDir()
				if err := s.Save(dir); err != nil {
					t.Fatal(err)
				}
				loaded, err := scenario.Load(dir)
				if err != nil {
					t.Fatal(err)
				}
				again, requests := generated(t, kind.Name, size, 1)
				if !slices.Equal(requestsOf(t, loaded), requests) {
					t.Errorf("at %d, the saved trace differs from a second generation", size)
				}
				if loaded.Trace, again.Trace = nil, nil; !reflect.DeepEqual(loaded, again) || len(s.Fleet) != size {
					t.Errorf("at %d, the saved scenario of %d differs from a second generation", size, len(s.Fleet))
				}
				requireSensibleFaults(t, s)
			}
		})
	}
}

// requireSensibleFaults demands that no fault is wasted, and no address is shared.
func requireSensibleFaults(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	slots, taken := map[skipplus.ID]scenario.Slot{}, map[scenario.Slot]bool{}
	for _, g := range s.Fleet {
		if g.Up {
			slots[g.ID], taken[g.Slot] = g.Slot, true
		}
	}
	for _, f := range s.Faults {
		slot, running := slots[f.ID]
		if !f.Op.OnGroup() && running == (f.Op == scenario.OpStart) {
			t.Fatalf("%s of %s at %v, whose running is %v", f.Op, f.ID, f.At, running)
		}
		if f.Op == scenario.OpStop || f.Op == scenario.OpReaddress {
			delete(slots, f.ID)
			delete(taken, slot)
		}
		if f.Op == scenario.OpStart || f.Op == scenario.OpReaddress {
			if taken[f.Slot] {
				t.Fatalf("%s of %s at %v takes slot %d, which is in use", f.Op, f.ID, f.At, f.Slot)
			}
			slots[f.ID], taken[f.Slot] = f.Slot, true
		}
	}
}

func TestStartGraphsAreWeaklyConnected(t *testing.T) {
	for _, kind := range generate.Kinds() {
		if !strings.HasPrefix(kind.Name, "start-") {
			continue
		}
		for _, size := range []int{10, 17, 300} {
			s, _ := generated(t, kind.Name, size, 2)
			edges := map[skipplus.ID][]skipplus.ID{}
			for _, p := range s.Pointers {
				other := s.Fleet[p.Slot].ID
				edges[p.Holder], edges[other] = append(edges[p.Holder], other), append(edges[other], p.Holder)
			}
			reached := map[skipplus.ID]bool{}
			for queue := []skipplus.ID{s.Fleet[0].ID}; len(queue) > 0; queue = queue[1:] {
				if !reached[queue[0]] {
					reached[queue[0]], queue = true, append(queue, edges[queue[0]]...)
				}
			}
			if !s.Cold || len(reached) != size {
				t.Errorf("%s: cold is %v, and %d of %d are connected", kind.Name, s.Cold, len(reached), size)
			}
		}
	}
}

func TestStormIsFieldLoadOnAUtilityFleet(t *testing.T) {
	const size = 3000
	s, requests := generated(t, "storm", size, 3)
	feeders, asked := map[skipplus.ID]int{}, map[skipplus.ID]float64{}
	for _, g := range s.Fleet {
		if feeders[g.Feeder]++; feeders[g.Feeder] > 64 || !skipplus.Prefix(g.Feeder, g.PrefixBits).Contains(g.ID) {
			t.Fatalf("%s is number %d on feeder %s/%d", g.ID, feeders[g.Feeder], g.Feeder, g.PrefixBits)
		}
	}
	all, victims := s.Members(scenario.GroupAll), s.Groups["storm"]
	tags, hottest := map[string]float64{}, 0.0
	for _, r := range requests {
		_, exists := slices.BinarySearch(all, r.Range.From)
		_, originDied := slices.BinarySearch(victims, r.Origin)
		if exists != (r.Tag == "lookup" || r.Tag == "dead") || originDied && r.At >= s.Phases[1].From && r.At < s.Phases[1].To {
			t.Fatalf("%+v: its id exists is %v, and its origin died is %v", r, exists, originDied)
		}
		if tags[r.Tag]++; r.Tag == "lookup" {
			asked[r.Range.From]++
			hottest = max(hottest, asked[r.Range.From])
		}
	}
	total := float64(len(requests))
	for name, figure := range map[string][2]float64{
		"requests a second":  {total / s.Length.Seconds(), size / 3},
		"share of lookups":   {tags["lookup"] / total, 0.85},
		"share of ranges":    {tags["feeder"] / total, 0.10},
		"share of absent":    {(tags["absent"] + tags["dead"]) / total, 0.05},
		"share of top id":    {hottest / tags["lookup"], 1 / (math.Log(size) + 0.5772)},
		"share that dies":    {float64(len(victims)) / size, 0.2},
		"spread of the dead": {float64(slices.Index(all, victims[len(victims)-1]) - slices.Index(all, victims[0]) + 1), size / 5},
	} {
		if math.Abs(figure[0]/figure[1]-1) > 0.05 {
			t.Errorf("%s is %.4f, want %.4f", name, figure[0], figure[1])
		}
	}
}

func TestTrialsBeginWithTheMovingStorm(t *testing.T) {
	front, frontRequests := generated(t, "storm-front", 200, 7)
	for _, source := range []string{"trial:200:7", "trial-outside:200:7"} {
		s, err := generate.Open(source)
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(s.Faults[:len(front.Faults)], front.Faults) || s.Length != 8*time.Minute {
			t.Errorf("%s lasts %v, and its storm is not storm-front's", source, s.Length)
		}
		later := float64(len(requestsOf(t, s)) - len(frontRequests))
		if perSecond := later / (s.Length - front.Length).Seconds(); math.Abs(perSecond*3/200-1) > 0.05 {
			t.Errorf("%s has %.0f requests a second after the storm, which is not field load", source, perSecond)
		}
	}
	if _, err := generate.Open("trial:200"); err == nil || !strings.Contains(err.Error(), "manifest.json") {
		t.Errorf("a source with no seed is a folder's name, but the error is %v", err)
	}
}

func TestASourceMayNameItsWatchers(t *testing.T) {
	s, err := generate.Open("storm:200:7:centers")
	if err != nil {
		t.Fatal(err)
	}
	centers := slices.DeleteFunc(slices.Clone(s.Fleet), func(g scenario.Gateway) bool { return s.Watches[g.ID] == nil })
	if len(centers) != 2 || centers[0].RoundDatagrams != 4096 || s.Links[centers[1].Link].KbitPerSecond != 1_000_000 {
		t.Errorf("the watchers are %+v", centers)
	}
	if _, err := generate.Open("storm:200:7:hubs"); err == nil || !strings.Contains(err.Error(), "no watchers") {
		t.Errorf("with an unknown kind, the error is %v", err)
	}
}

func TestMixedUsesEveryOpThatRealRunsHave(t *testing.T) {
	s, _ := generated(t, "mixed", generate.MinGateways, 4)
	ops := map[scenario.Op]bool{}
	for _, fault := range s.Faults {
		ops[fault.Op] = true
	}
	if len(ops) != 13 {
		t.Errorf("used only %v", ops)
	}
}

func TestBadArgumentsNameTheCause(t *testing.T) {
	if _, err := generate.New("tempest", 100, 1); err == nil || !strings.Contains(err.Error(), "storm-scattered") {
		t.Errorf("unknown kind: %v", err)
	}
	if _, err := generate.New("storm", 3, 1); err == nil || !strings.Contains(err.Error(), "limits are 10") {
		t.Errorf("tiny fleet: %v", err)
	}
}

func TestReplacedTablesStayWeaklyConnected(t *testing.T) {
	for _, name := range []string{"garbage-only", "acceptance"} {
		s, _ := generated(t, name, 300, 5)
		// Tables are replaced in the order of a tree: each knows the address of an earlier one.
		slots, attached := map[skipplus.ID]scenario.Slot{}, map[scenario.Slot]bool{}
		for _, g := range s.Fleet {
			slots[g.ID] = g.Slot
		}
		for _, f := range s.Faults {
			if f.Op == scenario.OpStart {
				slots[f.ID] = f.Slot
			}
			knowsEarlier := slices.ContainsFunc(f.Pointers, func(p scenario.Planted) bool { return attached[p.Slot] })
			if f.Replace && (knowsEarlier || len(attached) == 0) {
				attached[slots[f.ID]] = true
			}
		}
		if len(attached) != len(s.Fleet) {
			t.Errorf("%s: %d of %d are connected", name, len(attached), len(s.Fleet))
		}
	}
}

func TestRandomKindsAreSensibleOnAnySeed(t *testing.T) {
	for _, name := range []string{"storm-random", "weather-scan", "narrow-scan", "reclosers", "black-start", "links-random", "crash-loop", "distant-survivor", "blocked-pairs", "one-crash",
		"mixed-storm", "popular-on-narrow", "popular-in-weather", "control-centers", "bad-rollout", "backhaul", "firewall"} {
		for seed := range uint64(150) {
			s, err := generate.New(name, generate.MinGateways+int(seed*seed%500), seed)
			if err != nil {
				t.Fatal(err)
			}
			requireSensibleFaults(t, s)
			for i, g := range s.Fleet {
				if i > 0 && g.ID <= s.Fleet[i-1].ID || !skipplus.Prefix(g.Feeder, g.PrefixBits).Contains(g.ID) {
					t.Fatalf("%s, seed %d: %s is out of order, or not on its feeder %s/%d", name, seed, g.ID, g.Feeder, g.PrefixBits)
				}
			}
			if len(s.Faults) > 0 && s.Faults[len(s.Faults)-1].At > s.Length-30*time.Second {
				t.Fatalf("%s, seed %d: the last fault leaves no time for repair", name, seed)
			}
		}
	}
}

func TestRandomStormsHaveEachTwistOftenButNotAlways(t *testing.T) {
	const seeds = 60
	seen := map[string]int{}
	for seed := range uint64(seeds) {
		s, err := generate.New("storm-random", 1000, seed)
		if err != nil {
			t.Fatal(err)
		}
		homes, stops, twists := map[skipplus.ID]scenario.Slot{}, map[skipplus.ID]int{}, map[string]bool{}
		note := func(twist string, present bool) { twists[twist] = twists[twist] || present }
		for _, g := range s.Fleet {
			homes[g.ID] = g.Slot
		}
		note("newcomer in a hole", s.Groups["newcomers"] != nil)
		note("front", s.Groups["storm"] != nil)
		note("weather", s.Groups["weather"] != nil)
		note("narrow feeder", s.Groups["narrow"] != nil)
		note("blackout", s.Groups["lost"] != nil)
		note("mix of links", s.Groups["drizzle"] != nil)
		note("crowd", s.Groups["popular"] != nil)
		note("control center", s.Groups["centers"] != nil)
		for _, f := range s.Faults {
			if f.Op == scenario.OpStop {
				stops[f.ID]++
			}
			note("second trip", stops[f.ID] > 1)
			note("dead seed", slices.Contains(s.Groups["hubs"], f.ID))
			note("reused address", f.Op == scenario.OpStart && f.Slot != homes[f.ID])
			note("flapping backhaul", f.Op == scenario.OpHeal)
			note("fade", f.Op == scenario.OpUndegrade)
		}
		for twist, present := range twists {
			seen[twist] += map[bool]int{true: 1}[present]
		}
	}
	for twist, count := range seen {
		if count < seeds/6 || count > 5*seeds/6 {
			t.Errorf("%d of %d storms have a %s", count, seeds, twist)
		}
	}
}

func TestABlackStartLosesEveryoneAndAsksOnlyWhatTheRunningWould(t *testing.T) {
	const size = 600
	for seed := range uint64(5) {
		s, requests := generated(t, "black-start", size, seed)
		early, up := s.Phases[len(s.Phases)-2], map[skipplus.ID]bool{}
		for _, g := range s.Fleet {
			up[g.ID] = g.Up
		}
		running := func() int {
			return len(slices.DeleteFunc(slices.Collect(maps.Values(up)), func(on bool) bool { return !on }))
		}
		for _, f := range s.Faults {
			if f.At == early.From && running() > 0 {
				t.Errorf("seed %d: %d run when the return begins", seed, running())
			}
			up[f.ID] = f.Op == scenario.OpStart
		}
		if want := size - len(s.Groups["lost"]); running() != want || want == size {
			t.Errorf("seed %d: %d run at the end, want %d", seed, running(), want)
		}
		asked := slices.DeleteFunc(requests, func(r scenario.Request) bool { return r.At < early.From || r.At >= early.To })
		if perSecond := len(asked) / 30; perSecond < size/30 || perSecond > size/10 {
			t.Errorf("seed %d: %d requests a second from the first quarter to return", seed, perSecond)
		}
	}
}
