// Package failover has a client with two agents follow a fleet of agent processes through
// a storm, a cut between its agents and trouble at each, and judges all that the client says.
package failover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
)

const (
	// leastGateways leaves each agent company on its own side after every death.
	leastGateways = 25
	// patience is P2's bound on each wait for the fleet, and trueWithin is P4's on the client's answers.
	patience, trueWithin = 90 * time.Second, 30 * time.Second
)

var errStale = errors.New("it is stale")

// Plan is what to run.
type Plan struct {
	// Program is fernmoor.
	Program  string
	Gateways int
	Seed     uint64
	// Rest is how long the client is observed after each step, once its list is true.
	Rest time.Duration
	// Brief has only the storm, the cut and a restart of each agent.
	Brief bool
	// Out gets the gateways' data folders and log.
	Out string
}

// Step is what came of one fault.
type Step struct {
	Name string
	// TrueAfter is the time from the fault until the watch's list was true.
	TrueAfter time.Duration
	// Downs and Stales count the watch's events.
	Downs, Stales int
	// Faults are the client's wrong or missing answers.
	Faults []string
}

type trial struct {
	*world

	client *client.Client
	random *rand.Rand
}

// Run plays a plan, prints each step as it ends, and reports whether the client was right throughout.
func Run(ctx context.Context, plan Plan, screen io.Writer) (right bool, err error) {
	if plan.Gateways < leastGateways {
		return false, invalid.Errorf("%d gateways are too few for a cut: give at least %d", plan.Gateways, leastGateways)
	}
	s, err := generate.New("idle", plan.Gateways, plan.Seed)
	if err != nil {
		return false, invalid.Mark(err)
	}
	if err := os.MkdirAll(plan.Out, 0o755); err != nil {
		return false, err
	}
	dir, err := os.MkdirTemp(plan.Out, "gateways-")
	if err != nil {
		return false, err
	}
	spawner, err := newSpawner(plan.Program, dir)
	if err != nil {
		return false, err
	}
	block, claim, err := layout.ClaimLoopback()
	if err != nil {
		return false, errors.Join(err, spawner.Log.Close())
	}
	defer claim.Close()
	t := &trial{world: newWorld(s, block.Block.Addr(), spawner, dir), random: rand.New(rand.NewPCG(plan.Seed, 0))}
	defer func() { err = errors.Join(err, t.close()) }()
	if t.client, err = client.New(client.Config{Address: t.agents[0].API.String(), Fallbacks: []string{t.agents[1].API.String()}}); err != nil {
		return false, err
	}
	defer t.client.Close()
	fmt.Fprintf(screen, "Starting %d gateways, with their log in %s\n", plan.Gateways, dir)
	if err := t.start(ctx, t.gateways...); err != nil {
		return false, err
	}
	return t.play(ctx, plan, screen)
}

func (t *trial) play(ctx context.Context, plan Plan, screen io.Writer) (right bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fmt.Fprintf(screen, "%-52s %10s %6s %6s %7s\n", "STEP", "TRUE AFTER", "DOWNS", "STALE", "FAULTS")
	right = true
	for _, f := range t.faults(ctx, plan.Brief) {
		step, began := &Step{Name: f.name}, time.Now()
		t.ledger.begin(step)
		if err := f.cause(); err != nil {
			return false, err
		}
		t.awaitTruth(ctx)
		step.TrueAfter = time.Since(began)
		if err := fleet.Sleep(ctx, plan.Rest); err != nil {
			return false, err
		}
		t.ask(ctx)
		t.awaitTruth(ctx)
		t.ledger.begin(new(Step))
		fmt.Fprintf(screen, "%-52s %8.1f s %6d %6d %7d\n", step.Name, step.TrueAfter.Seconds(), step.Downs, step.Stales, len(step.Faults))
		for _, fault := range step.Faults[:min(len(step.Faults), 5)] {
			fmt.Fprintln(screen, "   ", fault)
		}
		right = right && len(step.Faults) == 0
	}
	return right, nil
}

