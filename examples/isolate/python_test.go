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

func TestThePythonExampleSaysWhenItsWatchHasEnded(t *testing.T) {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("python3 is not on PATH")
	}
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, `{"event":"synced"}`+"\n"+`{"event":"error","reason":"the gateway is stopping"}`)
	}))
	t.Cleanup(agent.Close)
	example := exec.CommandContext(t.Context(), python, "isolate.py", "--api", agent.Listener.Addr().String(), "0/0")
	output, _ := example.StdoutPipe()
	if err := example.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = example.Wait() })
	lines := bufio.NewScanner(output)
	for _, want := range []string{"synced", "cannot be seen"} {
		if lines.Scan(); !strings.Contains(lines.Text(), want) {
			t.Fatalf("got %q, want %q", lines.Text(), want)
		}
	}
}
