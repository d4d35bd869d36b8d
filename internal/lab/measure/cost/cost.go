// Package cost measures what agents cost their machine, and how long they keep a client waiting.
// It drives them only from outside, so it can be pointed at any build of fernmoor.
package cost

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const (
	// settle lets the traffic of the joins, and the first saves, die away.
	settle = 15 * time.Second
	// lookupsPerGatewayS keeps every gateway inside its budget, so that work is measured and not refusals.
	lookupsPerGatewayS = 30
	// MaxWindow is within the length of the scenario that supplies field load.
	MaxWindow = 2 * time.Minute
)

// Plan says which fleets to measure.
type Plan struct {
	Programs []string
	Gateways int
	Seed     uint64
	Window   time.Duration
	// Fleet asks for the mean agent under field load, and Center for one that is kept busy.
	Fleet, Center bool
	// Certificates gives each gateway one, in place of a fleet key.
	Certificates bool
	// Progress is told of each measurement as it ends.
	Progress func(program, measurement string, w Window)
}

// Figures are one program's results.
type Figures struct {
	Program string
	// Start is an agent's cost until its API answers.
	Start time.Duration
	// Plain and Storm are under field load on bare loopback, and so hold nothing of the lab's.
	// Field is on field links, which the agents imitate themselves.
	Plain, Storm, Field Window
	// Lookups is on bare loopback, from uniform origins to uniform targets.
	Lookups Window
	// Center has the figures of a control center with one core, by the names of costLoads.
	Center map[string]Window
}

// Measure runs a fleet of each program, all at the same time, so that they suffer the same noise.
// The centers fill their cores, and so take turns.
func Measure(ctx context.Context, plan Plan) ([]Figures, error) {
	if plan.Window <= 0 || plan.Window > MaxWindow {
		return nil, invalid.Errorf("window %s is not above 0 and up to %s", plan.Window, MaxWindow)
	}
	s, err := generate.New("faultless", plan.Gateways, plan.Seed)
	if err != nil {
		return nil, invalid.Mark(err)
	}
	var field []scenario.Request
	for request, err := range s.Requests() {
		if err != nil {
			return nil, err
		}
		if request.At < plan.Window {
			field = append(field, request)
		}
	}
	all := make([]Figures, len(plan.Programs))
	group, groupCtx := errgroup.WithContext(ctx)
	for i, program := range plan.Programs {
		all[i] = Figures{Program: program, Center: map[string]Window{}}
		if plan.Fleet {
			group.Go(func() error { return all[i].blame(plan.measureFleet(groupCtx, s, field, &all[i])) })
		}
	}
	if err := group.Wait(); err != nil || !plan.Center {
		return all, err
	}
	return all, plan.measureCenters(ctx, all)
}

// costLoads are those of [CenterLoads] that have floors.
var costLoads = []string{"http", "uneven", "pipelined", "batch", "dns"}

func (p Plan) measureCenters(ctx context.Context, all []Figures) error {
	results := 0
	return MeasureCenters(ctx, CenterPlan{
		Programs: p.Programs, Gateways: p.Gateways, Seed: p.Seed, Certificates: p.Certificates, Cores: 1, Loads: costLoads, Window: p.Window / 3,
		Told: func(r CenterResult) {
			all[results/len(costLoads)].Center[r.Load] = r.Window
			results++
			p.Progress(r.Program, "center, "+r.Load, r.Window)
		},
	})
}

func (f *Figures) blame(err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", f.Program, err)
	}
	return nil
}

func (p Plan) measureFleet(ctx context.Context, s *scenario.Scenario, field []scenario.Request, f *Figures) (err error) {
	a := &agents{certificates: p.Certificates}
	defer func() { err = a.stop(err) }()
	if f.Start, err = a.start(ctx, f.Program, s); err != nil {
		return err
	}
	pause := min(settle, 2*p.Window)
	if f.Plain, err = a.calm(ctx, pause, field); err != nil {
		return err
	}
	p.Progress(f.Program, "calm", f.Plain)
	if f.Storm, err = a.storm(ctx, field, p.Window); err != nil {
		return err
	}
	p.Progress(f.Program, "storm", f.Storm)
	if f.Lookups, err = a.calm(ctx, pause/3, uniformLookups(s.Members(scenario.GroupAll), p.Seed, p.Window/3)); err != nil {
		return err
	}
	p.Progress(f.Program, "lookups", f.Lookups)
	if err := a.setLinks(ctx, scenario.FieldLink()); err != nil {
		return err
	}
	if f.Field, err = a.calm(ctx, pause, field); err != nil {
		return err
	}
	p.Progress(f.Program, "calm, with modeled links", f.Field)
	return nil
}

func uniformLookups(ids []skipplus.ID, seed uint64, length time.Duration) (requests []scenario.Request) {
	random := rand.New(rand.NewPCG(seed, 0))
	for at := time.Duration(0); at < length; at += time.Second / time.Duration(lookupsPerGatewayS*len(ids)) {
		origin, target := ids[random.IntN(len(ids))], ids[random.IntN(len(ids))]
		requests = append(requests, scenario.Request{At: at, Origin: origin, Range: skipplus.Range{From: target, To: target}})
	}
	return requests
}
