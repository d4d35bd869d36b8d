//go:build unix

package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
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
