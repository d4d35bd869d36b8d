//go:build unix

package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

func TestTheExamplesNameTheReclosersBeforeTheVerdictAndAfterIt(t *testing.T) {
	t.Parallel()
	const examples, feeder = "../../examples/isolate", "0/56"
	built := filepath.Join(t.TempDir(), "isolate")
	must(t, exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", built, examples).Run())

	var agents []*process
	for id := fernmoor.ID(1); id <= 8; id++ {
		args := []string{"--port", "dnp3=20000", "--tag", []string{"switch", "recloser"}[id%2]}
		if id > 1 {
			args = append(args, "--seed", agents[0].Listen)
		}
		agents = append(agents, newProcess(t, nodetest.Key(t)).start(t, id, nil, args...))
	}
	for _, agent := range agents {
		agent.await(t, "GET /readyz", "", "ready")
	}
	var running []*process
	for _, args := range [][]string{{built, "-api", agents[0].API + "," + agents[7].API}, {"python3", examples + "/isolate.py", "-api", agents[0].API}} {
		example := &process{Cmd: exec.CommandContext(t.Context(), args[0], append(args[1:], feeder)...)}
		example.Stdout, example.Stderr = example, example
		must(t, example.Start())
		t.Cleanup(func() {
			_ = example.Wait()
			t.Logf("%s:\n%s", args[0], &example.log)
		})
		example.awaitLog(t, "synced")
		running = append(running, example)
	}

	must(t, agents[4].Process.Kill())
	for _, example := range running {
		for _, want := range []string{"is not answering: read the fault indicator of recloser", "is gone: read the fault indicator of recloser"} {
			for _, recloser := range []fernmoor.ID{3, 7} {
				if line := example.awaitLog(t, want+" "+recloser.String()+", DNP3 at 127.0.0.1:20000"); !strings.HasPrefix(line, fernmoor.ID(5).String()) {
					t.Errorf("%s says %s", example.Path, line)
				}
			}
		}
	}
}
