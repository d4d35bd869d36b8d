//go:build unix

package main

import (
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
)

func TestAnAgentThatKeepsDyingSaysSo(t *testing.T) {
	t.Parallel()
	dir := newProcess(t, fernmoor.Key{1}).dir
	for i, run := range []struct {
		warns  bool
		endsBy syscall.Signal
	}{
		{false, syscall.SIGKILL},
		{false, syscall.SIGKILL},
		{false, syscall.SIGKILL},
		{true, syscall.SIGKILL},
		{true, syscall.SIGTERM},
		{false, syscall.SIGTERM},
	} {
		p := (&process{dir: dir}).start(t, 0xa, nil)
		for request, warning := range map[string]string{
			"GET /v1/status": `"code":"crash_loop"`,
			"GET /metrics":   `fernmoor_warning{code="crash_loop"} 1`,
		} {
			if code, body := send(plainClient, p.request(t, request, "")); code != 200 || strings.Contains(body, warning) != run.warns {
				t.Errorf("run %d: %s should warn: %t; got %d %s", i+1, request, run.warns, code, body)
			}
		}
		must(t, p.Process.Signal(run.endsBy))
		_ = p.Wait()
	}
}
