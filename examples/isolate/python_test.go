package main

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
)

// runPython starts the example at an agent that gives some lines for each path, and checks what it prints first.
func runPython(t *testing.T, answers map[string]string, wanted ...string) {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("python3 is not on PATH")
	}
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintln(w, answers[r.URL.Path])
	}))
	t.Cleanup(agent.Close)
	example := exec.CommandContext(t.Context(), python, "isolate.py", "--api", agent.Listener.Addr().String(), "0/0")
	output, _ := example.StdoutPipe()
	if err := example.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = example.Wait() })
	lines := bufio.NewScanner(output)
	for _, want := range wanted {
		if lines.Scan(); !strings.Contains(lines.Text(), want) {
			t.Fatalf("got %q, want %q", lines.Text(), want)
		}
	}
}

func TestThePythonExampleSaysWhenItsWatchHasEnded(t *testing.T) {
	runPython(t, map[string]string{"/v1/watch": `{"event":"synced"}
{"event":"error","reason":"the gateway is stopping"}`}, "synced", "cannot be seen")
}

func TestThePythonExamplePassesOverARecloserWithNoAddress(t *testing.T) {
	runPython(t, map[string]string{
		"/v1/watch": `{"event":"synced"}
{"event":"down","gateway":{"id":"3"},"reason":"silent"}`,
		"/v1/gateways": `{"state":"up","gateway":{"id":"1","address":"10.0.0.1:7470","ports":{"dnp3":20000}}}
{"state":"up","gateway":{"id":"2","address":"","ports":{"dnp3":20000}}}
{"state":"down","id":"3"}
{"status":"complete"}`,
	}, "synced", "recloser 1, DNP3 at 10.0.0.1:20000")
}
