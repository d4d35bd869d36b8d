package report_test

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

const markup = `<script>alert("x")</script>`

func sample() *report.Report {
	traffic := report.Traffic{
		Answers: report.Answers{Waits: report.Waits{Count: 3, StormP99MS: 1500}, Dead: report.Waits{Count: 1, StormP99MS: 2500}},
		Lookups: report.Requests{Count: 3, Timed: 3},
	}
	return &report.Report{
		Run: report.Run{Scenario: markup, Seed: new(uint64(42)), Runner: report.Simulator(3)}, Excuses: map[report.Excuse]int{report.DeniedOnBadLink: 2},
		Gateways: 24, Traffic: traffic, ByTag: map[string]report.Traffic{markup: traffic},
		Violations:      []report.Violation{{Promise: "P8", TimeMS: 1200, Detail: markup}},
		ViolationCounts: map[string]int{"P8": 7},
		Phases:          []report.Phase{{Name: markup}},
		Faults:          []report.FaultMark{{TimeS: 1, Op: "stop", Count: 200}},
		Timeline:        []report.Second{{LiveP99MS: new(10000.0)}, {TimeS: 1}, {TimeS: 2, LiveP99MS: new(1000.0)}},
	}
}

func saved(t *testing.T, r *report.Report, name string) string {
	t.Helper()
	dir := t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestJSONKeepsThePublishedNames(t *testing.T) {
	var top map[string]json.RawMessage
	if err := json.Unmarshal([]byte(saved(t, sample(), "report.json")), &top); err != nil {
		t.Fatal(err)
	}
	for key, parts := range map[string][]string{
		"ok": {"false"}, "gateways": {"24"},
		"violations": {`"promise"`, `"t_ms"`, `"detail"`},
		"lookups":    {`"count"`, `"wrong"`, `"p50_ms"`, `"p99_ms"`, `"storm_p99_ms"`, `"worst_window_found_in_3s"`, `"hops_mean"`, `"hops_max"`},
		"answers":    {`"count"`, `"gave_up"`, `"denied"`, `"p50_ms"`, `"storm_p99_ms"`},
		"ranges":     {`"count"`, `"wrong"`, `"p50_ms"`, `"p99_ms"`, `"storm_p99_ms"`},
		"headline":   {`"storm_p99_ms": 1500`, `"damaged_p99_ms"`, `"live_p99_ms"`, `"gave_up"`, `"false_denials"`, `"violations": 7`, `"join_p99_ms"`, `"repair_ms"`},
		"phases":     {`"name"`, `"repair_ms": null`},
		"peak":       {`"datagrams_per_round"`, `"pointers"`, `"stable_neighbors"`},
	} {
		for _, part := range parts {
			if !strings.Contains(string(top[key]), part) {
				t.Errorf("%s lacks %s", key, part)
			}
		}
	}
}

func TestPageStandsAloneAndKeepsTextAsText(t *testing.T) {
	page := saved(t, sample(), "report.html")
	for _, banned := range []string{"<script", "src=", "href=", "url(", "NaN", "ZgotmplZ"} {
		if strings.Contains(page, banned) {
			t.Errorf("the page holds %s", banned)
		}
	}
	// The line of live ids has a gap for the second with nothing to measure.
	if waits, _, _ := strings.Cut(page, "</svg>"); strings.Count(waits, "stroke:#2F81D6") != 2 || !strings.Contains(waits, ">10s</text>") {
		t.Errorf("the chart of waits lacks its two steps, or its axis:\n%s", waits)
	}
	for _, wanted := range []string{
		"&lt;script&gt;", "broken: P8 (7)", "1 s: 200 × stop", "Not-found is earned", "broken 7 ×<br>from 1.20 s",
		"generated from seed 42; simulator, seed 3", report.DeniedOnBadLink.Meaning(), "dead ids</dt><dd>2.50 s",
	} {
		if !strings.Contains(page, wanted) {
			t.Errorf("the page lacks %s", wanted)
		}
	}
	if page := saved(t, &report.Report{OK: true}, "report.html"); !strings.Contains(page, "all promises held") {
		t.Error("an empty report has no verdict")
	}
}

func TestSummaryEndsWithTheVerdict(t *testing.T) {
	summary := sample().Summary()
	if !strings.HasSuffix(summary, "broken: P8 (7)\n") || !strings.Contains(summary, "storm p99 1.50 s") || !strings.Contains(summary, "exact never") {
		t.Error(summary)
	}
}

func TestAPromiseThatWasNotTriedSaysWhy(t *testing.T) {
	asked := report.Traffic{Lookups: report.Requests{Count: 5, HopsMax: 2}}
	faults := func(ops ...string) (marks []report.FaultMark) {
		for i, op := range ops {
			marks = append(marks, report.FaultMark{TimeS: i, Op: op, Count: 1})
		}
		return marks
	}
	repaired, broken := []report.Second{{}, {TimeS: 1, WrongTables: 3}, {TimeS: 2}}, []report.Second{{}, {TimeS: 1}, {TimeS: 2, WrongTables: 3}}
	for want, r := range map[string]report.Report{
		"P1 P2 P3 P4 P6 P7 P8 P9": {Timeline: repaired},
		"P2 P6 P7 P8 P9":          {Traffic: asked, Timeline: repaired},
		"P6 P7":                   {Traffic: asked, Timeline: repaired, Faults: faults("stop")},
		"P7":                      {Traffic: asked, Timeline: repaired, Faults: faults("partition", "corrupt")},
		"":                        {Traffic: asked, Timeline: repaired, Faults: faults("partition", "heal")},
		"P2 P7":                   {Traffic: asked, Timeline: broken, Faults: faults("partition", "heal")},
		"P2":                      {Traffic: asked, Timeline: broken, Faults: faults("partition", "heal"), ViolationCounts: map[string]int{"P7": 1}},
	} {
		r.Gateways, r.BytesSent = 100, 1
		if got := strings.Join(slices.Sorted(maps.Keys(r.NotTried())), " "); got != want {
			t.Errorf("not tried: got %q, want %q", got, want)
		}
		if got := strings.Count(saved(t, &r, "report.html"), "not tried:"); got != len(strings.Fields(want)) {
			t.Errorf("the page has %d rows that were not tried, for %q", got, want)
		}
	}
}

func TestAVerdictShowsTheRequestsThatGaveUpWithAnExcuse(t *testing.T) {
	r := report.Report{OK: true}
	r.Answers.Count, r.Answers.GaveUp = 900, 7
	if got, want := r.Verdict(), "all promises held; 7 of 900 requests gave up"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
