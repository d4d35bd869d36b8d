// Package rollout rehearses upgrades on agent processes under load, and judges every answer.
//
// It first takes the changelog's step from a program with another wire version. It then
// rolls a later build over the fleet, one with the same wire version, and rolls that back.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/fleet"
	"fernmoor.example/fernmoor/internal/lab/generate"
	"fernmoor.example/fernmoor/internal/lab/instance"
)

// Plan is what to rehearse.
type Plan struct {
	// Old, Current and Next are fernmoor programs. Without Old or Next, that part is left out.
	Old, Current, Next string
	Gateways           int
	// AtOnce is how many gateways restart at the same time.
	AtOnce int
	Seed   uint64
	// Rest is how long the load goes on after each step.
	Rest time.Duration
	// Out gets the gateways' settings, data folders and logs.
	Out string
}

// patience bounds each wait for the fleet.
const patience = 3 * time.Minute

type rehearsal struct {
	Plan

	sites  []*site
	load   *load
	random *rand.Rand
	screen io.Writer
}

type step struct {
	name string
	take func(context.Context) error
}

// Run rehearses a plan, and returns what came of the requests of each step that it began.
func Run(ctx context.Context, plan Plan, screen io.Writer) (tallies []*Tally, err error) {
	s, err := generate.New("idle", plan.Gateways, plan.Seed)
	if err != nil {
		return nil, invalid.Mark(err)
	}
	if plan.AtOnce < 1 || plan.Old == "" && plan.Next == "" {
		return nil, invalid.Errorf("a rehearsal needs --old or --next, and at least 1 for --at-once")
	}
	if plan.Out, err = freshFolder(plan.Out); err != nil {
		return nil, err
	}
	sites, claim, err := install(s, plan.Out)
	if err != nil {
		return nil, err
	}
	defer claim.Close()
	r := &rehearsal{Plan: plan, sites: sites, random: rand.New(rand.NewPCG(plan.Seed, 0)), screen: screen}
	defer func() { err = errors.Join(err, r.stopAll(service), r.stopAll(second)) }()
	first, steps := r.steps()
	fmt.Fprintf(screen, "Starting %d gateways, with their logs in %s\n", len(sites), plan.Out)
	if err := r.startAll(ctx, service, first); err != nil {
		return nil, err
	}
	r.load = startLoad(ctx, sites, first.ports, plan.Seed)
	defer r.load.stop()
	for _, next := range steps {
		fmt.Fprintln(screen, next.name)
		tallies = append(tallies, r.load.begin(next.name))
		if err := errors.Join(next.take(ctx), fleet.Sleep(ctx, plan.Rest)); err != nil {
			return tallies, err
		}
	}
	return tallies, nil
}

// freshFolder returns a whole path, since agent.toml counts others from its own folder.
func freshFolder(under string) (string, error) {
	under, err := filepath.Abs(under)
	if err = errors.Join(err, os.MkdirAll(under, 0o755)); err != nil {
		return "", err
	}
	return os.MkdirTemp(under, "gateways-")
}

func (r *rehearsal) steps() (first build, steps []step) {
	current := build{r.Current, newPorts}
	roll := func(to build) func(context.Context) error {
		return func(ctx context.Context) error { return r.roll(ctx, to) }
	}
	first, steps = current, []step{{"Before any change", func(context.Context) error { return nil }}}
	if r.Old != "" {
		first = build{r.Old, oldPorts}
		steps = append(steps,
			step{"The new fleet starts beside the old", func(ctx context.Context) error { return r.startAll(ctx, second, current) }},
			step{"Clients move, and the old fleet stops", r.moveClients},
			step{"The service takes over, on its old data folder", roll(current)})
	}
	if r.Next != "" {
		steps = append(steps, step{"The next build rolls out", roll(build{r.Next, newPorts})}, step{"It is rolled back", roll(current)})
	}
	return first, steps
}

// startAll starts an agent on each gateway, and waits until an audit finds them all.
func (r *rehearsal) startAll(ctx context.Context, as role, b build) error {
	for _, s := range r.sites {
		if err := s.start(as, b); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		audit := exec.CommandContext(ctx, b.program, "audit", filepath.Join(r.Out, inventoryFile), "--api", r.sites[0].at(b.api).String())
		audit.Env = instance.AgentEnvironment()
		said, err := audit.CombinedOutput()
		if err == nil {
			return nil
		}
		if fleet.Sleep(ctx, time.Second) != nil || slices.ContainsFunc(r.sites, func(s *site) bool { return s.hasEnded(as) }) {
			return fmt.Errorf("the audit did not find every gateway: %w: %s", err, said)
		}
	}
}

func (r *rehearsal) moveClients(context.Context) error {
	r.load.moveTo(newPorts)
	return r.stopAll(service)
}

func (r *rehearsal) stopAll(as role) error {
	var group errgroup.Group
	for _, s := range r.sites {
		group.Go(func() error { return s.stop(as) })
	}
	return group.Wait()
}

// roll restarts each gateway as a build, in random order.
func (r *rehearsal) roll(ctx context.Context, to build) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.AtOnce)
	for _, i := range r.random.Perm(len(r.sites)) {
		group.Go(func() error {
			skipped, err := r.sites[i].restart(ctx, to)
			r.load.count(func(t *Tally) { t.Skipped += skipped })
			return err
		})
	}
	return group.Wait()
}
