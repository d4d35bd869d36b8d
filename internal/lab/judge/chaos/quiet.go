package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

const (
	// repairLimit is P2's.
	repairLimit = 90 * time.Second
	// reunionLimit is for parts that only remember each other. P7 sets no time.
	reunionLimit = 20 * time.Minute
	// findLimit is P4's.
	findLimit = 30 * time.Second

	coolDown   = 30 * time.Second
	idlePeriod = time.Minute
	// idleBytesPerSecond is twice the target, which is for IPv4 and a fleet with nobody to mourn.
	idleBytesPerSecond   = 400
	idleWakeupsPerSecond = 10
)

// tie says that one gateway has held the address of another.
type tie struct{ holder, held *sim.Node }

// quiet makes the demands on a world whose faults have stopped.
//
// Temporary pointers and datagrams in flight cannot be seen from outside, so
// they may join more than the visible ties do. Hence the demand is twofold: no
// tie may end up between two components, and each component must settle.
type quiet struct {
	world   *sim.World
	began   time.Duration
	ties    []tie
	stretch scenario.Stretch
	// catchUp is how much longer the fleet may take to fall idle, since it has a long roster to pass round.
	catchUp time.Duration
}

func beginQuiet(world *sim.World, stretch scenario.Stretch) *quiet {
	return &quiet{world: world, began: world.Now(), ties: tiesOf(world, neighborsOf), stretch: stretch}
}

func neighborsOf(n *sim.Node) (pointers []wire.Pointer) {
	for _, neighbor := range n.Status().Neighbors {
		pointers = append(pointers, neighbor.Pointer)
	}
	return pointers
}

func tiesOf(world *sim.World, pointersOf func(*sim.Node) []wire.Pointer) (ties []tie) {
	for _, holder := range world.Up() {
		for _, pointer := range pointersOf(holder) {
			if held := world.At(pointer.Address); held != nil && held.Up() {
				ties = append(ties, tie{holder, held})
			}
		}
	}
	return ties
}

// components returns the overlays called for by the ties so far and the present stable sets.
func (q *quiet) components() (overlays []*sim.Expectation) {
	parent := map[*sim.Node]*sim.Node{}
	root := func(n *sim.Node) *sim.Node {
		for parent[n] != nil {
			n = parent[n]
		}
		return n
	}
	for _, t := range slices.Concat(q.ties, tiesOf(q.world, neighborsOf)) {
		if a, b := root(t.holder), root(t.held); a != b {
			parent[a] = b
		}
	}
	up := q.world.Up()
	for _, n := range up {
		if parent[n] == nil {
			members := slices.DeleteFunc(slices.Clone(up), func(other *sim.Node) bool { return root(other) != n })
			overlays = append(overlays, sim.Expect(members))
		}
	}
	return overlays
}

// settle runs until every component has settled, and returns them.
func (q *quiet) settle(deadline time.Duration) ([]*sim.Expectation, error) {
	for {
		overlays := q.components()
		var differences []string
		for _, overlay := range overlays {
			if !overlay.Settled() {
				differences = append(differences, overlay.Differences())
			}
		}
		if len(differences) == 0 {
			return overlays, nil
		}
		if q.world.Now() >= deadline {
			return nil, fmt.Errorf("not repaired after %v of quiet:\n%s", q.elapsed(), strings.Join(differences, "\n"))
		}
		q.world.RunFor(time.Second)
	}
}

func (q *quiet) elapsed() time.Duration { return (q.world.Now() - q.began).Round(time.Second) }

func (q *quiet) demandRepair() error {
	if _, err := q.settle(q.began + q.stretch.Of(repairLimit)); err != nil {
		return fmt.Errorf("P2: %w", err)
	}
	for {
		q.ties = append(q.ties, tiesOf(q.world, (*sim.Node).Remembered)...)
		overlays, err := q.settle(q.world.Now() + reunionLimit)
		if err != nil {
			return fmt.Errorf("P7: %w", err)
		}
		// A seed or a lost peer may yet bring a merge, which is no fault: then begin again.
		if err := q.demandCalm(overlays); len(q.components()) >= len(overlays) {
			return err
		}
	}
}

