package sim

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	repairLimit = 90 * time.Second
	// idSpacing leaves room for newcomers between a fixture's gateways.
	idSpacing = 1000
)

// fleet is a world with assertions.
type fleet struct {
	*World
	t testing.TB
}

// newFleet returns gateways on field links, switched off, in id order.
func newFleet(t testing.TB, settings Settings, size int) (fleet, []*Node) {
	f := fleet{NewWorld(settings), t}
	for i := range size {
		f.Add(skipplus.ID((i+1)*idSpacing), FieldLink)
	}
	return f, slices.Clone(f.Nodes())
}

func convergedFleet(t *testing.T, size int) (fleet, []*Node) {
	t.Helper()
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1}, size)
	f.must(f.Converge(nodes))
	return f, nodes
}

func (f fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f fleet) mustSettle(nodes []*Node) {
	f.t.Helper()
	f.must(f.Settle(Expect(nodes), repairLimit))
}

func (f fleet) mustJoin(n *Node) {
	f.t.Helper()
	if !f.RunUntil(repairLimit, func() bool { return n.Status().Joined }) {
		f.t.Fatalf("%v did not join: %+v", n.ID(), n.Status())
	}
}

func (f fleet) mustFind(origin, target *Node) {
	f.t.Helper()
	if answer := origin.Lookup(target.ID()); answer.Outcome != search.Found || answer.Gateway != target.Pointer() {
		f.t.Fatalf("%v looked up %v: %+v", origin.ID(), target.Pointer(), answer)
	}
}

func (f fleet) mustWarn(n *Node, code base.WarningCode) {
	f.t.Helper()
	if !f.RunUntil(repairLimit, func() bool { return warns(n, code) }) {
		f.t.Fatalf("%v does not warn of %s: %+v", n.Pointer(), code, n.Status())
	}
}

func warns(n *Node, code base.WarningCode) bool {
	return slices.ContainsFunc(n.Status().Warnings, func(w base.Warning) bool { return w.Code == code })
}

// forbid fails the test on any later event that matches.
func (f fleet) forbid(what string, matches func(*Node, base.Event) bool) {
	f.OnEvent = func(at time.Duration, n *Node, event base.Event) {
		if matches(n, event) {
			f.t.Fatalf("%s: at %v, %v reports %+v", what, at, n.Pointer(), event)
		}
	}
}

// keepAsking has the origins take turns to look up an id ten times a second, and runs until all are answered.
func (f fleet) keepAsking(period time.Duration, origins []*Node, id skipplus.ID) []*Call {
	f.t.Helper()
	return f.finish(f.schedule(period, 10, origins, *LookupCall(id)))
}

// schedule has the origins take turns to make a call at a steady rate, from now on.
func (f fleet) schedule(period time.Duration, perSecond int, origins []*Node, model Call) (calls []*Call) {
	gap := time.Second / time.Duration(perSecond)
	for i := range int(period / gap) {
		call := model
		origins[i%len(origins)].Ask(f.Now()+time.Duration(i)*gap, &call)
		calls = append(calls, &call)
	}
	return calls
}

func (f fleet) finish(calls []*Call) []*Call {
	f.t.Helper()
	if !f.Await(calls...) {
		f.t.Fatal("a request was never answered")
	}
	return calls
}

// mustNeverGet wants no call to get an outcome, and some call to get a definite answer:
// a gateway that only ever says retry is never wrong.
func (f fleet) mustNeverGet(outcome search.Outcome, calls []*Call) {
	f.t.Helper()
	if !slices.ContainsFunc(calls, func(call *Call) bool { return !call.Aborted && call.Answer.Outcome != search.Retry }) {
		f.t.Fatalf("none of %d calls got a definite answer", len(calls))
	}
	for _, call := range calls {
		if call.Answer.Outcome == outcome {
			f.t.Fatalf("%v looked up %v at %v: %+v", call.Origin.ID(), call.Range.From, call.Began, call.Answer)
		}
	}
}

// mustStayDead wants none of the calls made since a gateway died to find it, and goes on asking for 10 s.
func (f fleet) mustStayDead(dead *Node, diedAt time.Duration, calls []*Call) {
	f.t.Helper()
	calls = slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return c.Began < diedAt })
	f.mustNeverGet(search.Found, append(calls, f.keepAsking(10*time.Second, f.Up(), dead.ID())...))
}

// bytesPerSecond runs for a while and returns the mean rate of the gateways that are up.
func (f fleet) bytesPerSecond(period time.Duration) float64 {
	before := f.Meter().PacketBytes
	f.RunFor(period)
	return float64(f.Meter().PacketBytes-before) / period.Seconds() / float64(len(f.Up()))
}

func except(nodes []*Node, others ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(others, n) })
}

func pointersTo(nodes []*Node) (pointers []wire.Pointer) {
	for _, n := range nodes {
		pointers = append(pointers, n.Pointer())
	}
	return pointers
}
