package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

var (
	feedersSeed    = flag.Uint64("feeders-seed", 101, "the first seed of BenchmarkFeeders")
	feedersAttempt = flag.Duration("feeders-attempt", 3*time.Second, "how long its patient clients give each attempt at a range")
)

const (
	// A patient client asks again after feederPause, until it has waited for feederPatience.
	feederPause, feederPatience = 200 * time.Millisecond, 20 * time.Second
	feederTick                  = 20 * time.Millisecond
	// feederMargin is how far a feeder's range reaches beyond its members.
	feederMargin = 400
)

// feederPhase is a phase of the independent check.
type feederPhase struct {
	name  string
	size  int
	lasts time.Duration
	plan  func(*feederLoad)
}

// BenchmarkFeeders plays phases of the independent check under its load, and counts the requests that take over 10 s.
// Each iteration is one seed, so run it as in -benchtime 4x. The counts are means, and the waits are in simulated seconds.
func BenchmarkFeeders(b *testing.B) {
	for _, phase := range []feederPhase{
		{"pair", 300, 35 * time.Second, func(l *feederLoad) { l.blockDistrict(true) }},
		{"bridge", 300, 35 * time.Second, func(l *feederLoad) { l.blockDistrict(false) }},
		{"churn", 400, 32 * time.Second, (*feederLoad).churn},
		{"mixed", 400, 35 * time.Second, (*feederLoad).mixLinks},
	} {
		b.Run(phase.name, func(b *testing.B) {
			sums, runs := map[string]float64{}, uint64(0)
			for ; b.Loop(); runs++ {
				for name, figure := range phase.play(b, *feedersSeed+runs).figures() {
					sums[name] += figure
				}
			}
			for name, sum := range sums {
				b.ReportMetric(sum/float64(runs), name)
			}
		})
	}
}

// feederLoad is a fleet in such a phase. A request about a gateway that ran throughout and is denied fails the run.
type feederLoad struct {
	*troubledFleet
	// hot and warm are popular, as is one feeder. Those that return come through the hub.
	hot, warm, hub *Node
	hotFeeder      int
	// hurt die or pause. touched are asked about most, the latest first.
	hurt    map[*Node]bool
	touched []*Node
	// town is blocked from the rest.
	town, rest []*Node

	ranges, lookups []*patientRequest
	// Of the attempts at ranges, so many were refused, and so many as overloaded.
	refused, overloaded int
}

// patientRequest is asked until it is answered.
type patientRequest struct {
	began, took   time.Duration
	damaged, done bool
}

// flow is a stream of requests.
type flow struct {
	perSecond float64
	send      func()
}

func (phase feederPhase) play(t testing.TB, seed uint64) *feederLoad {
	l := newFeederLoad(t, phase.size, seed)
	phase.plan(l)
	slices.SortStableFunc(l.steps, func(a, b step) int { return int(a.at - b.at) })
	random := rand.New(rand.NewPCG(seed, 1)) // so that every build gets the same requests
	flows := l.flows(random)
	due, began := make([]float64, len(flows)), l.Now()
	open := func(q *patientRequest) bool { return !q.done }
	for l.Now() < began+phase.lasts || slices.ContainsFunc(l.ranges, open) || slices.ContainsFunc(l.lookups, open) {
		for ; len(l.steps) > 0 && l.steps[0].at <= l.Now(); l.steps = l.steps[1:] {
			l.steps[0].do()
		}
		for i, f := range flows {
			for at := l.Now() - began; at < phase.lasts && due[i] <= at.Seconds(); due[i] += random.ExpFloat64() / f.perSecond {
				f.send()
			}
		}
		l.RunFor(feederTick)
	}
	return l
}

func newFeederLoad(t testing.TB, size int, seed uint64) *feederLoad {
	f, all := newFleet(t, Settings{Seed: seed}, size)
	f.must(f.Converge(all))
	l := &feederLoad{
		troubledFleet: &troubledFleet{fleet: f, random: rand.New(rand.NewPCG(seed, 0))},
		hurt:          map[*Node]bool{},
	}
	for rest := all; len(rest) > 0; {
		count := min(8+l.random.IntN(57), len(rest))
		l.feeders, rest = append(l.feeders, rest[:count]), rest[count:]
	}
	f.RunFor(10 * time.Second)
	l.hotFeeder, l.hot, l.warm, l.hub = l.feederOf(l.anyOf(all)), l.anyOf(all), l.anyOf(all), l.anyOf(all)
	l.spare = except(all, l.hot, l.warm, l.hub, l.feeders[l.hotFeeder][0])
	return l
}

