// Package rollout rehearses upgrades on agent processes under load, and judges every answer.
//
// It rolls this build over the previous release. It rolls a later build over the fleet, and rolls that back.
// Then it goes back to the first.
package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
)

// Plan is what to rehearse.
type Plan struct {
	// Current is the fernmoor program of this build. The fleet starts from Previous, and Next is a later build.
	// The steps for one that is empty are left out.
	Previous, Current, Next string

	// Leaves of the Gateways become that, beside two further gateways that are their hosts.
	Gateways, Leaves int
	// AtOnce is how many gateways restart at the same time.
	AtOnce int
	Seed   uint64
	// Rest is how long the load goes on after each step.
	Rest time.Duration
	// Out gets the gateways' settings, data folders and logs.
	Out string
}

// patience bounds each wait for the fleet. It is P2's bound.
const patience = 90 * time.Second

type rehearsal struct {
	Plan

	sites  []*site
	load   *load
	random *rand.Rand
	screen io.Writer
	// oneHost keeps a site from restarting before nextHostAt, when the other has its leaves back.
	oneHost    sync.Mutex
	nextHostAt time.Time
}

// Run rehearses a plan, and returns what came of the requests of each step that it began.
func Run(ctx context.Context, plan Plan, screen io.Writer) (tallies []*Tally, err error) {
	s, err := generate.New("idle", plan.Gateways, plan.Seed)
	if err != nil {
		return nil, invalid.Mark(err)
	}
	if plan.AtOnce < 1 || cmp.Or(plan.Previous, plan.Next) == "" {
		return nil, invalid.Errorf("a rehearsal needs --previous or --next, and at least 1 for --at-once")
	}
	if plan.Leaves < 0 || plan.Leaves > plan.Gateways/2 {
		return nil, invalid.Errorf("up to half of the gateways can be leaves")
	}
	if plan.Leaves > 0 {
		s.Fleet = withHosts(s.Fleet)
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
	r.assignRoles()
	defer func() { err = errors.Join(err, r.stopAll()) }()
	fmt.Fprintf(screen, "Starting %d gateways, with their logs in %s\n", len(sites), plan.Out)
	if err := r.startAll(ctx, cmp.Or(plan.Previous, plan.Current)); err != nil {
		return nil, err
	}
	r.load = startLoad(ctx, sites, plan.Seed)
	defer r.load.stop()
	for _, next := range r.steps(ctx) {
		fmt.Fprintln(screen, next.name)
		tallies = append(tallies, r.load.begin(next.name))
		if err := r.take(ctx, next); err != nil {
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

// startAll starts each gateway's service but the hosts', and waits until all are acknowledged.
func (r *rehearsal) startAll(ctx context.Context, program string) error {
	for _, s := range r.sites[:r.Gateways] {
		if err := s.start(program); err != nil {
			return err
		}
	}
	return r.roll(ctx, len(r.sites), func(ctx context.Context, s *site) error {
		if s.agent == nil {
			return nil
		}
		return s.awaitJoin(ctx)
	})
}

func (r *rehearsal) stopAll() error {
	return r.roll(context.Background(), len(r.sites), func(_ context.Context, s *site) error {
		s.client.Close()
		return s.stop()
	})
}

func (r *rehearsal) take(ctx context.Context, next step) error {
	return cmp.Or(r.roll(ctx, r.AtOnce, next.take), fleet.Sleep(ctx, r.Rest))
}

// roll does something to each gateway, in random order.
func (r *rehearsal) roll(ctx context.Context, atOnce int, take func(context.Context, *site) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, i := range r.random.Perm(len(r.sites)) {
		group.Go(func() error { return take(ctx, r.sites[i]) })
	}
	return group.Wait()
}
