package study

import (
	"context"
	"errors"

	"fernmoor.example/fernmoor/internal/lab/judge/check"
	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/measure/roofline"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/lab/run/sim"
)

// Outcome is the checker's verdict on a trial.
type Outcome struct {
	Trial
	Report *report.Report
}

// Sweep plays and checks the trials, in about so much memory. It shows each outcome to done as it comes.
func Sweep(ctx context.Context, trials []Trial, memoryBytes int64, done func(Outcome)) ([]Outcome, error) {
	return runAll(ctx, trials, memoryBytes, playAndCheck, done)
}

func playAndCheck(ctx context.Context, t Trial, s *scenario.Scenario, options sim.Options) (Outcome, error) {
	judge := func(parts ...*record.Part) (*report.Report, error) { return check.Run(s, parts...) }
	if t.Roofline {
		gauge := roofline.New(s)
		options.Tap, judge = gauge.Tap(), gauge.Check
	}
	part, _, err := sim.RunInMemory(ctx, s, options)
	if errors.Is(err, sim.ErrNoWarmUp) {
		unplayed := report.New(s)
		unplayed.Fail(report.Violation{Promise: "P2", Kind: report.Unrepaired, Detail: err.Error()})
		return Outcome{t, unplayed}, nil
	}
	if err != nil {
		return Outcome{}, err
	}
	verdict, err := judge(part)
	if err == nil {
		verdict.Run.Runner = report.Simulator(t.Seed)
	}
	return Outcome{t, verdict}, err
}
