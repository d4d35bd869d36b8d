package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestJamsAndOverloadRefuseBadFlags(t *testing.T) {
	out := t.TempDir()
	for want, args := range map[string][]string{
		"at least 1":        {"jams", "--runs", "0"},
		"need --runs 1":     {"jams", "--write", out},
		"--capacity must":   {"jams", "--runs", "1", "--capacity", "NaN"},
		"--out is needed":   {"overload"},
		"--gateways must":   {"overload", "--out", out, "--gateways", "5"},
		"--absent must":     {"overload", "--out", out, "--absent", "2"},
		"no such file or d": {"overload", "--out", out, "--base", out},
	} {
		if code, output := executeForTest(t, args...); code != exitBadInput || !strings.Contains(output, want) {
			t.Errorf("%v: exit %d with %q, want %d with %q", args, code, output, exitBadInput, want)
		}
	}
}

func TestOverloadPlotsAnotherBuildBesideItsOwn(t *testing.T) {
	earlier, out := filepath.Join(t.TempDir(), "earlier"), t.TempDir()
	for _, flags := range [][]string{{"--out", earlier}, {"--out", out, "--base", earlier}} {
		if code, output := executeForTest(t, append([]string{"overload", "--gateways", "30", "--capacity", "5"}, flags...)...); code != 0 || !strings.Contains(output, "storm") {
			t.Fatalf("exit %d with %q", code, output)
		}
	}
	if svg, err := os.ReadFile(filepath.Join(out, plotFile)); err != nil || !strings.Contains(string(svg), "earlier, storm") {
		t.Errorf("the plot lacks the other build: %v", err)
	}
}
