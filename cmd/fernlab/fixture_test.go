package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
)

// patience only keeps a broken test from hanging.
const patience = time.Minute

// programs is a folder with fernlab and fernmoor, built from this tree.
type programs string

func buildPrograms(t *testing.T) programs {
	t.Helper()
	dir := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", dir, ".", "../fernmoor").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return programs(dir)
}

// running is a fernlab process, which ends with its test at the latest.
type running struct {
	*exec.Cmd

	output lockedBuffer
}

func (p programs) start(t *testing.T, args ...string) *running {
	t.Helper()
	r := &running{Cmd: exec.CommandContext(t.Context(), filepath.Join(string(p), "fernlab"), args...)}
	r.Stdout, r.Stderr, r.Env = &r.output, &r.output, append(os.Environ(), "TMPDIR="+t.TempDir())
	if err := r.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("%v wrote:\n%s", args, r.output.String())
		}
	})
	return r
}

func (r *running) succeed(t *testing.T) {
	t.Helper()
	if err := r.Wait(); err != nil {
		t.Fatalf("%v: %v\n%s", r.Args[1:], err, r.output.String())
	}
}

func (r *running) kill(t *testing.T) {
	t.Helper()
	if err := r.Process.Kill(); err != nil || !errors.As(r.Wait(), new(*exec.ExitError)) {
		t.Fatalf("%v had already ended: %v\n%s", r.Args[1:], err, r.output.String())
	}
}

type lockedBuffer struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.String()
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	ticker := time.NewTicker(20 * time.Millisecond)
	defer ticker.Stop()
	for began := time.Now(); !holds(); <-ticker.C {
		if time.Since(began) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func readReport(t *testing.T, out string) (r report.Report) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err = errors.Join(err, json.Unmarshal(content, &r)); err != nil {
		t.Fatal(err)
	}
	return r
}

func readRequests(t *testing.T, out string) (requests []record.Request) {
	t.Helper()
	parts, err := record.Open(out)
	for _, part := range parts {
		err = errors.Join(err, part.EachRequest(func(request record.Request) { requests = append(requests, request) }))
	}
	if err != nil {
		t.Fatal(err)
	}
	return requests
}
