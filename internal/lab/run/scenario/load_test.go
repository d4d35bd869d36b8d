package scenario_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

const example = "testdata/example"

// edited copies the example, passing each file through edit.
func edited(t *testing.T, edit func(name, text string) string) string {
	t.Helper()
	dir := t.TempDir()
	entries, err := os.ReadDir(example)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(example, entry.Name()))
		if err != nil {
			t.Fatal(err)
		}
		text := edit(entry.Name(), strings.ReplaceAll(string(data), "\r\n", "\n"))
		if err := os.WriteFile(filepath.Join(dir, entry.Name()), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// contents is a scenario in a form that can be compared.
type contents struct {
	scenario.Scenario
	requests []scenario.Request
}

func load(t *testing.T, dir string) contents {
	t.Helper()
	s, err := scenario.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	c := contents{Scenario: *s}
	for request, err := range s.Requests() {
		if err != nil {
			t.Fatal(err)
		}
		c.requests = append(c.requests, request)
	}
	c.Trace = nil
	return c
}

func TestLoadsTheExample(t *testing.T) {
	c := load(t, example)
	for name, pair := range map[string][2]any{
		"sizes":  {[]int{len(c.Fleet), len(c.Groups["north"]), len(c.Pointers), len(c.requests), c.Slots}, []int{24, 8, 23, 118, 26}},
		"link":   {c.Links["field"], scenario.FieldLink()},
		"phases": {[]*time.Duration{c.Phases[0].ConvergedBy, c.Phases[1].ConvergedBy}, []*time.Duration{nil, new(116 * time.Second)}},
		"cold":   {c.Cold, true},
		"range": {c.requests[2], scenario.Request{
			Row: 2, At: 2 * time.Second, Origin: 0x0202000000000004, IsRange: true, Range: skipplus.Prefix(0x0102<<48, 16), Tag: "feeder",
		}},
		"planted": {c.Faults[1].Pointers[1], scenario.Planted{Pointer: scenario.Pointer{ID: 0x0101000000000004, Slot: 9}, WrongBits: true}},
		"start": {c.Faults[4], scenario.Fault{
			At: 26 * time.Second, Op: scenario.OpStart, ID: 0x0202000000000001, Slot: 24,
			Seeds: []scenario.Slot{0}, Disk: scenario.DiskEmpty, Clock: scenario.ClockRight,
		}},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%s: got %+v, want %+v", name, pair[0], pair[1])
		}
	}
}

