//go:build unix

package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// Each folder holds the settings, key and data that an agent of that commit left at a power cut, in a fleet of three.
func TestWhatEarlierReleasesStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"f33c28b", "68a61b5", "8ef3dc8"} {
		stored, p := filepath.Join("testdata", "stored", commit), &process{dir: t.TempDir()}
		must(t, os.CopyFS(p.dir, os.DirFS(stored)))
		must(t, os.Chmod(p.path("fleet.key"), 0o600))
		keys, err := fernmoor.ReadKeyFile(p.path("fleet.key"))
		must(t, err)
		// The link that loses all keeps it from calling whoever has the remembered ports today.
		p.run(t, nil, "agent", "--config", p.path("agent.toml"), "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--log-format", "json",
			"--allow-faults", "--faults", p.write(t, "faults.json", `{"link":{"loss":1}}`))
		for _, want := range []string{
			`"id":"0101000000000001"`, `"name":"North substation, bay 3","ports":{"dnp3":20000},"tags":["recloser"]`,
			`"reach":{"now":1,"before":3}`, `"keys":["` + node.Fingerprint(keys[0]) + `"]`,
		} {
			p.await(t, "GET /v1/status", "", want)
		}
		must(t, p.Process.Signal(syscall.SIGTERM))
		must(t, p.Wait())
		before, _ := os.ReadFile(filepath.Join(stored, "data", "peers"))
		after, _ := os.ReadFile(p.path("data/peers"))
		for line := range strings.Lines(string(before)) {
			if !strings.Contains(string(after), line) || strings.Contains(p.log.String(), "damaged") {
				t.Errorf("%s: the peers were\n%sand are\n%s%s", commit, before, after, &p.log)
			}
		}
	}
}