func (l *feederLoad) anyOf(nodes []*Node) *Node { return nodes[l.random.IntN(len(nodes))] }

func (l *feederLoad) feederOf(n *Node) int {
	return slices.IndexFunc(l.feeders, func(members []*Node) bool { return members[len(members)-1].ID() >= n.ID() })
}

// flows returns the check's load. A block touches as many gateways in a fleet of any size, so its load is that of 1,000.
func (l *feederLoad) flows(random *rand.Rand) []flow {
	all := l.Nodes()
	size, troubled := len(all), len(all)
	if l.town != nil {
		troubled = 1000
	}
	of := func(nodes []*Node) *Node { return nodes[random.IntN(len(nodes))] }
	anyone := func() *Node { return of(all) }
	near := func() *Node {
		n := anyone()
		if count := len(l.touched); count > 0 {
			n = l.touched[count-1-random.IntN(min(count, 1+random.IntN(troubled/5)))]
		}
		return all[min(max(n.Index()+random.IntN(5)-2, 0), size-1)]
	}
	only := func(n *Node) func() *Node { return func() *Node { return n } }
	lookup := func(about func() *Node, patient bool) func() {
		return func() { l.lookUp(anyone(), about(), patient) }
	}
	list := func(about func() *Node, patient, streamed bool) func() {
		return func() { l.list(anyone(), about(), patient, streamed) }
	}
	n, k := float64(size), float64(troubled)
	flows := []flow{
		{0.3 * n, lookup(anyone, false)}, {0.5 * n, lookup(only(l.hot), false)}, {0.25 * n, lookup(only(l.warm), false)},
		{0.1 * k, lookup(near, false)}, {0.04 * k, lookup(near, true)},
		{0.043 * n, list(anyone, false, false)}, {100, list(only(l.feeders[l.hotFeeder][0]), false, false)},
		{0.01 * k, list(near, false, false)}, {0.01 * k, list(near, true, false)}, {0.01 * k, list(near, true, true)},
	}
	if l.town == nil {
		return flows
	}
	for _, sides := range [][2][]*Node{{l.town, l.rest}, {l.rest, l.town}} {
		flows = append(flows,
			flow{2.5, func() { l.lookUp(of(sides[0]), of(sides[1]), false) }},
			flow{2.5, func() { l.list(of(sides[0]), of(sides[1]), false, false) }})
	}
	return flows
}

func (l *feederLoad) lookUp(origin, target *Node, patient bool) {
	if q := l.ask(origin, []*Node{target}, LookupCall(target.ID()), patient); q != nil {
		l.lookups = append(l.lookups, q)
	}
}

func (l *feederLoad) list(origin, member *Node, patient, streamed bool) {
	members := l.feeders[l.feederOf(member)]
	model := RangeCall(skipplus.Range{From: members[0].ID() - feederMargin, To: members[len(members)-1].ID() + feederMargin})
	if patient {
		model.Timeout = *feedersAttempt
	}
	if streamed {
		model.Heard = func(time.Duration, search.Answer) {}
	}
	if q := l.ask(origin, members, model, patient); q != nil {
		l.ranges = append(l.ranges, q)
	}
}

// ask makes a request. It returns nil unless that is patient, and its origin is in no trouble itself.
func (l *feederLoad) ask(origin *Node, about []*Node, model *Call, patient bool) *patientRequest {
	if !origin.Up() {
		return nil
	}
	q := &patientRequest{began: l.Now(), damaged: slices.ContainsFunc(about, l.inTrouble)}
	model.Done = func(call *Call) {
		l.judge(call, about)
		q.took = call.Ended - q.began
		q.done = !patient || call.Aborted || call.Answer.Outcome != search.Retry || q.took >= feederPatience
		if !q.done {
			again := *model
			origin.Ask(call.Ended+feederPause, &again)
		}
	}
	first := *model
	origin.Ask(0, &first)
	if !patient || l.inTrouble(origin) {
		return nil
	}
	return q
}

func (l *feederLoad) inTrouble(n *Node) bool { return l.hurt[n] || slices.Contains(l.town, n) }

func (l *feederLoad) judge(call *Call, about []*Node) {
	answer := &call.Answer
	switch {
	case call.Aborted || answer.Outcome == search.Found:
	case answer.Outcome != search.Retry:
		for _, n := range about {
			if !l.hurt[n] && !slices.ContainsFunc(answer.Members, func(p wire.Pointer) bool { return p.ID == n.ID() }) {
				l.t.Errorf("%v was denied at %v", n.ID(), call.Ended)
			}
		}
	case call.IsRange:
		l.refused++
		if answer.Reason == search.ReasonOverloaded {
			l.overloaded++
		}
	}
}

