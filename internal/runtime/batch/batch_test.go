package batch_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/batch"
)

var (
	benchGateways = flag.Int("gateways", 8000, "the size of the benchmark's fleet")
	benchSeed     = flag.Uint64("seed", 1, "the benchmark's seed")
)

// fleet is simulated gateways on field links, with the ids of a generated utility.
type fleet struct {
	*sim.World
	tb     testing.TB
	random *rand.Rand
	byID   map[skipplus.ID]*sim.Node
}

// center is a gateway that asks batches.
type center struct{ budget, kbitS int }

// placeOf spaces centers evenly over a fleet.
func placeOf(center, centers, size int) int { return (center + 1) * size / (centers + 1) }

func newFleet(tb testing.TB, size int, seed uint64, centers ...center) fleet {
	calm, err := generate.New("calm", size, seed)
	if err != nil {
		tb.Fatal(err)
	}
	f := fleet{sim.NewWorld(sim.Settings{Seed: seed, Workers: 1 + size/20000}), tb, rand.New(rand.NewPCG(seed, 0)), map[skipplus.ID]*sim.Node{}}
	special := map[int]center{}
	for i, c := range centers {
		special[placeOf(i, len(centers), size)] = c
	}
	for i, member := range calm.Fleet {
		c, link := cmp.Or(special[i], center{gateway.DefaultBudget, int(sim.FieldLink.KbitS)}), sim.FieldLink
		link.KbitS = float64(c.kbitS)
		n := f.Add(member.ID, link)
		f.byID[member.ID], n.Config.Budget = n, c.budget
	}
	if err := f.Converge(f.Nodes()); err != nil {
		tb.Fatal(err)
	}
	return f
}

func idsOf(nodes []*sim.Node) (ids []skipplus.ID) {
	for _, n := range nodes {
		ids = append(ids, n.ID())
	}
	return ids
}

func (f fleet) sample(count int) []skipplus.ID {
	ids := idsOf(f.Nodes())
	f.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:min(count, len(ids))]
}

// outcome is how a batch fared, and the lookups that another client made meanwhile, one a round.
type outcome struct {
	took                       time.Duration
	requests, retries, refused int
	othersFailed               int
}

// ask runs a batch, and fails unless each id gets one result and no result is wrong.
func (f fleet) ask(origin *sim.Node, ids []skipplus.ID) (o outcome) {
	began, open := f.Now(), map[skipplus.ID]bool{}
	for _, id := range ids {
		open[id] = true
	}
	b := batch.New(ids, began, origin.Status())
	for !b.Done() {
		for _, request := range b.Round(f.Now(), origin.Status()) {
			o.requests++
			origin.Ask(f.Now(), &sim.Call{Range: skipplus.Only(request.ID), Done: func(call *sim.Call) {
				if call.Answer.Reason == search.ReasonBusy {
					o.refused++
				}
				for result := range b.Answer(request, call.Answer) {
					f.judge(result, open, &o)
				}
			}})
		}
		other := sim.LookupCall(origin.Status().Neighbors[0].ID)
		other.Done = func(call *sim.Call) {
			if call.Answer.Reason == search.ReasonBusy {
				o.othersFailed++
			}
		}
		origin.Ask(f.Now()+time.Millisecond, other)
		f.RunFor(origin.Config.Round)
		if o.took = f.Now() - began; o.took > time.Hour {
			f.tb.Fatalf("the batch does not end: %+v", o)
		}
	}
	if len(open) > 0 {
		f.tb.Fatalf("%d ids got no result", len(open))
	}
	return o
}

func (f fleet) judge(result batch.Result, open map[skipplus.ID]bool, o *outcome) {
	target := f.byID[result.ID]
	switch up := target != nil && target.Up(); {
	case !open[result.ID]:
		f.tb.Errorf("%s got a second result", result.ID)
	case result.Outcome == search.Retry:
		o.retries++
	case up != (result.Outcome == search.Found), up && result.Gateway != target.Pointer():
		f.tb.Errorf("%s is up: %v, but got %+v", result.ID, up, result.Answer)
	}
	delete(open, result.ID)
}

