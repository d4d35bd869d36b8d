package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/base"
)

// gatewaysPerWorker is about where a worker's share of a window outweighs the barrier.
const gatewaysPerWorker = 250

// Header describes the simulator's part of a record, which is all of it.
var Header = record.Header{Writer: "sim"}

// longestStall is how long P8 lets a gateway go without the CPU.
const longestStall = 1500 * time.Millisecond

// HeaderFor is Header for a scenario that may have machines, on which a deadline has to wait for its turn.
func HeaderFor(s *scenario.Scenario) record.Header {
	header := Header
	if s.Machines.Gateways > 0 {
		header.DeadlineSlack = longestStall
	}
	return header
}

// Options adjust a run.
type Options struct {
	// If Settings.Workers is zero, Run chooses it to suit the fleet and the machine.
	Settings
	// Attempt is the clients' record.Call.LongestAttempt.
	Attempt time.Duration
	// Mischief begins at t=0, like any fault.
	Mischief Mischief
	// Progress, if set, is told how far a long run has got, every few seconds of wall time.
	Progress func(text string)
	// Log, if set, is shown each event as it is recorded.
	Log func(record.Event)
	// Tap, if set, watches the run from inside.
	Tap Tap
	// Equip, if set, is shown each gateway before any has started.
	Equip func(*Node)
}

// Summary is what a run cost, and what the gateways did from t=0 on.
type Summary struct {
	Workers int
	// WarmUp and Played are simulated time before and after t=0; the others are wall time.
	WarmUp, Played         time.Duration
	WarmUpWall, PlayedWall time.Duration
	Meter                  Meter
	Counters               base.Counters
	// Load has the highest figures of any machine.
	Load Load
}

func (s Summary) String() string {
	text := fmt.Sprintf("simulated %.0f s in %.1f s (%.2fx real time; workers: %d), after a warm-up of %.0f s in %.1f s\n"+
		"%d datagrams, %d bytes with headers, %d timer wake-ups\ncore counters: %+v",
		s.Played.Seconds(), s.PlayedWall.Seconds(), s.Played.Seconds()/s.PlayedWall.Seconds(), s.Workers,
		s.WarmUp.Seconds(), s.WarmUpWall.Seconds(), s.Meter.Datagrams, s.Meter.PacketBytes, s.Meter.Wakeups, s.Counters)
	for why, count := range s.Counters.Holds {
		if count > 0 {
			text += fmt.Sprintf("\nholds for %v: %d", base.HoldReason(why), count)
		}
	}
	if s.Load.Busy > 0 {
		text += fmt.Sprintf("\nthe busiest core was %.0f%% busy, and the longest wait for a turn was %v",
			100*s.Load.Busy.Seconds()/s.Played.Seconds(), s.Load.LongestStall.Round(time.Millisecond))
	}
	return text
}

// Run plays a whole scenario into out, and closes out.
func Run(ctx context.Context, s *scenario.Scenario, options Options, out *record.Writer) (Summary, error) {
	if options.Workers == 0 {
		options.Workers = max(1, min(runtime.GOMAXPROCS(0), len(s.Fleet)/gatewaysPerWorker))
	}
	began := time.Now()
	p, err := NewPlayer(s, options, out)
	if err != nil {
		return Summary{}, errors.Join(err, out.Close(0))
	}
	summary := Summary{Workers: options.Workers, WarmUp: p.world.epoch, WarmUpWall: time.Since(began)}
	before := p.world.Counters()

	began = time.Now()
	err = p.Play(ctx)
	summary.Played, summary.PlayedWall = p.Now(), time.Since(began)
	summary.Meter, summary.Counters = p.world.Meter(), combine(p.world.Counters(), before, -1)
	for _, m := range p.machines {
		summary.Load = Load{max(summary.Load.Busy, m.Load().Busy), max(summary.Load.LongestStall, m.Load().LongestStall)}
	}
	return summary, errors.Join(err, p.Close())
}

// RunInMemory is Run with a record that never touches a disk.
func RunInMemory(ctx context.Context, s *scenario.Scenario, options Options) (*record.Part, Summary, error) {
	var buffer bytes.Buffer
	summary, err := Run(ctx, s, options, record.NewWriter(&buffer, HeaderFor(s)))
	if err != nil {
		return nil, summary, err
	}
	part, err := record.FromBytes(buffer.Bytes())
	return part, summary, err
}
