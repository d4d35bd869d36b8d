// Package bench is the project's standing benchmark. Commits are compared by
// it, so its workload and the last five lines of its output must not change.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/judge/verdict"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/runtime/link"
)

// stormPhase is the phase of the scenario whose repair is timed.
const stormPhase = "storm"

// Figures are the benchmark's results.
type Figures struct {
	// Storm is the checked run on real processes.
	Storm               verdict.Result
	IdleBytesPerS       float64
	LookupsPerCPUSecond float64
}

// String returns the figures, one a line: the measure over all answers, and then the
// five that earlier commits print too. A repair that never ended is "never".
func (f Figures) String() string {
	r, repair := f.Storm.Report, "never"
	i := slices.IndexFunc(r.Phases, func(p report.Phase) bool { return p.Name == stormPhase })
	if i >= 0 && r.Phases[i].RepairMS != nil {
		repair = fmt.Sprintf("%.0f", *r.Phases[i].RepairMS)
	}
	var text strings.Builder
	text.WriteString(answerFigures(r))
	fmt.Fprintf(&text, "storm_p99_ms %.0f\n", r.Lookups.StormP99MS)
	fmt.Fprintf(&text, "repair_ms %s\n", repair)
	fmt.Fprintf(&text, "hops_mean %.2f\n", r.Lookups.HopsMean)
	fmt.Fprintf(&text, "idle_bytes_per_gateway_s %.0f\n", f.IdleBytesPerS)
	fmt.Fprintf(&text, "lookups_per_cpu_s %.0f\n", f.LookupsPerCPUSecond)
	return text.String()
}

func answerFigures(r *report.Report) string {
	var text strings.Builder
	fmt.Fprintf(&text, "answers_storm_p99_ms %.0f\n", r.Answers.StormP99MS)
	for _, kind := range r.Answers.Kinds() {
		fmt.Fprintf(&text, "%s_p99_ms %.0f\n", strings.ReplaceAll(kind.Name, " ", "_"), kind.StormP99MS)
	}
	if survivors := r.Answers.Survivors; survivors.Count > 0 { // A district that dies whole has none.
		fmt.Fprintf(&text, "survivors_p99_ms %.0f\nsurvivors_streams %d\n", survivors.P99MS, survivors.Count)
	}
	fmt.Fprintf(&text, "answers_gave_up %d\nanswers_denied %d\n", r.Answers.GaveUp, r.Answers.Denied)
	fmt.Fprintf(&text, "join_p99_ms %.0f\n", r.Joins.P99MS)
	return text.String()
}

// Scenario returns the storm that the benchmark plays.
func Scenario(gateways int, seed uint64) (*scenario.Scenario, error) {
	return generate.New("storm", gateways, seed)
}

// Run measures three fleets with the same ids. One suffers a storm, on real
// processes. Meanwhile one idles on field links, in this process. The last, on
// plain loopback in this process, answers lookups once the others are gone.
func Run(ctx context.Context, gateways int, seed uint64, certified bool, out string, log io.Writer) (f Figures, err error) {
	s, err := Scenario(gateways, seed)
	if err != nil {
		return f, invalid.Mark(err)
	}
	plain, err := startCrowd(s, link.Profile{}, certified)
	if err != nil {
		return f, err
	}
	defer func() { err = errors.Join(err, plain.close()) }()

	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		f.Storm, err = verdict.Play(groupCtx, s, fleet.Settings{Certificates: certified}, out, log)
		return err
	})
	group.Go(func() (err error) {
		f.IdleBytesPerS, err = measureIdle(groupCtx, s, certified)
		return err
	})
	if err := group.Wait(); err != nil {
		return f, err
	}
	f.LookupsPerCPUSecond, err = measureLookups(ctx, plain, seed)
	return f, err
}
