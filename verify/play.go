//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// play runs the whole schedule under load, and returns what happened.
func play(o options, dir string) (*record, error) {
	chosen, err := chooseActs(o)
	if err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	f := &fleet{
		clock: clock{time.Now()}, program: o.program, other: o.other, dir: dir, certified: o.certified, idleTime: o.idle, fail: fail, running: map[id]*agent{},
		rec: &record{Gateways: o.gateways, Seed: o.seed, Faults: map[string]int{}, Far: span{never, never}, Mixed: span{never, never}},
	}
	f.rec.Zero = f.zero
	key, err := exec.Command(o.program, "keygen").Output()
	if err := errors.Join(err, os.WriteFile(f.keyFile(), key, 0o600), os.Mkdir(filepath.Join(dir, "logs"), 0o755)); err != nil {
		return nil, err
	}
	if f.certified {
		f.administer("authority", "init", "--dir", f.authority())
	}
	if f.router, err = startRouter(f.clock, o.seed, fail); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(o.seed, 1))
	s := &schedule{fleet: f, plan: newPlan(o.gateways, random), random: random}
	f.watched = s.plan.watched(random)
	if o.leaves > 0 {
		measures := slices.ContainsFunc(chosen, func(a act) bool { return a.Name == costsPhase })
		s.addLeaves(o.leaves, measures, rand.New(rand.NewPCG(o.seed, 3)))
		f.fieldTerms, f.rec.Keepalive = s.terms, map[bool]time.Duration{false: usualKeepalive, true: longKeepalive}[measures]
		f.idle.Store(measures)
		f.must(openCarrier())
	}
	done := make(chan struct{})
	go func() { f.play(ctx, s, chosen); close(done) }()
	select {
	case <-ctx.Done():
	case <-done:
	}
	return f.rec, context.Cause(ctx)
}

func (f *fleet) play(ctx context.Context, s *schedule, chosen []act) {
	loading, endLoad := context.WithCancel(ctx)
	watching, endWatch := context.WithCancel(ctx)
	var watch, load sync.WaitGroup
	watch.Go(func() { f.rec.Stalls = f.watchStalls(watching) })
	watch.Go(func() { f.rec.RouterLate = f.router.watchLateness(watching) })
	watch.Go(func() {
		var err error
		f.rec.CoresFull, f.rec.CoresStolen, err = f.watchCores(watching)
		f.must(err)
	})
	load.Go(func() { f.load(loading, s.plan, rand.New(rand.NewPCG(f.rec.Seed, 2))) })
	s.playActs(chosen)
	endLoad()
	load.Wait()
	endWatch()
	watch.Wait()

	f.rec.End = f.now()
	each(f.live(), func(_ int, a *agent) { f.stop(a.ID, syscall.SIGKILL) })
	f.watches.Wait()
	for _, a := range f.agents {
		a.Sent = f.router.sentDuring(a.slot, a.Exists)
		f.rec.Requests = append(f.rec.Requests, a.asked...)
	}
	slices.SortFunc(f.rec.Requests, func(a, b request) int { return cmp.Compare(a.During.To, b.During.To) })
	f.countMissed()
	f.must(os.RemoveAll(filepath.Join(f.dir, "data")))
}

// countMissed adds up the datagrams that the router failed to read or delivered late. To the agents they are a worse link.
func (f *fleet) countMissed() {
	missed, err := f.router.cable.missed()
	f.must(err)
	late := int(f.router.late.Load()) - f.rec.Late
	f.rec.Late, f.rec.Overflowed = f.rec.Late+late, f.router.overflowed()
	if f.rec.Missed += missed; missed > 0 || late > 0 {
		fmt.Printf("the check lacked CPU before %.0f s: it lost %d datagrams, and delivered %d over %v late\n", f.now().Seconds(), missed, late, round)
	}
}
