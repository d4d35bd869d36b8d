// Package generate makes the standard scenarios, at any size, from a seed.
package generate

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

// Limits of a fleet's size.
const (
	MinGateways = 10
	MaxGateways = 1_000_000
)

// Kind is a scenario that can be generated.
type Kind struct {
	Name, Description string
	build             func(*builder)
}

// Kinds returns all kinds. Counts in descriptions hold at 60,000 gateways, and scale with the fleet.
func Kinds() []Kind {
	return append([]Kind{
		{"calm", "field load and the ordinary rollout", calm},
		{"faultless", "field load and no fault for three minutes, for faults applied from outside", faultless},
		{"idle", "no load and no fault for 130 s, to measure upkeep", idle},
		{"idle-changes", "no load; 100 s idle, then single crashes, clean stops and returns, to time watches", idleChanges},
		{"rollout", "a restart every 1.2 s for a minute, whatever the fleet's size", rollout},
		{"storm", "a district, 20% of the fleet, dies at once and comes back", districtStorm},
		{"storm-scattered", "a random 20% die at once, and come back on one another's addresses", scatteredStorm},
		{"storm-survivors", "the district storm, with five survivors inside the district", survivorStorm},
		{"one-crash", "eight to ten single crashes, a few seconds apart", onRandomTerrain(singleCrashes)},
		{"storm-front", "a fifth of the fleet dies in id order over half a minute, and returns at random", onRandomTerrain(stormFront(false))},
		{"storm-weather", "the same, with half the fleet on degraded links for a minute", onRandomTerrain(stormFront(true))},
		{"fades", "storm-front, while scattered feeders pass nothing for up to 1.3 s", blinking(fades)},
		{"sites", "storm-front, while cell sites go off the air for 5 to 12 s", blinking(siteOutages)},
		{"cuts", "storm-front, while a fifth of the feeders is cut off for 3 to 7 s, again and again", blinking(shortCuts)},
		{"storm-crowded", "storm-front with 60 gateways to a small core (simulator only)", onRandomTerrain(crowdedStorm)},
		{"storm-slow-hosts", "the district storm with 100 gateways to a core, of which a tenth have under half their CPU (simulator only)", slowHostsStorm},
		{"starved", "storm-front, while half the machines lose most of their CPU (simulator only)", onRandomTerrain(starved)},
		{"slow-survivors", "a fifth of the fleet dies, but for a few gateways on satellite links", onRandomTerrain(slowSurvivors)},
		{"weather-scan", "nobody dies; two fifths of the fleet have loss and jitter, and scan their own feeders", alone((*randomStorm).weather)},
		{"narrow-scan", "a few feeders on 64 kbit/s each lose a third of their members, and draw a crowd", alone((*randomStorm).narrowFeeders)},
		{"reclosers", "a quarter of the feeders trip, return, trip again or lock out, and are scanned", alone((*randomStorm).reclosers)},
		{"black-start", "all lose power, and all but a district return along the line, with kept, old or empty disks", alone((*randomStorm).blackStart)},
		{"mixed-storm", "feeders on fiber, cellular, satellite or radio lose members in mild weather, are scanned, and return", alone((*randomStorm).mixedStorm)},
		{"popular-on-narrow", "nobody dies; one gateway on 64 kbit/s draws 1,200 to 1,500 lookups a second", alone((*randomStorm).popularOnNarrow)},
		{"popular-in-weather", "two gateways in bad weather each draw such a crowd, and one dies", alone((*randomStorm).popularInWeather)},
		{"control-centers", "three or four agents with large budgets ask most of field load, through a storm", alone((*randomStorm).controlCenters)},
		{"storm-random", "fronts and the eight above, alone or together, with newcomers, flapping and reused addresses", onRandomTerrain(stormAtRandom)},
		{"bad-rollout", "a tenth of the fleet crashes and returns several times, beside healthy ones", onRandomTerrain(badRollout)},
		{"backhaul", "a district's link slows, blinks and drops, while feeders behind it trip", onRandomTerrain(failingBackhaul)},
		{"firewall", "a quarter of the fleet reaches only two control centers, for three minutes", onRandomTerrain(firewallChange)},
		{"distant-survivor", "a gateway with a round trip of 1.7 to 3 s loses its area and all but one neighbor", onRandomTerrain(distantSurvivor)},
		{"unreachable-neighbors", "a gateway reaches everyone but its SKIP+ neighbors", onRandomTerrain(unreachableNeighbors)},
		{"blocked-pairs", "one pair of gateways in forty cannot reach each other", onRandomTerrain(blockedPairs)},
		{"crash-loop", "one gateway crashes, while a far neighbor of the next one is in a crash loop", onRandomTerrain(crashLoop)},
		{"small-budget", "a gateway joins that may send only 8 datagrams a second", onRandomTerrain(smallBudget)},
		{"rejoin", "8,000 with empty disks rejoin through three hubs in two minutes", rejoin},
		{"rejoin-at-once", "8,000 with empty disks rejoin through one hub at once", rejoinAtOnce},
		{"hub-pointers", "a hub is handed 10,000 pointers, among them the only ones to 8,000 gateways", hubPointers},
		{"partition", "the first third of the line is cut off, then heals under load", contiguousPartition},
		{"partition-interleaved", "a random third is cut off, then heals under load", interleavedPartition},
		{"restart", "the whole fleet loses power and starts again", restart},
		{"garbage", "every gateway gains 32 garbage pointers", garbage},
		{"garbage-overload", "the same garbage, while 50 gateways ask ten times what their budgets allow", overloaded(garbage)},
		{"garbage-only", "every table is replaced by garbage that is still weakly connected", garbageOnly},
		{"loops", "stale pointers form cycles, and clients ask for the ids that they name", loops},
		{"loops-overload", "the same cycles, while 50 gateways ask ten times what their budgets allow", overloaded(loops)},
		{"start-tree", "cold start from a random tree", coldStart(randomTree)},
		{"start-line", "cold start from a line in random order", coldStart(shuffledLine)},
		{"start-sorted-line", "cold start from a line in id order", coldStart(sortedLine)},
		{"start-zigzag", "cold start from a line that alternates between the two ends of the id space", coldStart(zigzag)},
		{"start-misnamed", "cold start from a line whose pointers all name the wrong id", coldStart(misnamedLine)},
		{"start-in-star", "cold start where everyone knows only one hub", coldStart(inStar)},
		{"start-out-star", "cold start where one hub alone knows everyone", coldStart(outStar)},
		{"start-double-ring", "cold start from a ring wound twice around the id space", coldStart(doubleRing)},
		{"start-clumps", "cold start from dense clumps, each joined to the next by one edge", coldStart(clumps)},
		{"start-two-overlays", "cold start from two interleaved exact overlays, joined by one edge", coldStart(twoOverlays)},
		{"hot-id", "one live id draws 2,000 lookups a second", hotID},
		{"hot-dead-id", "one id draws 2,000 lookups a second, and dies", hotDeadID},
		{"hot-feeder", "the largest feeder draws 500 ranges a second", hotFeeder},
		{"one-center", "one agent with a large budget, at an end of the line or anywhere, asks 20,000 lookups a second", oneCenter},
		{"center-storm", "one such agent asks 20,000 a second in the shares of field load, through the district storm", centerStorm},
		{"overload", "load climbs to ten times field load, and falls back", climb(2, 5, 10)},
		{"ramp", "the same in smaller steps, to find the highest rate that a fleet holds", climb(2, 3, 4, 5, 6, 8, 10)},
		{"lossy", "10% more loss and 300 ms more delay for a minute, with nobody dead", lossy},
		{"wide-ranges", "ranges over a district of 5,000, and over the whole fleet", wideRanges},
		{"slow-radio", "the district storm on 128 kbit/s radios, 120 ms one way", slowRadio},
		{"slow-radio-sized", "the same, with a budget of 12", sizedSlowRadio},
		{"mixed-links", "the district storm on a mix of fiber, field, cellular and slow radio links", mixedLinks},
		{"radio-feeders", "no fault, and a fifth of the feeders on slow radios with heavy jitter", onRandomTerrain(radioFeeders)},
		{"links-random", "five minutes with whole feeders on links of the seed's choice", onRandomTerrain(linksAtRandom)},
		{"shared-channel", "a storm, where most feeders divide 1 to 2 Mbit/s among their gateways (simulator only)", onRandomTerrain(sharedChannels)},
		{"small-mtu", "a storm, where some feeders lose every packet over 576 to 1,175 bytes", onRandomTerrain(smallMTU)},
		{"acceptance", "start from a line of seeds, lose 20%, have them swap addresses, then replace every table", acceptance},
		{"trial", "storm-front; then a third is cut off and heals, and a sixth loses power and starts again", onRandomTerrain(trial(true))},
		{"trial-outside", "the same, but the cut and the power loss are left to be applied from outside", onRandomTerrain(trial(false))},
		{"mixed", "every kind of fault, overlapping", mixed},
	}, leafKinds()...)
}