func TestBatchIsRightAndFitsTheBudget(t *testing.T) {
	f := newFleet(t, 600, 1)
	origin, ids := f.Nodes()[7], idsOf(f.Nodes())
	for _, id := range f.sample(50) {
		ids = append(ids, id, id+1<<20, 0, skipplus.MaxID) // repeated, and absent
	}
	if o := f.ask(origin, ids); o.retries+o.othersFailed > 0 || o.took > 4*time.Second {
		t.Errorf("a dense batch: %+v", o)
	}
	if o := f.ask(origin, f.sample(60)); o.retries+o.othersFailed > 0 || o.took > time.Second {
		t.Errorf("a sample, as an audit asks for it: %+v", o)
	}

	for _, n := range f.Nodes()[200:300] {
		n.PowerCut()
	}
	f.ask(origin, ids)
	f.RunFor(30 * time.Second)
	if o := f.ask(origin, ids); o.retries > 0 {
		t.Errorf("after a storm: %+v", o)
	}
}

func TestBatchOnASlowRadioWaitsAndIsRight(t *testing.T) {
	f := newFleet(t, 600, 1, center{gateway.DefaultBudget, 64})
	if o := f.ask(f.Nodes()[placeOf(0, 1, 600)], idsOf(f.Nodes())); o.retries+o.othersFailed > 0 {
		t.Errorf("%+v", o)
	}
}

var idle = gateway.Status{Round: gateway.DefaultRound, Budget: gateway.DefaultBudget, LinkBytes: gateway.DefaultRoundBytes}

func TestBatchEndsWhenItsGatewayCannotAsk(t *testing.T) {
	status := idle
	ids := make([]skipplus.ID, 65536)
	for i := range ids {
		ids[i] = skipplus.ID(i)
	}
	for _, reason := range []search.Reason{search.ReasonNotJoined, search.ReasonIsolated, search.ReasonStopping, search.ReasonBusy} {
		var results []batch.Result
		b := batch.New(ids, 0, status)
		for range 200 {
			for _, request := range b.Round(0, status) {
				results = slices.AppendSeq(results, b.Answer(request, search.Answer{Reason: reason}))
			}
		}
		other := func(r batch.Result) bool { return r.Outcome != search.Retry || r.Reason != reason }
		if !b.Done() || len(results) != len(ids) || slices.ContainsFunc(results, other) {
			t.Errorf("%s: %d results", reason, len(results))
		}
	}
}

// BenchmarkBatch reports, in simulated seconds, what one gateway gets at each budget.
func BenchmarkBatch(b *testing.B) {
	centers := []center{{8, 1000}, {32, 1000}, {128, 4000}, {512, 16000}, {32, 64}}
	f := newFleet(b, *benchGateways, *benchSeed, centers...)
	all := idsOf(f.Nodes())
	for i, c := range centers {
		for _, kind := range []struct {
			name string
			ids  []skipplus.ID
		}{
			{"scattered100", f.sample(100)},
			{"scattered5000", f.sample(5000)},
			{"adjacent5000", all[:min(5000, len(all))]},
			{"all", all},
		} {
			b.Run(fmt.Sprintf("budget%d-%dkbit/%s", c.budget, c.kbitS, kind.name), func(b *testing.B) {
				for b.Loop() {
					f.tb = b
					o := f.ask(f.Nodes()[placeOf(i, len(centers), len(all))], kind.ids)
					b.ReportMetric(o.took.Seconds(), "s")
					for unit, count := range map[string]int{
						"requests": o.requests, "retry": o.retries, "refused": o.refused, "others-refused": o.othersFailed,
					} {
						b.ReportMetric(float64(count), unit)
					}
				}
			})
		}
	}
}
