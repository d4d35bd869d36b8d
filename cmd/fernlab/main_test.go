package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func executeForTest(t *testing.T, args ...string) (code int, output string) {
	t.Helper()
	var buffer lockedBuffer
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	return execute(t.Context(), root), buffer.String()
}

func TestBadUsageExitsWithItsCause(t *testing.T) {
	out := t.TempDir()
	for want, args := range map[string][]string{
		"unknown command":    {"fly"},
		"unknown flag":       {"run", everyFault, "--fast"},
		`"out" not set`:      {"run", everyFault},
		"manifest.json":      {"run", out, "--out", out},
		"must be at least 1": {"run", everyFault, "--out", out, "--per-process", "-1"},
		"[per-process sim]":  {"run", everyFault, "--out", out, "--per-process", "2", "--sim"},
		"need --sim":         {"run", everyFault, "--out", out, "--ipv6"},
		"choose from":        {"generate", "drizzle", "--out", out},
		"at least 2":         {"up", "--gateways", "1"},
		"'fernlab play'":     {"merge", everyFault, out, "--out", out},
		`time "soon"`:        {"play", everyFault, "--hosts", "127.0.0.1", "--host", "127.0.0.1", "--start", "soon", "--key-file", "none", "--out", out},
	} {
		if code, output := executeForTest(t, args...); code != exitBadInput || !strings.Contains(output, want) {
			t.Errorf("%v: exit %d with %q, want %d with %q", args, code, output, exitBadInput, want)
		}
	}
}

func TestGeneratedScenarioRuns(t *testing.T) {
	dir, out := t.TempDir(), t.TempDir()
	for _, args := range [][]string{{"generate", "storm", "--gateways", "30", "--out", dir}, {"run", dir, "--sim", "--out", out}} {
		if code, output := executeForTest(t, args...); code != 0 {
			t.Fatalf("%v: exit %d\n%s", args, code, output)
		}
	}
	if r := readReport(t, out); !r.OK || r.Gateways != 30 || r.Lookups.Count == 0 {
		t.Errorf("the report says:\n%s", r.Summary())
	}
}

func TestBrokenPromiseExitsWithOne(t *testing.T) {
	dir := t.TempDir()
	if code, output := executeForTest(t, "generate", "start-line", "--gateways", "30", "--out", dir); code != 0 {
		t.Fatal(output)
	}
	// No fleet gets from a line to SKIP+ in less than one trip over a link.
	writeFile(t, dir, "manifest.json", `{"length_s": 40, "addr_slots": 100, "links": {"field": {"delay_ms": 20}},
		"phases": [{"name": "build", "from_ms": 0, "to_ms": 40000, "last_fault_ms": 0, "converged_by_ms": 10}]}`)
	if code, output := executeForTest(t, "run", dir, "--sim", "--out", filepath.Join(dir, "out")); code != exitBroken || !strings.Contains(output, "broken: target") {
		t.Errorf("exit %d\n%s", code, output)
	}
}
