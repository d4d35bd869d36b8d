package study

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/oracle"
	"fernmoor.example/fernmoor/internal/lab/judge/published"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// mustLast is how long SKIP+ must stay exact for a repair to count as over.
const mustLast = 3 * time.Second

// Repair is what it took to get from a cold start to exact SKIP+, with no load.
type Repair struct {
	Trial
	// Seconds is infinite if the fleet missed P2's time.
	Seconds float64
	// HubSeconds is the least time in which the busiest hub can send the pointers that only it can pass on.
	HubSeconds float64
	// Meter counts up to the end of the repair.
	Meter sim.Meter
	// Published is the published rules' result on the same start. It is zero
	// if the fleet is too large for their model, or a pointer is false.
	Published published.Result
}

// BoundSeconds is P2's time without the hub term: 90 s at 1,000 gateways, times (log n / log 1,000)².
func BoundSeconds(gateways float64) float64 {
	growth := math.Log(gateways) / math.Log(1000)
	return 90 * growth * growth
}

// Scaling times the repair of each trial, whose scenario must be a cold start.
func Scaling(ctx context.Context, trials []Trial, memoryBytes int64, done func(Repair)) ([]Repair, error) {
	return runAll(ctx, trials, memoryBytes, timeRepair, done)
}

func timeRepair(ctx context.Context, t Trial, s *scenario.Scenario, options sim.Options) (Repair, error) {
	if !s.Cold {
		return Repair{}, errors.New("it is not a cold start")
	}
	ids, edges, allTrue := startGraph(s)
	repair := Repair{Trial: t, HubSeconds: hubSeconds(edges)}
	if allTrue && len(ids) <= published.MaxNodes {
		bits := make([]uint64, len(ids))
		for i, id := range ids {
			bits[i] = oracle.Bits(skipplus.DefaultNetwork, id)
		}
		var err error
		if repair.Published, err = published.Repair(bits, edges); err != nil {
			return Repair{}, fmt.Errorf("the published rules: %w", err)
		}
	}
	player, err := sim.NewPlayer(s, options, record.NewWriter(io.Discard, sim.Header))
	if err != nil {
		return Repair{}, err
	}
	limit := BoundSeconds(float64(max(t.Gateways, 1000))) + repair.HubSeconds
	repair.Seconds, repair.Meter = secondsUntilExact(ctx, player.World(), time.Duration(limit*float64(time.Second)))
	return repair, errors.Join(player.Close(), ctx.Err())
}

func secondsUntilExact(ctx context.Context, world *sim.World, limit time.Duration) (float64, sim.Meter) {
	for world.RunUntil(limit-world.Now(), func() bool { return ctx.Err() != nil || world.Exact() }) {
		exactAt, meter, changes := world.Now(), world.Meter(), world.Counters().NeighborChanges
		if world.RunFor(mustLast); ctx.Err() != nil || world.Counters().NeighborChanges == changes {
			return exactAt.Seconds(), meter
		}
	}
	return math.Inf(1), world.Meter()
}

// startGraph returns the fleet in id order, and for each the places of those at the addresses that it holds.
func startGraph(s *scenario.Scenario) (ids []skipplus.ID, edges [][]int, allTrue bool) {
	fleet := slices.SortedFunc(slices.Values(s.Fleet), func(a, b scenario.Gateway) int { return cmp.Compare(a.ID, b.ID) })
	placeAt := map[scenario.Slot]int{}
	for place, g := range fleet {
		ids, placeAt[g.Slot] = append(ids, g.ID), place
	}
	edges, allTrue = make([][]int, len(ids)), true
	for _, h := range s.Pointers {
		holder, _ := slices.BinarySearch(ids, h.Holder)
		held, answers := placeAt[h.Slot]
		if allTrue = allTrue && answers && ids[held] == h.ID; answers {
			edges[holder] = append(edges[holder], held)
		}
	}
	return ids, edges, allTrue
}

// hubSeconds finds the gateway that is the only link of most others, and gives it its whole budget.
func hubSeconds(edges [][]int) float64 {
	links := make([][]int, len(edges))
	for u, list := range edges {
		for _, v := range list {
			links[u], links[v] = append(links[u], v), append(links[v], u)
		}
	}
	dependents := make([]int, len(edges))
	for _, list := range links {
		if others := slices.Compact(list); len(others) == 1 {
			dependents[others[0]]++
		}
	}
	pointer := wire.Pointer{ID: math.MaxUint64, Address: sim.NewWorld(sim.Settings{}).Address(0)}
	pointersPerRound := gateway.DefaultRoundBytes / pointer.BytesAfter(nil)
	return float64(slices.Max(dependents)) / float64(pointersPerRound) * gateway.DefaultRound.Seconds()
}

func repairsBySeeds(repairs []Repair) [][]Repair {
	return bySeeds(repairs, func(r Repair) Trial { return r.Trial })
}

func seconds(r Repair) float64 { return r.Seconds }

func kilobytesEach(r Repair) float64 {
	return float64(r.Meter.PacketBytes) / 1000 / float64(r.Gateways)
}

func hubTerm(r Repair) float64 { return r.HubSeconds }

// WriteScaling writes a row for each start and size, with the worst of each figure over the seeds.
func WriteScaling(out io.Writer, repairs []Repair) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "start\tgateways\trepair s\tlog² n bound s\thub term s\trounds\tkB each\tpeak pointers\tpeak datagrams/round\t"+
		"published: rounds\tpeak degree\tpeak messages/round\t")
	for _, group := range repairsBySeeds(repairs) {
		count := func(value func(Repair) int) string {
			if highest := worst(group, func(r Repair) float64 { return float64(value(r)) }); highest > 0 {
				return fmt.Sprintf("%.0f", highest)
			}
			return "-"
		}
		t, slowest := group[0].Trial, worst(group, seconds)
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.0f\t%.1f\t%.0f\t%.0f\t%s\t%s\t%s\t%s\t%s\t\n",
			t.Scenario, t.Gateways, slowest, BoundSeconds(float64(t.Gateways)), worst(group, hubTerm),
			math.Ceil(slowest/gateway.DefaultRound.Seconds()), worst(group, kilobytesEach),
			count(func(r Repair) int { return r.Meter.PeakPointers }),
			count(func(r Repair) int { return r.Meter.PeakDatagrams }),
			count(func(r Repair) int { return r.Published.Rounds }),
			count(func(r Repair) int { return r.Published.PeakDegree }),
			count(func(r Repair) int { return r.Published.PeakMessages }))
	}
	return table.Flush()
}