func TestFilesAsPeopleSaveThemReadLikeCleanOnes(t *testing.T) {
	for name, edit := range map[string]func(name, text string) string{
		"BOM and CRLF": func(_, text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
		"UTF-16": func(_, text string) string {
			encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return encoded
		},
		"unknown fields, spaces and empty rows": func(name, text string) string {
			if filepath.Ext(name) != ".csv" {
				return strings.Replace(text, "{", "\n"+`{"remark": [1], `, 1) + "\n\n"
			}
			return "remark, " + strings.ReplaceAll(strings.TrimSpace(text), "\n", " \n\"a, b\", ") + "\n,,,\n\n"
		},
	} {
		if !reflect.DeepEqual(load(t, edited(t, edit)), load(t, example)) {
			t.Errorf("%s changes the scenario", name)
		}
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	for _, c := range []struct{ file, old, new, want string }{
		{"manifest.json", `"addr_slots": 26`, `"addr_slots": "26"`, "manifest.json:3: addr_slots: cannot be a JSON string"},
		{"manifest.json", `"length_s": 120,`, ``, "manifest.json: length_s: is missing"},
		{"manifest.json", `"length_s": 120,`, `"length_s": 120, "budget": 7,`, "budget: 7 is not from 8 to 65536"},
		{"manifest.json", `"length_s": 120,`, `"length_s": 120, "round_ms": 0,`, "round_ms: 0 is not from 1 to 1000"},
		{"manifest.json", `"loss": 0.005`, `"loss": 5`, "links.field.loss: 5 is not between 0 and 1"},
		{"manifest.json", `"delay_ms": 20,`, `"delay_ms": 20`, "manifest.json:7: invalid character"},
		{"manifest.json", `"length_s": 120,`, `"length_s": 120, "machines": {"gateways": 0},`, "machines.gateways: must be at least 1"},
		{"manifest.json", `"length_s": 120,`, `"length_s": 120, "machines": {"gateways": 6, "speed": 0},`, "machines.speed: 0 is not from"},
		{"faults.jsonl", `"op": "heal"`, `"op": "steal", "share": 0.5`, `faults.jsonl:4: op: a steal needs "machines"`},
		{"fleet.csv", ",addr,", ",address,", `fleet.csv:1: no column "addr"`},
		{"fleet.csv", "0101000000000002,1", "0101000000000001,1", "fleet.csv:3: id: 0101000000000001 is listed twice"},
		{"fleet.csv", "0101000000000002,1", "1.01E+14,1", `fleet.csv:3: id: id "1.01E+14" holds '.'`},
		{"fleet.csv", "field,1,up", "radio,1,up", `fleet.csv:3: link: "radio" is not among the links`},
		{"fleet.csv", "field,1,up", "field,0,up", "fleet.csv:3: addr: 0101000000000001 is up at slot 0 too"},
		{"fleet.csv", "field,1,up", "field,26,up", "fleet.csv:3: addr: there is no slot 26"},
		{"groups.csv", "north,0101000000000002", "north,77", "groups.csv:3: id: gateway 0000000000000077 is not in fleet.csv"},
		{"pointers.csv", ",13\n", ",1.5\n", "pointers.csv:2: addr: 1.5 is not a whole number"},
		{"trace.csv", "\n2000,", "\n500,", "trace.csv:4: t_ms: 500 comes after 1000"},
		{"trace.csv", "\n2000,", "\nNaN,", "trace.csv:4: t_ms: NaN is not between"},
		{"trace.csv", "\n2000,", "\n120001,", "trace.csv:4: t_ms: 120001 is past the end"},
		{"trace.csv", "range,0102000000000000", "range,0202000000000000", "trace.csv:4: hi: 0102ffffffffffff is below lo"},
		{"faults.jsonl", `"op": "heal"`, `"op": "mend"`, `faults.jsonl:4: op: "mend" is not one of`},
		{"faults.jsonl", `"north"`, `"south"`, `faults.jsonl:3: group: group "south" is not in groups.csv`},
		{"faults.jsonl", `"addr": 24, `, ``, "faults.jsonl:5: addr: is missing"},
	} {
		dir := edited(t, func(name, text string) string {
			if name == c.file {
				return strings.Replace(text, c.old, c.new, 1)
			}
			return text
		})
		if _, err := scenario.Load(dir); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}

func TestSavingReplacesAnEarlierScenario(t *testing.T) {
	s, err := scenario.Load(example)
	if err != nil {
		t.Fatal(err)
	}
	dir, want := t.TempDir(), load(t, example)
	for range 2 {
		if err := s.Save(dir); err != nil {
			t.Fatal(err)
		}
		if got := load(t, dir); !reflect.DeepEqual(got, want) {
			t.Errorf("with cold %v, saving changes the scenario", want.Cold)
		}
		s.Cold, s.Pointers, want.Cold, want.Pointers = false, nil, false, nil
	}
}

func TestAGatewayMayHaveItsOwnBudget(t *testing.T) {
	withSettings := func(cells string) string {
		return edited(t, func(name, text string) string {
			if name == "manifest.json" {
				return strings.Replace(text, "{", `{"budget": 16,`, 1)
			}
			return strings.NewReplacer("at_start", "at_start,budget,round_ms", "field,1,up", "field,1,up,"+cells).Replace(text)
		})
	}
	c := load(t, withSettings("8,1000"))
	got := [2]scenario.Budget{c.BudgetOf(c.Fleet[0]), c.BudgetOf(c.Fleet[1])}
	if want := [2]scenario.Budget{
		{Round: 100 * time.Millisecond, Datagrams: 16, Bytes: 5000}, {Round: time.Second, Datagrams: 8, Bytes: 2500},
	}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	if _, err := scenario.Load(withSettings("7,")); err == nil || !strings.Contains(err.Error(), "fleet.csv:3: budget: 7 is not from 8") {
		t.Errorf("a budget of 7: %v", err)
	}
}