type fault struct {
	name  string
	cause func() error
}

func (t *trial) faults(ctx context.Context, brief bool) []fault {
	a, b, count := t.agents[0], t.agents[1], len(t.gateways)
	faults := []fault{
		{"The watch begins", func() error { go t.watch(ctx); return nil }},
		{"A storm takes a tenth in a row, and some more", func() error {
			from := count/5 + t.random.IntN(count/2)
			return t.cutPower(union(t.gateways[from:from+count/10], t.draw(count/20, nil))...)
		}},
		{"A fifth is cut off, with the first agent", func() error { return t.harm(ctx, &t.cut) }},
		{"The first agent restarts", func() error { return t.restart(ctx, a) }},
		{"The second agent restarts", func() error { return t.restart(ctx, b) }},
	}
	if brief {
		return faults
	}
	return append(faults, []fault{
		{"One dies on each side", func() error { return t.cutPower(union(t.draw(1, a), t.draw(1, b))...) }},
		{"The second agent stays off", func() error { return t.cutPower(b) }},
		{"It starts again", func() error { return t.start(ctx, b) }},
		{"The cut heals", func() error { return t.mend(ctx, &t.cut) }},
		{"The first agent restarts", func() error { return t.restart(ctx, a) }},
		{"The second agent restarts", func() error { return t.restart(ctx, b) }},
		{"The first agent freezes, and one dies", func() error { return errors.Join(t.freeze(a), t.cutPower(t.draw(1, nil)...)) }},
		{"It thaws", func() error { return t.thaw(a) }},
		{"The first agent loses all UDP, and one dies", func() error { return errors.Join(t.harm(ctx, &a.deaf), t.cutPower(t.draw(1, nil)...)) }},
		{"Its link returns", func() error { return t.mend(ctx, &a.deaf) }},
		{"All the dead return", func() error {
			return t.start(ctx, slices.DeleteFunc(slices.Clone(t.gateways), func(g *gateway) bool { return g.process != nil })...)
		}},
	}...)
}

// draw picks gateways that run and are not the client's agents: on the side of one, unless that is nil.
func (t *trial) draw(count int, beside *gateway) (drawn []*gateway) {
	for _, i := range t.random.Perm(len(t.gateways)) {
		g := t.gateways[i]
		if len(drawn) < count && g.joined && !slices.Contains(t.agents[:], g) && (beside == nil || g.small == beside.small) {
			drawn = append(drawn, g)
		}
	}
	return drawn
}

func union(a, b []*gateway) []*gateway {
	return slices.Concat(a, slices.DeleteFunc(b, func(g *gateway) bool { return slices.Contains(a, g) }))
}

func (t *trial) watch(ctx context.Context) {
	for event, err := range t.client.Watch(ctx, fernmoor.Prefix(0, 0)) {
		if t.ledger.hear(event); err != nil && ctx.Err() == nil {
			t.ledger.faultf("the watch ended: %v", err)
		}
	}
}

func (t *trial) awaitTruth(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, trueWithin)
	defer cancel()
	for err := t.ledger.watchError(); err != nil; err = t.ledger.watchError() {
		if fleet.Sleep(ctx, 20*time.Millisecond) != nil {
			t.ledger.faultf("the watch is not true after %s: %v", trueWithin, err)
			return
		}
	}
}

// ask holds a range, a batch and lookups against the truth.
func (t *trial) ask(ctx context.Context) {
	var ids []fernmoor.ID
	for _, g := range t.gateways {
		ids = append(ids, g.ID)
	}
	for name, list := range map[string]func(context.Context, *client.Client, []fernmoor.ID) ([]fernmoor.ID, error){
		"range": byRange, "batch": byBatch, "lookups": byLookups,
	} {
		found, err := list(ctx, t.client, ids)
		if err == nil {
			err = t.ledger.compare(found)
		}
		if err != nil {
			t.ledger.faultf("%s: %v", name, err)
		}
	}
}
