package verdict

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

var testPlan = Plan{
	Start: time.Unix(1_900_000_000, 0).UTC(), Names: []string{"ash", "elm"},
	Site: layout.Site{Hosts: []netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")}},
}

func readLines(t *testing.T, text string) ([]outsideFault, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "outside.jsonl")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return readOutside(path, testPlan, time.Minute)
}

func TestOutsideFaultsAreReadInTimeOrder(t *testing.T) {
	got, err := readLines(t, "\ufeff"+`{"at": 1900000020.5, "op": "stop", "hosts": ["10.0.0.2"], "uncertainty_ms": 0}`+"\r\n\r\n"+
		`{"at": "2030-03-17T17:46:50Z", "op": "block", "hosts": ["elm"], "to": ["ash"], "uncertainty_ms": 250}`)
	want := []outsideFault{
		{op: scenario.OpBlock, at: 10 * time.Second, uncertainty: 250 * time.Millisecond, machines: []int{1}, to: []int{0}},
		{op: scenario.OpStop, at: 20500 * time.Millisecond, machines: []int{1}},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestBadOutsideFaultsNameTheirCause(t *testing.T) {
	for line, want := range map[string]string{
		`{"at": 1900000001, "op": "stop", "hosts": ["oak"], "uncertainty_ms": 1}`:  `host "oak"`,
		`{"at": 1900000001, "op": "stop", "hosts": ["ash"]}`:                       "uncertainty_ms",
		`{"at": 1900000001, "op": "melt", "hosts": ["ash"], "uncertainty_ms": 1}`:  `op "melt"`,
		`{"at": 1900000001, "op": "block", "hosts": ["ash"], "uncertainty_ms": 1}`: `"to"`,
		`{"at": 1900000001, "op": "stop", "host": "ash", "uncertainty_ms": 1}`:     `unknown field "host"`,
		`{"at": 1900000061, "op": "stop", "hosts": ["ash"], "uncertainty_ms": 1}`:  "the run lasted",
		`{"at": "noon", "op": "stop", "hosts": ["ash"], "uncertainty_ms": 1}`:      `time "noon"`,
	} {
		if _, err := readLines(t, line); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("%s: got %v, want an error with %q", line, err, want)
		}
	}
}

func TestRecordsOfDifferentRunsAreNotMixed(t *testing.T) {
	first, second, later := t.TempDir(), t.TempDir(), testPlan
	later.Start = later.Start.Add(time.Second)
	if err := errors.Join(testPlan.Save(first, 0), testPlan.Save(first, 1), later.Save(second, 1)); err != nil {
		t.Fatal(err)
	}
	if later.Save(first, 0) == nil {
		t.Error("a later run took the folder of an earlier one")
	}
	if _, _, err := readPlan(first, second); err == nil {
		t.Error("records with different start times were merged")
	}
}
