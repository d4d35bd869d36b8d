// Package cost measures what agents cost their machine, and how long they keep a client waiting.
// It drives them only from outside, so it can be pointed at any build of fernmoor.
package cost

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/generate"
	"fernmoor.example/fernmoor/internal/lab/scenario"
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

// Figures are one program's results.
type Figures struct {
	Program string
	// Start is an agent's cost until its API answers.
	Start time.Duration
	// Field and Plain are under field load: on field links, which the agents imitate themselves, and on bare loopback.
	Field, Plain Window
	// Lookups is on bare loopback, from uniform origins to uniform targets.
	Lookups Window
}

// Window is what a fleet spent and answered in a stretch of time.
type Window struct {
	Usage
	AgentSeconds float64
	Datagrams    uint64
	// Answered counts definite answers, and Refused the rest.
	Answered, Refused int
}

// Measure runs a fleet of each program, all at the same time, so that they suffer the same noise.
func Measure(ctx context.Context, programs []string, gateways int, seed uint64, window time.Duration) ([]Figures, error) {
	if window <= 0 || window > MaxWindow {
		return nil, invalid.Errorf("window %s is not above 0 and up to %s", window, MaxWindow)
	}
	s, err := generate.New("faultless", gateways, seed)
	if err != nil {
		return nil, invalid.Mark(err)
	}
	var field []scenario.Request
	for request, err := range s.Requests() {
		if err != nil {
			return nil, err
		}
		if request.At < window {
			field = append(field, request)
		}
	}
	lookups := uniformLookups(s.Members(scenario.GroupAll), seed, window/3)

	all := make([]Figures, len(programs))
	group, ctx := errgroup.WithContext(ctx)
	for i, program := range programs {
		group.Go(func() (err error) {
			if all[i], err = measure(ctx, program, s, min(settle, 2*window), field, lookups); err != nil {
				return fmt.Errorf("%s: %w", program, err)
			}
			return nil
		})
	}
	return all, group.Wait()
}

func measure(ctx context.Context, program string, s *scenario.Scenario, pause time.Duration, field, lookups []scenario.Request) (f Figures, err error) {
	a := &agents{}
	defer func() { err = a.stop(err) }()
	if f.Start, err = a.start(ctx, program, s); err != nil {
		return f, err
	}
	f.Program = program
	if f.Field, err = a.play(ctx, scenario.FieldLink(), pause, field); err != nil {
		return f, err
	}
	if f.Plain, err = a.play(ctx, scenario.Link{}, time.Second, field); err != nil {
		return f, err
	}
	f.Lookups, err = a.play(ctx, scenario.Link{}, 0, lookups)
	return f, err
}

func uniformLookups(ids []skipplus.ID, seed uint64, length time.Duration) (requests []scenario.Request) {
	random := rand.New(rand.NewPCG(seed, 0))
	for at := time.Duration(0); at < length; at += time.Second / time.Duration(lookupsPerGatewayS*len(ids)) {
		origin, target := ids[random.IntN(len(ids))], ids[random.IntN(len(ids))]
		requests = append(requests, scenario.Request{At: at, Origin: origin, Range: skipplus.Range{From: target, To: target}})
	}
	return requests
}

// Print writes a table with a column for each program.
func Print(out io.Writer, all []Figures) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(name, format string, value func(Figures) any) {
		fmt.Fprint(table, name)
		for _, f := range all {
			fmt.Fprintf(table, "\t"+format, value(f))
		}
		fmt.Fprintln(table)
	}
	row("program", "%s", func(f Figures) any { return f.Program })
	row("start_cpu_ms", "%.1f", func(f Figures) any { return scenario.Millis(f.Start) })
	row("most_resident_mib", "%.1f", func(f Figures) any { return float64(f.Lookups.MostResidentBytes) / (1 << 20) })
	row("refused", "%d", func(f Figures) any { return f.Field.Refused + f.Plain.Refused + f.Lookups.Refused })
	row("calm_datagrams_per_s", "%.1f", func(f Figures) any { return float64(f.Field.Datagrams) / f.Field.AgentSeconds })
	row("calm_wakeups_per_s", "%.1f", func(f Figures) any { return float64(f.Field.Wakeups) / f.Field.AgentSeconds })
	row("calm_plain_cpu_us_per_s", "%.0f", func(f Figures) any { return float64(f.Plain.CPU.Microseconds()) / f.Plain.AgentSeconds })
	row("calm_cpu_us_per_s", "%.0f", func(f Figures) any { return float64(f.Field.CPU.Microseconds()) / f.Field.AgentSeconds })
	row("http_lookups_per_cpu_s", "%.0f", func(f Figures) any { return float64(f.Lookups.Answered) / f.Lookups.CPU.Seconds() })
	return table.Flush()
}
