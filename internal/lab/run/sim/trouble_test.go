package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/base/knownbug"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

const (
	troubleLasts = 40 * time.Second
	// longestRefusal is P9's, for round trips of up to a second.
	longestRefusal = 10 * time.Second
)

// troubledFleet plays the independent check's phase of trouble: every lasting trouble of single gateways at once, and a crash beside each.
type troubledFleet struct {
	fleet
	random  *rand.Rand
	feeders [][]*Node
	// spare have had no fault yet.
	spare     []*Node
	roundTrip map[*Node]time.Duration
	troubles  map[*Node]string
	diedAt    map[*Node]time.Duration
	steps     []step
}

type step struct {
	at time.Duration
	do func()
}

// vigil is one question, asked until it is answered.
type vigil struct {
	about        *Node
	call         Call
	began, limit time.Duration
}

func (v *vigil) took() time.Duration { return v.call.Ended - v.began }

func newTroubledFleet(t *testing.T, size int, seed uint64) *troubledFleet {
	f, nodes := newFleet(t, Settings{Seed: seed}, size)
	f.must(f.Converge(nodes))
	tf := &troubledFleet{
		fleet: f, random: rand.New(rand.NewPCG(seed, 0)), spare: slices.Clone(nodes),
		roundTrip: map[*Node]time.Duration{}, troubles: map[*Node]string{}, diedAt: map[*Node]time.Duration{},
	}
	for len(nodes) > 0 {
		count := min(8+tf.random.IntN(57), len(nodes))
		tf.feeders, nodes = append(tf.feeders, nodes[:count]), nodes[count:]
	}
	var distant []*Node
	for i := range max(3, size/100) {
		n := tf.draw("distant")
		tf.roundTrip[n] = []time.Duration{3000, 2200, 1500}[i%3] * time.Millisecond
		setLink(n, farLink(tf.roundTrip[n]))
		distant = append(distant, n)
	}
	f.RunFor(time.Minute)
	for _, n := range neighborsOf(distant[0], tf.spare)[1:] {
		tf.crash(25*time.Second, n)
	}
	for range max(1, size/250) {
		tf.addTroubles()
	}
	for _, n := range f.Nodes() {
		if tf.troubles[n] != "" {
			next := slices.IndexFunc(tf.spare, func(other *Node) bool { return other.ID() > n.ID() })
			tf.crash(5*time.Second+time.Duration(tf.random.Int64N(int64(20*time.Second))), tf.spare[max(next, 0)])
		}
	}
	return tf
}

func (tf *troubledFleet) draw(trouble string) *Node {
	n := tf.spare[tf.random.IntN(len(tf.spare))]
	tf.spare, tf.troubles[n] = except(tf.spare, n), trouble
	return n
}

func (tf *troubledFleet) after(wait time.Duration, do func()) {
	tf.steps = append(tf.steps, step{tf.Now() + wait, do})
}

func (tf *troubledFleet) crash(wait time.Duration, n *Node) {
	tf.spare, tf.diedAt[n] = except(tf.spare, n), tf.Now()+wait
	tf.after(wait, n.PowerCut)
}

func (tf *troubledFleet) addTroubles() {
	looper := tf.draw("looping")
	for at, turn := time.Second, 0; at < troubleLasts-8*time.Second; turn++ {
		tf.after(at, looper.PowerCut)
		at += time.Duration(turn%3) * 1650 * time.Millisecond
		tf.after(at, func() { looper.Start() })
		at += time.Duration(200+tf.random.IntN(3800)) * time.Millisecond
	}
	tf.flap(tf.draw("flapping"), 4*time.Second, 3*time.Second)
	tf.flap(tf.draw("fading"), 1400*time.Millisecond, 4*time.Second)
	tf.Degrade([]*Node{tf.draw("narrow")}, link.Profile{KbitS: 64})
	tf.Degrade([]*Node{tf.draw("lossy")}, link.Profile{Loss: 0.29})

	all := tf.Nodes()
	flanks := func(n *Node) []*Node { return except(all[max(n.Index()-1, 0):min(n.Index()+2, len(all))], n) }
	shunned, flanked, oneWay := tf.draw("shunned"), tf.draw("flanked"), tf.draw("one way")
	tf.cut([]*Node{shunned}, neighborsOf(shunned, all))
	tf.cut([]*Node{flanked}, flanks(flanked))
	from, to := []*Node{oneWay}, slices.DeleteFunc(except(all, oneWay), func(*Node) bool { return tf.random.IntN(5) > 0 })
	if to = append(to, flanks(oneWay)...); tf.random.IntN(2) == 0 {
		from, to = to, from
	}
	tf.Block(from, to)
}

func (tf *troubledFleet) flap(n *Node, dark, light time.Duration) {
	var mend func()
	for at := light; at+dark <= troubleLasts; at += dark + light {
		tf.after(at, func() { mend = tf.Degrade([]*Node{n}, link.Profile{Loss: 1}) })
		tf.after(at+dark, func() { mend() })
	}
}

// play runs the trouble under field load. Each second it asks for each of the dead and for each feeder, and returns those questions.
func (tf *troubledFleet) play() (vigils []*vigil) {
	const tick = 100 * time.Millisecond
	slices.SortStableFunc(tf.steps, func(a, b step) int { return int(a.at - b.at) })
	all, end := tf.Nodes(), tf.Now()+troubleLasts
	for turn := 0; tf.Now() < end+3*longestRefusal; turn++ {
		for ; len(tf.steps) > 0 && tf.steps[0].at <= tf.Now(); tf.steps = tf.steps[1:] {
			tf.steps[0].do()
		}
		for range len(all) / 30 {
			tf.spare[tf.random.IntN(len(tf.spare))].Ask(0, LookupCall(all[tf.random.IntN(len(all))].ID()))
		}
		if turn%int(time.Second/tick) == 0 && tf.Now() < end-longestRefusal {
			vigils = append(vigils, tf.askAround()...)
		}
		tf.RunFor(tick)
	}
	return vigils
}

