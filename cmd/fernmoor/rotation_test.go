//go:build unix

package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

var rotationAgents = flag.Int("rotation-agents", 5, "processes in the key rotation test")

// TestKeyRotationFailsNoLookup follows the documented procedure, one agent at
// a time, while every agent is asked for random others. No lookup is repeated.
func TestKeyRotationFailsNoLookup(t *testing.T) {
	t.Parallel()
	old, fresh := fernmoor.NewKey(), fernmoor.NewKey()
	fleet := []*process{newProcess(t, old).start(t, 0, nil)}
	for i := 1; i < *rotationAgents; i++ {
		fleet = append(fleet, newProcess(t, old).start(t, fernmoor.ID(i), nil, "--seed", fleet[i/2].Listen))
	}
	for _, p := range fleet {
		p.await(t, "GET /v1/status", "", `"joined":true,"stable":true`)
	}

	var lookups atomic.Int64
	stop := load(t, fleet, &lookups)
	defer stop()
	for _, keys := range [][]fernmoor.Key{{old, fresh}, {fresh, old}, {fresh}} {
		var fingerprints []string
		for _, key := range keys {
			fingerprints = append(fingerprints, node.Fingerprint(key))
		}
		for _, p := range fleet {
			p.writeKeys(t, keys...)
			must(t, p.Process.Signal(syscall.SIGHUP))
			p.await(t, "GET /v1/status", "", `"keys":["`+strings.Join(fingerprints, `","`)+`"]`)
		}
		enough := lookups.Load() + int64(5*len(fleet))
		nodetest.Eventually(t, "all have used these keys", func() bool { return lookups.Load() >= enough })
	}
	for _, p := range fleet {
		p.await(t, "GET /metrics", "", "\nfernmoor_dropped_datagrams_total{cause=\"wrong_key\"} 0\n")
	}
	t.Logf("%d agents answered %d lookups", len(fleet), lookups.Load())
}

// load sends each agent ten lookups a second, and fails the test on any that does not find its target.
func load(t *testing.T, fleet []*process, lookups *atomic.Int64) (stop func()) {
	var clients sync.WaitGroup
	var stopped atomic.Bool
	for i, origin := range fleet {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for ticks := time.Tick(100 * time.Millisecond); !stopped.Load(); <-ticks {
				target := random.IntN(len(fleet))
				code, body := send(plainClient, origin.request(t, fmt.Sprintf("GET /v1/gateways/%x", target), ""))
				if code != http.StatusOK || !strings.Contains(body, `"`+fleet[target].Listen+`"`) {
					t.Errorf("%d asked for %d and got %d %s", i, target, code, body)
				}
				lookups.Add(1)
			}
		})
	}
	return func() {
		stopped.Store(true)
		clients.Wait()
	}
}

// TestAStolenGatewayIsLockedOutAndItsReplacementJoins follows the documented procedure.
func TestAStolenGatewayIsLockedOutAndItsReplacementJoins(t *testing.T) {
	t.Parallel()
	old, fresh := fernmoor.NewKey(), fernmoor.NewKey()
	fleet := []*process{newProcess(t, old).start(t, 1, nil)}
	join := func(id fernmoor.ID) *process { return newProcess(t, old).start(t, id, nil, "--seed", fleet[0].Listen) }
	fleet = append(fleet, join(2), join(4))
	stolen := join(3)
	stolen.await(t, "GET /readyz", "", "ready")
	replacement := join(3)
	replacement.await(t, "GET /v1/status", "", "If the other was stolen, rotate the fleet key")
	fleet = append(fleet, replacement)
	for _, keys := range [][]fernmoor.Key{{old, fresh}, {fresh, old}, {fresh}} {
		for _, p := range fleet {
			p.writeKeys(t, keys...)
			must(t, p.Process.Signal(syscall.SIGHUP))
			p.await(t, "GET /v1/status", "", `"keys":["`+node.Fingerprint(keys[0]))
		}
	}
	replacement.await(t, "GET /readyz", "", "ready")
	fleet[0].await(t, "GET /v1/gateways/3", "", `"`+replacement.Listen+`"`)
	fleet[0].await(t, "GET /v1/status", "", `"code":"retired_key","peer":"`+stolen.Listen+`"`)
}

// openFolder returns one that only its own mode keeps others out of.
func openFolder(t *testing.T) string {
	dir, err := os.MkdirTemp("/tmp", "open") //nolint:usetesting // The test's own folder lies in one that is closed to others.
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func TestASecretThatAllCanReadIsWarnedOf(t *testing.T) {
	t.Parallel()
	dir := openFolder(t)
	p := &process{dir: dir}
	file, err := os.Create(p.path("key"))
	must(t, err)
	defer file.Close()
	keygen := program(t, nil, "keygen")
	keygen.Stdout = file
	must(t, errors.Join(file.Chmod(0o644), keygen.Run()))
	if info, _ := file.Stat(); info.Mode() != 0o640 {
		t.Errorf("keygen left its output as %v", info.Mode())
	}
	p.start(t, 1, nil)
	for _, c := range []struct {
		folder, file os.FileMode
		warned       string
	}{{0o755, 0o644, "1"}, {0o755, 0o640, "0"}, {0o711, 0o604, "1"}, {0o750, 0o644, "0"}} {
		must(t, errors.Join(os.Chmod(dir, c.folder), file.Chmod(c.file), p.Process.Signal(syscall.SIGHUP)))
		p.await(t, "GET /metrics", "", `fernmoor_warning{code="exposed_secret"} `+c.warned)
	}
	p.awaitLog(t, `readable by all users: run 'chmod o=' on it","path":"`+p.path("key"))
}