// New generates a scenario. The same arguments always give the same one. Its
// trace is made as it is read, so it takes no memory.
func New(name string, gateways int, seed uint64) (*scenario.Scenario, error) {
	if gateways < MinGateways || gateways > MaxGateways {
		return nil, fmt.Errorf("cannot generate %d gateways: the limits are %d and %d", gateways, MinGateways, MaxGateways)
	}
	var names []string
	for _, kind := range Kinds() {
		if names = append(names, kind.Name); kind.Name != name {
			continue
		}
		b := newBuilder(gateways, rand.New(rand.NewPCG(seed, fleetStream)))
		kind.build(b)
		slices.SortStableFunc(b.Faults, func(x, y scenario.Fault) int { return cmp.Compare(x.At, y.At) })
		b.Name, b.Seed, b.Trace = name, seed, b.trace(seed)
		return b.Scenario, nil
	}
	return nil, fmt.Errorf("there is no scenario %.40q: choose from %s", name, strings.Join(names, ", "))
}

// Open loads a scenario folder. If there is none, and source has the form NAME:GATEWAYS:SEED,
// it generates that scenario instead, which spares a large fleet a trace of a gigabyte.
// A further :WATCHERS is for AddWatchers.
func Open(source string) (*scenario.Scenario, error) {
	var (
		gateways int
		seed     uint64
	)
	name, numbers, _ := strings.Cut(source, ":")
	_, _ = fmt.Sscanf(numbers, "%d:%d", &gateways, &seed) // The comparison below finds any failure.
	watchers, matches := strings.CutPrefix(numbers+":", fmt.Sprintf("%d:%d:", gateways, seed))
	if _, err := os.Stat(source); err == nil || !matches {
		return scenario.Load(source)
	}
	s, err := New(name, gateways, seed)
	if err != nil || watchers == "" {
		return s, err
	}
	return s, AddWatchers(s, strings.TrimSuffix(watchers, ":"))
}

// Separate random streams, so that more load changes neither fleet nor faults.
const (
	fleetStream = iota
	traceStream
	watchStream
)
