// Package fleet plays scenarios on real sockets, and records what happens.
//
// A Player plays one share of a scenario: it runs those gateways, applies their
// faults, sends their rows of the trace and writes its own part of the record.
// Players never talk to one another. Each reads the whole scenario, so they
// need agree only on the layout, the key and the time of t=0. A Machine takes
// its players through a run: one whose gateways are agent processes, or several
// in worker processes that each embed many gateways.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/contact"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// Player plays one share of a scenario.
type Player struct {
	name      string
	settings  Settings
	scenario  *scenario.Scenario
	layout    *layout.Layout
	launcher  instance.Launcher
	leafSeeds []scenario.Slot
	members   map[skipplus.ID]*member
	// trace has at least the requests of the members.
	trace iter.Seq2[scenario.Request, error]

	// recorder is set from shortly before t=0.
	recorder *recorder
	costs    costs
	rejoined *Rejoined
	trouble  trouble

	mu    sync.Mutex
	world *world
	// applied counts the faults that world has seen.
	applied  int
	expected expectation
}

func newPlayer(name string, s *scenario.Scenario, l *layout.Layout, share layout.Share,
	settings Settings, launcher instance.Launcher,
) *Player {
	p := &Player{
		name: name, settings: settings, scenario: s, layout: l, launcher: launcher, leafSeeds: seedsOfLeaves(s),
		members: map[skipplus.ID]*member{}, world: newWorld(s, l, settings.RealLinks),
	}
	p.trace = s.Requests()
	for _, row := range share.Gateways() {
		p.members[row.ID] = &member{Gateway: row, disk: disk(filepath.Join(settings.DataDir, row.ID.String()))}
	}
	return p
}

// Launch starts the gateways that are up. They know nobody yet.
func (p *Player) Launch(ctx context.Context) error {
	if err := p.siftTrace(); err != nil {
		return err
	}
	return p.launch(ctx, nil)
}

func (p *Player) launch(ctx context.Context, seeds []scenario.Slot) error {
	if err := p.updateConditions(); err != nil {
		return err
	}
	return p.eachMember(ctx, func(ctx context.Context, m *member) error {
		if slot, up := p.world.slots[m.ID]; up {
			return p.start(ctx, m, slot, seeds)
		}
		return nil
	})
}

// Introduce plants each gateway's true neighbors. That only shortens the
// warm-up: the gateways still exchange views, and join by themselves.
func (p *Player) Introduce(ctx context.Context) error {
	expected := p.expectation()
	return p.eachRunning(ctx, func(ctx context.Context, m *member, l *life) error {
		var pointers []contact.Planted
		for _, neighbor := range expected[m.ID] {
			pointers = append(pointers, contact.Planted{Pointer: p.pointer(neighbor)})
		}
		return l.Plant(ctx, pointers, false)
	})
}

// KeepDisks makes the disks that the scenario will use again look like those
// of a fleet that has long been running, and copies those it will roll back to.
func (p *Player) KeepDisks(ctx context.Context) error {
	reused, stale := map[skipplus.ID]bool{}, map[skipplus.ID]bool{}
	for _, fault := range p.scenario.Faults {
		if fault.Op == scenario.OpStart && fault.Disk != scenario.DiskEmpty {
			reused[fault.ID], stale[fault.ID] = true, stale[fault.ID] || fault.Disk == scenario.DiskStale
		}
	}
	return p.eachRunning(ctx, func(ctx context.Context, m *member, l *life) error {
		if !reused[m.ID] {
			return nil
		}
		if err := l.Save(ctx); err != nil || !stale[m.ID] {
			return err
		}
		return m.disk.snapshot()
	})
}

// Play plays the scenario with t=0 at start. It returns when the scenario's
// time is up and all its requests are done, and leaves the gateways running.
func (p *Player) Play(ctx context.Context, start time.Time) error {
	if p.recorder == nil {
		if err := p.beginRecord(ctx, start, 0); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.playFaults(ctx) })
	group.Go(func() error { return p.playTrace(ctx) })
	group.Go(func() error { return p.recorder.sleepUntil(ctx, p.scenario.Length) })
	return group.Wait()
}

// Finish ends the record. It reports faults that could not be applied and
// gateways that crashed, none of which stops a run.
func (p *Player) Finish(ctx context.Context) error {
	p.recorder.stopRoutines()
	err := p.eachRunning(ctx, func(ctx context.Context, m *member, l *life) error {
		p.sample(ctx, m, l)
		l.watch.end()
		return nil
	})
	p.recordUsage()
	notes := p.notes()
	return errors.Join(err, p.recorder.Close(p.recorder.catchUp()), notes.save(p.settings.RecordDir), p.trouble.err())
}

// Close cuts the power of all gateways. It reports those that had crashed.
func (p *Player) Close() error {
	if p.recorder != nil {
		p.recorder.stopRoutines()
	}
	var crashes trouble
	var stops sync.WaitGroup
	for _, m := range p.members {
		stops.Go(func() { crashes.note(m, m.stop(false)) })
	}
	stops.Wait()
	return crashes.err()
}

// start begins a new life of a gateway that is down.
func (p *Player) start(ctx context.Context, m *member, slot scenario.Slot, seeds []scenario.Slot) error {
	budget := p.scenario.BudgetOf(m.Gateway)
	l := &life{watch: newWatch(m.ID, budget.Round, p.layout, p.recorder), conditions: m.wantedConditions()}
	spec := instance.Spec{
		ID: m.ID, Address: p.layout.Endpoint(slot), API: p.layout.API(m.ID), DataDir: string(m.disk),
		Budget: budget, Leaves: p.roleOf(m.Gateway), Conditions: l.conditions, Observe: l.watch.observe,
	}
	if m.Role.IsLeaf() {
		seeds = p.leafSeeds
	}
	for _, seed := range seeds {
		spec.Seeds = append(spec.Seeds, p.layout.Endpoint(seed))
	}
	var err error
	if l.Instance, err = p.launcher.Launch(ctx, spec); err != nil {
		return err
	}
	m.life.Store(l)
	p.startWatcher(m, l)
	return m.syncConditions(ctx)
}

func (p *Player) pointer(pointer scenario.Pointer) wire.Pointer {
	return wire.Pointer{ID: pointer.ID, Address: p.layout.Endpoint(pointer.Slot)}
}

// eachMember does untimed work on a few gateways at a time, and stops at the first error.
func (p *Player) eachMember(ctx context.Context, work func(context.Context, *member) error) error {
	const minParallel = 16
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(max(minParallel, 2*runtime.GOMAXPROCS(0)))
	for _, m := range p.members {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error { return m.blame(work(groupCtx, m)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (p *Player) eachRunning(ctx context.Context, work func(context.Context, *member, *life) error) error {
	return p.eachMember(ctx, func(ctx context.Context, m *member) error {
		if l := m.life.Load(); l != nil {
			return work(ctx, m, l)
		}
		return nil
	})
}

// trouble gathers errors, and keeps the first few.
type trouble struct {
	mu    sync.Mutex
	first []error
	more  int
}

func (t *trouble) note(m *member, err error) {
	const kept = 5
	if err == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.first) < kept {
		t.first = append(t.first, m.blame(err))
	} else {
		t.more++
	}
}

func (t *trouble) err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.more > 0 {
		return fmt.Errorf("%w\nand %d more", errors.Join(t.first...), t.more)
	}
	return errors.Join(t.first...)
}
