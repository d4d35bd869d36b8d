package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/instance"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	// DefaultWarmUp leaves room for a fleet of 60,000 to prove its neighbors and join.
	DefaultWarmUp = 90 * time.Second

	// settleLimit is what P2 allows a fleet of 60,000.
	settleLimit = 229 * time.Second
	// calmPeriod lets hold-downs end, and the tail of the repair traffic die away.
	calmPeriod = 5 * time.Second
	// A start fills a core from about crowdedCore gateways.
	crowdedCore, crowdedCalmPeriod = 400, 25 * time.Second
	// The disks are saved diskLead before an agreed start, or one diskPart of a long warm-up.
	diskLead, diskPart = 5 * time.Second, 6

	surveyPeriod = 100 * time.Millisecond
	logPeriod    = 10 * time.Second
	// surveyRest, for each gateway of a core, keeps the surveys to a few hundredths of its time.
	surveyRest = 500 * time.Microsecond
)

// Run plays this machine's share of a scenario from beginning to end, and leaves no process behind.
func Run(ctx context.Context, s *scenario.Scenario, settings Settings, log io.Writer) error {
	m, err := NewMachine(s, settings, log)
	if err != nil {
		return err
	}
	start, err := m.WarmUp(ctx)
	if err == nil {
		err = m.Play(ctx, start)
	}
	return errors.Join(err, m.Close())
}

// WarmUp starts the gateways, brings them to their state at t=0, and returns when that will be.
func (m *Machine) WarmUp(ctx context.Context) (start time.Time, err error) {
	start, began := m.settings.Start, time.Now()
	if m.late() {
		m.logf("t=0 was %.1f s ago: rejoining the run", time.Since(start).Seconds())
		return start, m.each(func(p performer) error { return p.Rejoin(ctx, start) })
	}
	if err := m.each(func(p performer) error { return p.Launch(ctx) }); err != nil {
		return start, err
	}
	m.logf("gateways started in %.1f s", time.Since(began).Seconds())
	if !m.scenario.Cold {
		if err := m.converge(ctx); err != nil {
			return start, err
		}
	}
	if err := m.each(func(p performer) error { return p.KeepDisks(ctx) }); err != nil {
		return start, err
	}
	if start.IsZero() {
		start = time.Now().Add(recordLead)
	} else if m.late() {
		return start, fmt.Errorf("this machine was ready %.1f s after t=0: agree on a later start", time.Since(start).Seconds())
	}
	return start, nil
}

func (m *Machine) converge(ctx context.Context) error {
	agreed, deadline := !m.settings.Start.IsZero(), time.Now().Add(settleLimit+leafWarmUp(m.scenario))
	if agreed {
		deadline = m.settings.Start.Add(-max(diskLead, m.settings.WarmUp/diskPart))
		if err := Sleep(ctx, time.Until(m.settings.Start)-m.settings.WarmUp); err != nil {
			return err
		}
	}
	began := time.Now()
	if err := m.each(func(p performer) error { return p.Introduce(ctx) }); err != nil {
		return err
	}
	survey, err := m.awaitSettled(ctx, deadline)
	switch {
	case err != nil:
		return err
	case survey.Settled():
		m.logf("settled in %.1f s: %v", time.Since(began).Seconds(), survey)
		return Sleep(ctx, min(calmAfter(survey), time.Until(deadline)))
	case agreed || survey.Joined == survey.Running:
		// Another machine may be missing, or poor links keep the fleet inexact. The record will show the state that t=0 found.
		m.logf("not settled yet, and going on: %v", survey)
		return nil
	default:
		return fmt.Errorf("the fleet did not settle within %v before the run: %v", settleLimit, survey)
	}
}

// calmAfter is longer on crowded cores, whose gateways have yet to tell one another that their lag is over.
func calmAfter(settled Survey) time.Duration {
	if settled.Running/runtime.NumCPU() >= crowdedCore {
		return crowdedCalmPeriod
	}
	return calmPeriod
}

func (m *Machine) awaitSettled(ctx context.Context, deadline time.Time) (Survey, error) {
	began := time.Now()
	for logged := began; ; {
		survey, err := m.Survey(ctx)
		if err != nil || survey.Settled() || time.Now().After(deadline) {
			return survey, err
		}
		if time.Since(logged) > logPeriod/2 {
			m.logf("warming up, %.0f s: %v", time.Since(began).Seconds(), survey)
			logged = time.Now()
		}
		if err := Sleep(ctx, max(surveyPeriod, surveyRest*time.Duration(survey.Running/runtime.NumCPU()))); err != nil {
			return survey, err
		}
	}
}

// Survey looks at this machine's gateways. It may be called during Play.
func (m *Machine) Survey(ctx context.Context) (total Survey, err error) {
	var mu sync.Mutex
	err = m.each(func(p performer) error {
		survey, err := p.Survey(ctx)
		mu.Lock()
		defer mu.Unlock()
		total.add(survey)
		return err
	})
	return total, err
}

// ErrMishap marks the error of a run that went on to its end and has a record:
// a gateway or worker crashed, or a fault could not be applied.
var ErrMishap = errors.New("the run did not go as written")

// Play plays the scenario with t=0 at start, and ends the record.
func (m *Machine) Play(ctx context.Context, start time.Time) error {
	m.logf("playing %v", m.scenario.Length)
	progressCtx, stopProgress := context.WithCancel(ctx)
	var progress sync.WaitGroup
	progress.Go(func() { m.logProgress(progressCtx, start) })
	err := m.each(func(p performer) error { return p.Play(ctx, start) })
	stopProgress()
	progress.Wait()
	if len(m.settings.Site.Hosts) > 1 {
		// Other machines' last requests may still need these gateways.
		_ = Sleep(ctx, time.Until(start)+m.scenario.Length+record.Patience+instance.DeadlineSlack)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err = errors.Join(err, m.each(func(p performer) error { return p.Finish(ctx) })); err != nil {
		return fmt.Errorf("%w: %w", ErrMishap, err)
	}
	return nil
}

func (m *Machine) logProgress(ctx context.Context, start time.Time) {
	for at := logPeriod; at < m.scenario.Length && Sleep(ctx, time.Until(start)+at) == nil; at += logPeriod {
		if time.Since(start) < at+logPeriod {
			m.logf("at %v of %v", at, m.scenario.Length)
		}
	}
}

func (m *Machine) logf(format string, args ...any) { fmt.Fprintf(m.log, format+"\n", args...) }

// each has all players do a step at once. One that fails does not stop the others.
func (m *Machine) each(step func(performer) error) error {
	errs := make([]error, len(m.players))
	var steps sync.WaitGroup
	for i, player := range m.players {
		steps.Go(func() { errs[i] = step(player) })
	}
	steps.Wait()
	return errors.Join(errs...)
}