// demandCalm wants settled overlays to answer rightly, stay as they are, and fall idle.
func (q *quiet) demandCalm(overlays []*sim.Expectation) error {
	for _, overlay := range overlays {
		if err := q.world.Settle(overlay, q.stretch.Of(findLimit)); err != nil {
			return fmt.Errorf("P4: %w", err)
		}
		if err := demandLookups(q.world, overlay.Nodes, q.stretch.Of(record.Patience)); err != nil {
			return fmt.Errorf("P4: %w", err)
		}
	}
	q.world.RunFor(q.stretch.Of(coolDown + q.catchUp))
	return q.demandIdle()
}

// demandLookups has each member find the one half way round, and be told that an absent id is absent.
func demandLookups(world *sim.World, members []*sim.Node, timeout time.Duration) error {
	if len(members) < 2 {
		return nil
	}
	var calls []*sim.Call
	byID := map[skipplus.ID]*sim.Node{}
	for i, origin := range members {
		byID[origin.ID()] = origin
		target := members[(i+len(members)/2)%len(members)].ID()
		for _, id := range []skipplus.ID{target, unusedAfter(world, target)} {
			calls = append(calls, insist(origin, id, world.Now(), world.Now()+timeout))
		}
	}
	world.RunUntil(timeout+time.Second, func() bool { return !slices.ContainsFunc(calls, func(c *sim.Call) bool { return !c.Finished }) })
	for _, call := range calls {
		want := search.Answer{Outcome: search.NotFound}
		if target := byID[call.Range.From]; target != nil {
			want = search.Answer{Outcome: search.Found, Gateway: target.Pointer()}
		}
		if got := call.Answer; got.Outcome != want.Outcome || got.Gateway != want.Gateway {
			kind := map[search.Outcome]Kind{search.Found: WrongAnswer, search.NotFound: ForbiddenDenial, search.Retry: Refusal}[got.Outcome]
			return failf(kind, "in a settled fleet, %v looked up %v: %v %v (%s), want %v",
				call.Origin.ID(), call.Range.From, got.Outcome, got.Gateway, got.Reason, want.Outcome)
		}
	}
	return nil
}

// insist looks an id up, and asks again after each refusal until a deadline. The call is that of the latest attempt.
func insist(origin *sim.Node, id skipplus.ID, now, deadline time.Duration) *sim.Call {
	const pause = time.Second
	call := sim.LookupCall(id)
	call.Timeout = deadline - now
	call.Done = func(*sim.Call) {
		if next := call.Ended + pause; call.Answer.Outcome == search.Retry && next < deadline {
			*call = sim.Call{Range: call.Range, Timeout: deadline - next, Done: call.Done}
			origin.Ask(next, call)
		}
	}
	origin.Ask(now, call)
	return call
}

// unusedAfter returns the next id that no running gateway has. One of another overlay may rightly be found.
func unusedAfter(world *sim.World, id skipplus.ID) skipplus.ID {
	for slices.ContainsFunc(world.Up(), func(n *sim.Node) bool { return n.ID() == id }) {
		id++
	}
	return id
}

func (q *quiet) demandIdle() error {
	meterBefore, changesBefore := q.world.Meter(), q.world.Counters().NeighborChanges
	q.world.RunFor(idlePeriod)
	meter, changes := q.world.Meter(), q.world.Counters().NeighborChanges-changesBefore
	gatewaySeconds := uint64(max(1, len(q.world.Up()))) * uint64(idlePeriod/time.Second)

	var errs []error
	if changes > 0 {
		errs = append(errs, fmt.Errorf("P2: a settled fleet made %d changes of neighbor in the minute up to %v of quiet", changes, q.elapsed()))
	}
	if rate := (meter.PacketBytes - meterBefore.PacketBytes) / gatewaySeconds; rate > idleBytesPerSecond {
		errs = append(errs, fmt.Errorf("not idle: %d bytes/s a gateway after %v of quiet, want at most %d", rate, q.elapsed(), idleBytesPerSecond))
	}
	if rate := (meter.Wakeups - meterBefore.Wakeups) / gatewaySeconds; rate > idleWakeupsPerSecond {
		errs = append(errs, fmt.Errorf("not idle: %d wake-ups/s a gateway after %v of quiet, want at most %d", rate, q.elapsed(), idleWakeupsPerSecond))
	}
	return errors.Join(errs...)
}
