package bench

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/judge/verdict"
)

func TestWorkloadIsThatOfTheFirstVersion(t *testing.T) {
	const first = "60c6d3c6aaa6dcd6"
	s, err := Scenario(1000, 1)
	if err != nil {
		t.Fatal(err)
	}
	s.Name, s.Seed = "", 0 // They are labels, and no part of the workload.
	dir, hash := t.TempDir(), sha256.New()
	if err := s.Save(dir); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"manifest.json", "fleet.csv", "faults.jsonl", "trace.csv"} {
		content, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		// The first version had no columns for a gateway's own settings, which the storm leaves empty.
		hash.Write([]byte(strings.NewReplacer(",round_ms,budget\n", "\n", ",,\n", "\n").Replace(string(content))))
	}
	if got := fmt.Sprintf("%x", hash.Sum(nil)[:8]); got != first {
		t.Errorf("the storm's digest is %s, not %s: figures would no longer compare with earlier commits'", got, first)
	}
}

func TestOutputIsThatOfTheFirstVersion(t *testing.T) {
	r := &report.Report{Phases: []report.Phase{{Name: "calm", RepairMS: new(1.0)}, {Name: "storm", RepairMS: new(7826.6)}}}
	r.Lookups.StormP99MS, r.Lookups.HopsMean = 2461.2, 3.531
	r.Answers.StormP99MS = 8100
	figures := Figures{Storm: verdict.Result{Report: r}, IdleBytesPerS: 131.4, LookupsPerCPUSecond: 19870}
	const want = "storm_p99_ms 2461\nrepair_ms 7827\nhops_mean 3.53\nidle_bytes_per_gateway_s 131\nlookups_per_cpu_s 19870\n"
	if got := figures.String(); !strings.HasSuffix(got, "\n"+want) || !strings.HasPrefix(got, "answers_storm_p99_ms 8100\n") {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestTheMixedStormsFiguresHaveNamesOfTheirOwn(t *testing.T) {
	r := new(report.Report)
	r.Answers.DamagedFeeders.StormP99MS, r.Joins.P99MS = 6200, 7100
	got := Mixed{verdict.Result{Report: r}}.Figures()
	if !strings.Contains(got, "\nmixed_damaged_feeders_p99_ms 6200\n") || !strings.HasSuffix(got, "\nmixed_join_p99_ms 7100\n") ||
		strings.Count(got, "mixed_") != strings.Count(got, "\n") {
		t.Errorf("got\n%s", got)
	}
}