func countLate(requests []*patientRequest) (late int) {
	for _, q := range requests {
		if q.took > longestRefusal {
			late++
		}
	}
	return late
}

func (l *feederLoad) figures() map[string]float64 {
	var waits []time.Duration
	for _, q := range l.ranges {
		if q.damaged {
			waits = append(waits, q.took)
		}
	}
	slices.Sort(waits)
	figures := map[string]float64{
		"ranges": float64(len(l.ranges)), "late-ranges": float64(countLate(l.ranges)),
		"lookups": float64(len(l.lookups)), "late-lookups": float64(countLate(l.lookups)),
		"refused": float64(l.refused), "overloaded": float64(l.overloaded),
	}
	for _, share := range []int{50, 99} {
		figures[fmt.Sprint("damaged-p", share)] = waits[(len(waits)-1)*share/100].Seconds()
	}
	return figures
}

// The ways are named within 12 s of a block, so a request that begins after namedAfter has had time to cross.
func TestFeedersAndLookupsCrossAFullPair(t *testing.T) {
	const namedAfter, mostLateLookups = 8 * time.Second, 0.1
	t.Parallel()
	var began time.Duration
	l := feederPhase{size: 100, lasts: 16 * time.Second, plan: func(l *feederLoad) {
		l.blockDistrict(true)
		began = l.Now()
	}}.play(t, 1)
	early := func(q *patientRequest) bool { return q.began < began+namedAfter || !q.damaged }
	ranges, lookups := slices.DeleteFunc(l.ranges, early), slices.DeleteFunc(l.lookups, early)
	if late := countLate(ranges); late > 0 || len(ranges) == 0 {
		t.Errorf("%d of %d ranges were late", late, len(ranges))
	}
	if late := countLate(lookups); float64(late) >= mostLateLookups*float64(len(lookups)) {
		t.Errorf("%d of %d lookups were late", late, len(lookups))
	}
}

// A tie takes 7 s or more to prove, which leaves a range that began with the block too little of its 10 s.
func TestMostRangesCrossABlockBeforeItsWaysAreNamed(t *testing.T) {
	for name, pair := range map[string]bool{"pair": true, "bridge": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := feederPhase{size: 100, lasts: 6 * time.Second, plan: func(l *feederLoad) { l.blockDistrict(pair) }}.play(t, 1)
			if late := countLate(l.ranges); late > len(l.ranges)/5 {
				t.Errorf("%d of %d ranges were late", late, len(l.ranges))
			}
		})
	}
}

// fleetWithCenters has 100 gateways, of which those at 10 and 90 are control centers.
func fleetWithCenters(t *testing.T) (fleet, []*Node) {
	const centerBudget = 4096
	f, nodes := newFleet(t, Settings{Seed: 1}, 100)
	for _, n := range []*Node{nodes[10], nodes[90]} {
		n.Config.Budget = centerBudget
		setLink(n, link.Profile{DelayMs: 2})
	}
	f.must(f.Converge(nodes))
	f.RunFor(10 * time.Second)
	return f, nodes
}

// walledFleet has a quarter that has reached only two centers for a while.
func walledFleet(t *testing.T) (f fleet, nodes, walled []*Node) {
	f, nodes = fleetWithCenters(t)
	walled = nodes[30:55]
	f.cut(walled, except(nodes, nodes[10], nodes[90]))
	f.RunFor(15 * time.Second)
	return f, nodes, walled
}

func TestAGatewayThatReachesOnlyTheCentersListsFeeders(t *testing.T) {
	t.Parallel()
	f, nodes, walled := walledFleet(t)
	calls := f.finish(f.schedule(25*time.Second, 2, walled, *RangeCall(skipplus.Range{From: nodes[60].ID() - 1, To: nodes[80].ID() + 1})))
	if refused := countRefused(calls); refused > len(calls)/20 {
		t.Errorf("%d of %d attempts were refused", refused, len(calls))
	}
}

// The keepers of many an id are beyond the firewall, and their denials never reach the origin.
func TestAGatewayThatReachesOnlyTheCentersDeniesAbsentIDs(t *testing.T) {
	t.Parallel()
	f, nodes, walled := walledFleet(t)
	var calls []*Call
	for i, n := range nodes {
		calls = append(calls, f.schedule(time.Second, 2, walled[i%len(walled):], *LookupCall(n.ID() + 1))...)
		f.RunFor(100 * time.Millisecond)
	}
	if refused := countRefused(f.finish(calls)); refused > 0 {
		t.Errorf("%d of %d attempts were refused", refused, len(calls))
	}
}
