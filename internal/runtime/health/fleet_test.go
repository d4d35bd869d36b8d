package health_test

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/health"
)

var (
	gateways = flag.Int("gateways", 600, "the size of the fleet")
	seed     = flag.Uint64("seed", 1, "the seed of the fleet and its faults")
)

// core is a simulated gateway as this package needs it. One that has lost power answers nothing more.
type core struct{ *sim.Node }

func (c core) Range(r search.RangeRequest, done func(search.Answer)) {
	c.ask(&sim.Call{IsRange: true, Range: r.Range, Limit: r.Limit, Timeout: r.Timeout, MaxAge: r.MaxAge}, done)
}

func (c core) Inquire(r gateway.InquiryRequest, done func(search.Answer)) {
	c.ask(&sim.Call{Inquiry: &r, Timeout: r.Timeout}, done)
}

func (c core) ask(call *sim.Call, done func(search.Answer)) {
	call.Done = func(call *sim.Call) {
		if c.Up() {
			done(call.Answer)
		}
	}
	c.Ask(0, call)
}

type job struct {
	collector *sim.Node
	gateway.Commission
}

type fleet struct {
	*sim.World
	random *rand.Rand
	// stragglers run an older version.
	stragglers []skipplus.ID

	mu    sync.Mutex
	asked []job
}

// newFleet has districts, feeders and members in the top, middle and low bits, so most of the line is empty.
func newFleet(t *testing.T) *fleet {
	f := &fleet{World: sim.NewWorld(sim.Settings{Seed: *seed, Workers: min(4, 1+*gateways/4000)}), random: rand.New(rand.NewPCG(*seed, 1))}
	for i := range skipplus.ID(*gateways) {
		n := f.Add(i/960<<48|i/32%30<<32|i%32<<16|skipplus.ID(f.random.IntN(1<<16)), sim.FieldLink)
		if n.Config.Version = "0.3.1+20270105.100823.gabc1234"; f.random.IntN(50) == 0 {
			n.Config.Version, f.stragglers = "0.3.0+20270101.100823.g1234abc", append(f.stragglers, n.ID())
		}
		f.commission(n)
	}
	if err := f.Converge(f.Nodes()); err != nil {
		t.Fatal(err)
	}
	return f
}

// survey runs one to its end, and calls each before every step of a tenth of a round.
func (f *fleet) survey(t *testing.T, asker *sim.Node, ids skipplus.Range, each func(elapsed time.Duration)) health.Tally {
	const step = gateway.DefaultRound / 10
	survey, began, before, busy := health.NewSurvey(core{asker}, ids), f.Now(), asker.Counters(), map[job]bool{}
	for steps := 0; !survey.Done() && f.Now()-began < 5*time.Minute; steps++ {
		if each(f.Now() - began); steps%10 == 0 {
			survey.Round()
		}
		f.RunFor(step)
		asked := f.asked
		f.asked = nil
		slices.SortFunc(asked, func(a, b job) int { return cmp.Compare(a.Range.From, b.Range.From) })
		for _, j := range asked {
			if !busy[j] && j.collector.Up() {
				busy[j] = true
				health.Collect(core{j.collector}, j.Range, func(found wire.Findings) {
					delete(busy, j)
					j.collector.Fulfill(j.Commission, found)
				})
			}
		}
	}
	survey.End()
	after := asker.Counters()
	t.Logf("%d answered, %d did not, %d silent, %d stretches unlisted, in %v; the asker sent %d datagrams, received %d bytes and shed %d",
		survey.Answered, len(survey.Unanswered), len(survey.Silent), len(survey.Unlisted), f.Now()-began,
		after.SentDatagrams-before.SentDatagrams, after.ReceivedBytes-before.ReceivedBytes, after.Shed-before.Shed)
	return survey.Tally
}

func answered(tally health.Tally) (ids []skipplus.ID) {
	for _, set := range tally.Versions {
		ids = append(ids, set.IDs...)
	}
	return slices.Sorted(slices.Values(ids))
}

func idsOf(nodes []*sim.Node) (ids []skipplus.ID) {
	for _, n := range nodes {
		ids = append(ids, n.ID())
	}
	return ids
}

func TestASurveyCountsEachGatewayOnce(t *testing.T) {
	f, all, calm := newFleet(t), skipplus.Range{To: skipplus.MaxID}, func(time.Duration) {}
	nodes := f.Nodes()
	asker := nodes[f.random.IntN(len(nodes)/4)]

	t.Run("of the fleet, at a cost to the asker that is far below one datagram each", func(t *testing.T) {
		before := asker.Counters()
		tally := f.survey(t, asker, all, calm)
		if !slices.Equal(answered(tally), idsOf(nodes)) || len(tally.Keys) != 1 || len(tally.Unlisted)+len(tally.Unanswered) > 0 {
			t.Errorf("%d answered, with %d sets of keys", tally.Answered, len(tally.Keys))
		}
		if got := slices.Sorted(slices.Values(tally.Versions["0.3.0+20270101.100823.g1234abc"].IDs)); !slices.Equal(got, f.stragglers) {
			t.Errorf("named %v, want %v", got, f.stragglers)
		}
		if sent := asker.Counters().SentDatagrams - before.SentDatagrams; sent > uint64(200+len(nodes)/10) || asker.Counters().Shed > before.Shed {
			t.Errorf("the asker sent %d datagrams", sent)
		}
	})
	t.Run("of a part, and of nobody", func(t *testing.T) {
		part := nodes[100:250]
		if tally := f.survey(t, asker, skipplus.Range{From: part[0].ID(), To: part[len(part)-1].ID()}, calm); !slices.Equal(answered(tally), idsOf(part)) {
			t.Errorf("%d answered", tally.Answered)
		}
		if tally := f.survey(t, asker, skipplus.Prefix(0xff<<56, 8), calm); tally.Answered+len(tally.Unlisted) > 0 {
			t.Errorf("got %+v", tally)
		}
	})
	t.Run("while a storm takes collectors and members", func(t *testing.T) { testStorm(t, f, asker) })
	t.Run("or says what it could not list", func(t *testing.T) {
		f.Partition([]*sim.Node{asker})
		if tally := f.survey(t, asker, all, calm); tally.Answered > 1 || len(tally.Unlisted) == 0 && !tally.Partitioned {
			t.Errorf("got %+v", tally)
		}
	})
}

func testStorm(t *testing.T, f *fleet, asker *sim.Node) {
	nodes := f.Nodes()
	dead := nodes[len(nodes)/2:][:len(nodes)/5]
	tally := f.survey(t, asker, skipplus.Range{To: skipplus.MaxID}, func(elapsed time.Duration) {
		if elapsed == 2*time.Second {
			for _, n := range dead {
				n.PowerCut()
			}
		}
	})
	counted := answered(tally)
	if len(slices.Compact(slices.Clone(counted))) != len(counted) || len(tally.Unlisted) > 0 {
		t.Errorf("some were counted twice, or %v are unlisted", tally.Unlisted)
	}
	for _, n := range nodes {
		if _, found := slices.BinarySearch(counted, n.ID()); n.Up() && !found {
			t.Fatalf("%v is left out", n.ID())
		}
	}
}
