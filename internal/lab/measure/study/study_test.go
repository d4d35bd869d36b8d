package study

import (
	"context"
	"encoding/xml"
	"errors"
	"math"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

func TestASweepChecksEveryTrial(t *testing.T) {
	trials, shown := Trials([]string{"start-line", "storm"}, []int{10, 30}, 5, 2), 0
	outcomes, err := Sweep(t.Context(), trials, 1<<30, func(Outcome) { shown++ })
	if err != nil || shown != len(trials) {
		t.Fatalf("%d of %d shown, %v", shown, len(trials), err)
	}
	for i, o := range outcomes {
		if o.Trial != trials[i] || o.Report.Gateways != o.Gateways || o.Report.Lookups.Count == 0 || !o.Report.OK {
			t.Errorf("%v gave %v:\n%s", trials[i], o.Trial, o.Report.Summary())
		}
	}
}

func TestTheSweepTableShowsTheWorstSeed(t *testing.T) {
	good, bad := &report.Report{OK: true}, &report.Report{ViolationCounts: map[string]int{"P8": 2, "P1": 1}}
	good.Answers.StormP99MS, bad.Answers.StormP99MS = 7770, 3330
	good.Answers.GaveUp, bad.Answers.GaveUp = 400, 21
	bad.ViolationKinds, bad.Phases = map[report.Kind]int{report.Unrepaired: 1}, []report.Phase{{Name: "storm"}}
	var table strings.Builder
	if err := (Table{}).Write(&table, []Outcome{{Trial{Scenario: "storm", Gateways: 10, Seed: 1}, good}, {Trial{Scenario: "storm", Gateways: 10, Seed: 2}, bad}}); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"1/2", "7.77", "421", "never", "P1:1,P8:2"} {
		if !strings.Contains(table.String(), want) {
			t.Errorf("the table lacks %q:\n%s", want, &table)
		}
	}
}

func TestACanceledSweepSaysSo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Sweep(ctx, Trials([]string{"storm"}, []int{10}, 1, 3), 1<<30, func(Outcome) {}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestScalingTimesRepairsAndPlotsThem(t *testing.T) {
	const tooLittleForAny = 1
	repairs, err := Scaling(t.Context(), Trials([]string{"start-line", "start-out-star"}, []int{20, 60}, 1, 1), tooLittleForAny, func(Repair) {})
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range repairs {
		if r.Seconds <= 0 || r.Seconds > 90 || r.Published.Rounds == 0 {
			t.Errorf("%+v", r)
		}
	}
	if line, star := repairs[1], repairs[3]; math.Round(star.HubSeconds/line.HubSeconds) != 59 {
		t.Errorf("hub terms are %g s for a line and %g s for a star of 60", line.HubSeconds, star.HubSeconds)
	}
	var table, plot strings.Builder
	if err := errors.Join(WriteScaling(&table, repairs), WritePlot(&plot, repairs)); err != nil {
		t.Fatal(err)
	}
	if rows := strings.Count(table.String(), "\n"); rows != 1+len(repairs) {
		t.Errorf("the table has %d rows:\n%s", rows, &table)
	}
	if err := xml.Unmarshal([]byte(plot.String()), new(struct{})); err != nil || !strings.Contains(plot.String(), "start-out-star") {
		t.Errorf("the plot is no SVG with a legend: %v", err)
	}
}

func TestTheBoundIsP2s(t *testing.T) {
	if small, large := BoundSeconds(1000), BoundSeconds(60000); math.Abs(small-90) > 0.01 || math.Abs(large-228.3) > 0.1 {
		t.Errorf("got %g s and %g s", small, large)
	}
}