func (tf *troubledFleet) askAround() (vigils []*vigil) {
	for _, feeder := range tf.feeders {
		limit := longestRefusal
		for _, n := range feeder {
			limit = max(limit, time.Duration(float64(longestRefusal)*tf.roundTrip[n].Seconds()))
			if at, dies := tf.diedAt[n]; dies && at <= tf.Now() {
				vigils = append(vigils, tf.insist(n, LookupCall(n.ID()), longestRefusal))
			}
		}
		vigils = append(vigils, tf.insist(feeder[0], RangeCall(skipplus.Range{From: feeder[0].ID(), To: feeder[len(feeder)-1].ID()}), limit))
	}
	return vigils
}

func (tf *troubledFleet) insist(about *Node, model *Call, limit time.Duration) *vigil {
	return tf.insistFrom(tf.spare[tf.random.IntN(len(tf.spare))], about, model, limit)
}

// insistFrom repeats attempts of HTTP's length, as the independent check does.
func (f fleet) insistFrom(origin, about *Node, model *Call, limit time.Duration) *vigil {
	const pause = 200 * time.Millisecond
	v := &vigil{about: about, began: f.Now(), limit: limit}
	model.Timeout = limit * 3 / 10
	model.Done = func(call *Call) {
		if v.call = *call; call.Answer.Outcome == search.Retry && v.took() <= limit {
			again := *model
			origin.Ask(call.Ended+pause, &again)
		}
	}
	first := *model
	origin.Ask(0, &first)
	return v
}

var (
	troubleSize  = flag.Int("trouble-size", 200, "how many gateways play the phase of trouble")
	troubleSeeds = flag.Int("trouble-seeds", 3, "how many fleets play it")
)

// With -v it prints the figures of journal/holds.md.
func TestTroubleOfSingleGatewaysHoldsUpFewAnswers(t *testing.T) {
	t.Parallel()
	const lateOneIn, medianDenial = 8, 9500 * time.Millisecond
	var late []error
	var denials []time.Duration
	requests := 0
	for seed := range uint64(*troubleSeeds) {
		tf := newTroubledFleet(t, *troubleSize, seed+1)
		vigils := tf.play()
		for _, v := range vigils {
			if n := tf.denied(v); n != nil {
				t.Errorf("%v was denied", n.ID())
			}
			if v.took() > v.limit {
				late = append(late, fmt.Errorf("a request about %v took %v", v.about.ID(), v.took()))
			}
		}
		requests += len(vigils)
		denials = append(denials, tf.firstDenials(vigils)...)
	}
	slices.Sort(denials)
	median := denials[len(denials)/2]
	t.Logf("%d of %d requests were late, and half of the dead were denied within %v", len(late), requests, median)
	if median > medianDenial {
		t.Errorf("half of the dead waited for over %v", median)
	}
	knownbug.AtMost(t, "n-independent-check-fails", knownbug.Rate{Most: requests / lateOneIn, Of: requests}, late)
}

// firstDenials returns how long after its death each gateway was first denied.
func (tf *troubledFleet) firstDenials(vigils []*vigil) (waits []time.Duration) {
	for n, diedAt := range tf.diedAt {
		deniedAt := tf.Now()
		for _, v := range vigils {
			if v.about == n && v.call.Answer.Outcome == search.NotFound {
				deniedAt = min(deniedAt, v.call.Ended)
			}
		}
		waits = append(waits, deniedAt-diedAt)
	}
	return waits
}

// denied returns a gateway that an answer left out, though it ran and its own trouble is no excuse, or nil.
func (tf *troubledFleet) denied(v *vigil) *Node {
	if v.call.Answer.Outcome != search.Complete {
		return nil
	}
	for _, n := range tf.Nodes() {
		at, dies := tf.diedAt[n]
		excused := dies && at <= v.call.Ended || tf.troubles[n] == "looping" || tf.troubles[n] == "flapping"
		if v.call.Range.Contains(n.ID()) && !excused && !slices.Contains(v.call.Answer.Members, n.Pointer()) {
			return n
		}
	}
	return nil
}

// The distant neighbor took the new run's calls for word of the old, and so overruled the others' verdict.
func TestADistantNeighborLetsGoOfACrashedGatewayThatIsBackElsewhere(t *testing.T) {
	t.Parallel()
	const size, roundTrip = 120, 3 * time.Second
	f, nodes := newFleet(t, Settings{Seed: 1}, size)
	f.must(f.Converge(nodes))
	distant := nodes[size/3]
	setLink(distant, farLink(roundTrip))
	f.RunFor(time.Minute)
	mover := neighborsOf(distant, nodes)[3]
	mover.PowerCut()
	mover.Readdress(f.Address(size))
	mover.Start(nodes[0].Address())
	f.RunFor(longestRefusal + 2*roundTrip)
	if !slices.ContainsFunc(distant.Status().Neighbors, func(n gateway.Neighbor) bool { return n.Address == mover.Address() }) {
		t.Error("it lacks the new address two round trips after the verdict")
	}
}
