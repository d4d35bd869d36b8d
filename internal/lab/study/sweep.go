package study

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"fernmoor.example/fernmoor/internal/lab/check"
	"fernmoor.example/fernmoor/internal/lab/report"
	"fernmoor.example/fernmoor/internal/lab/scenario"
	"fernmoor.example/fernmoor/internal/lab/sim"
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
	part, _, err := sim.RunInMemory(ctx, s, options)
	if errors.Is(err, sim.ErrNoWarmUp) {
		unplayed := report.New(s)
		unplayed.Fail(report.Violation{Promise: "P2", Kind: report.Unrepaired, Detail: err.Error()})
		return Outcome{t, unplayed}, nil
	}
	if err != nil {
		return Outcome{}, err
	}
	verdict, err := check.Run(s, part)
	if err == nil {
		verdict.Run.Runner = report.Simulator(t.Seed)
	}
	return Outcome{t, verdict}, err
}

// columns are the figures of the sweep's table. Higher is worse in each.
var columns = []struct {
	title, format string
	value         func(*report.Report) float64
}{
	{"storm p99 ms", "%.0f", func(r *report.Report) float64 { return r.Answers.StormP99MS }},
	{"live", "%.0f", func(r *report.Report) float64 { return r.Answers.Live.StormP99MS }},
	{"dead", "%.0f", func(r *report.Report) float64 { return r.Answers.Dead.StormP99MS }},
	{"absent", "%.0f", func(r *report.Report) float64 { return r.Answers.Absent.StormP99MS }},
	{"whole", "%.0f", func(r *report.Report) float64 { return r.Answers.WholeFeeders.StormP99MS }},
	{"damaged", "%.0f", func(r *report.Report) float64 { return r.Answers.DamagedFeeders.StormP99MS }},
	{"gave up", "%.0f", func(r *report.Report) float64 { return float64(r.Answers.GaveUp) }},
	{"denied", "%.0f", func(r *report.Report) float64 { return float64(r.Answers.Denied) }},
	{"excused", "%.0f", excused},
	{"live p50", "%.0f", func(r *report.Report) float64 { return r.Answers.Live.P50MS }},
	{"range p50", "%.0f", func(r *report.Report) float64 { return r.Ranges.P50MS }},
	{"hops", "%.2f", func(r *report.Report) float64 { return r.Lookups.HopsMean }},
	{"max", "%.0f", func(r *report.Report) float64 { return float64(r.Lookups.HopsMax) }},
	{"repair s", "%.1f", slowestRepair},
	{"join p99", "%.0f", func(r *report.Report) float64 { return r.Joins.P99MS }},
	{"MB sent", "%.1f", func(r *report.Report) float64 { return float64(r.BytesSent) / 1e6 }},
	{"peak/round", "%.0f", func(r *report.Report) float64 { return float64(r.Peak.DatagramsPerRound) }},
	{"pointers", "%.0f", func(r *report.Report) float64 { return float64(r.Peak.Pointers) }},
	{"false evictions", "%.0f", func(r *report.Report) float64 { return float64(r.Evictions.OfTheLiving) }},
}

func excused(r *report.Report) (total float64) {
	for _, count := range r.Excuses {
		total += float64(count)
	}
	return total
}

// slowestRepair is infinite if a repair that was due never ended. Other phases that do not end exact were not meant to.
func slowestRepair(r *report.Report) float64 {
	unrepaired := slices.ContainsFunc(r.Violations, func(v report.Violation) bool { return v.Kind == report.Unrepaired })
	return worst(r.Phases, func(phase report.Phase) float64 {
		switch {
		case phase.RepairMS != nil:
			return *phase.RepairMS / 1000
		case unrepaired:
			return math.Inf(1)
		default:
			return 0
		}
	})
}

// WriteSweep writes a row for each scenario and size, with the worst of each figure over the seeds.
func WriteSweep(out io.Writer, outcomes []Outcome) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "scenario\tgateways\tpassed\t")
	for _, column := range columns {
		fmt.Fprint(table, column.title, "\t")
	}
	fmt.Fprintln(table, "  violations")
	for _, group := range bySeeds(outcomes, func(o Outcome) Trial { return o.Trial }) {
		passed, violations := tally(group)
		fmt.Fprintf(table, "%s\t%d\t%d/%d\t", group[0].Scenario, group[0].Gateways, passed, len(group))
		for _, column := range columns {
			if value := worst(group, func(o Outcome) float64 { return column.value(o.Report) }); math.IsInf(value, 1) {
				fmt.Fprint(table, "never\t")
			} else {
				fmt.Fprintf(table, column.format+"\t", value)
			}
		}
		fmt.Fprintln(table, " ", violations)
	}
	return table.Flush()
}

func tally(outcomes []Outcome) (passed int, violations string) {
	counts := map[string]int{}
	for _, o := range outcomes {
		if o.Report.OK {
			passed++
		}
		for promise, count := range o.Report.ViolationCounts {
			counts[promise] += count
		}
	}
	var texts []string
	for _, promise := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprintf("%s:%d", promise, counts[promise]))
	}
	return passed, cmp.Or(strings.Join(texts, " "), "none")
}
