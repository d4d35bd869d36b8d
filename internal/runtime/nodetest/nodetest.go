// Package nodetest starts small fleets of real nodes on loopback, for tests.
package nodetest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// patience only keeps a broken test from hanging. It is no claim about speed.
const patience = 60 * time.Second

// Key returns the fleet key of a test and its subtests. No other test has it: one that is given a port
// that another has just freed gets that fleet's calls, and the two would merge.
func Key(t testing.TB) wire.Key {
	test, _, _ := strings.Cut(t.Name(), "/")
	return sha256.Sum256(fmt.Append(nil, os.Getpid(), test))
}

// Start starts a node with Key on a free loopback port, unless config says otherwise.
// It is killed at the end of the test.
func Start(t testing.TB, config node.Config) *node.Node {
	t.Helper()
	config.Listen = cmp.Or(config.Listen, "127.0.0.1:0")
	if config.Keys == nil {
		config.Keys = []wire.Key{Key(t)}
	}
	n, err := node.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.Kill() })
	return n
}

// LastingAddress is for a server that must be told its port. No other test takes it before that starts, or while it is down:
// the kernel gives out no such port, and opening one to see that it is free would lend it to any process that is just being started.
func LastingAddress() string {
	const firstPort, ports = 12000, 4000
	return fmt.Sprintf("127.9.%d.%d:%d", rand.IntN(256), 1+rand.IntN(254), firstPort+rand.IntN(ports))
}

// Seeds returns the nodes' addresses.
func Seeds(nodes ...*node.Node) (seeds []string) {
	for _, n := range nodes {
		seeds = append(seeds, n.Address().String())
	}
	return seeds
}

// Fleet starts nodes like template with the ids 0x10, 0x20 and so on, and waits until all are joined and stable.
// If the template has a data folder, each gets its own within that.
func Fleet(t testing.TB, size int, template node.Config) []*node.Node {
	t.Helper()
	nodes := make([]*node.Node, size)
	folders := template.DataDir
	for i := range nodes {
		template.ID = fernmoor.ID(0x10 * (i + 1))
		if folders != "" {
			template.DataDir = filepath.Join(folders, template.ID.String())
		}
		if i > 0 {
			template.Seeds = Seeds(nodes[i/2])
		}
		nodes[i] = Start(t, template)
	}
	AwaitStable(t, nodes)
	return nodes
}

// AwaitStable waits until all nodes are joined and stable.
func AwaitStable(t testing.TB, nodes []*node.Node) {
	t.Helper()
	Eventually(t, "the fleet is joined and stable", func() bool {
		for _, n := range nodes {
			if status := n.Status(); !status.Joined || !status.Stable {
				return false
			}
		}
		return true
	})
}

// AwaitFound waits until origin finds target at its present address.
func AwaitFound(t testing.TB, origin, target *node.Node) {
	t.Helper()
	want := fernmoor.Peer{ID: target.Status().ID, Address: target.Address()}
	Eventually(t, want.ID.String()+" is found at "+want.Address.String(), func() bool {
		found, err := (*fernmoor.Gateway)(origin).Lookup(t.Context(), want.ID)
		return err == nil && found.Gateway.Peer == want
	})
}

// Eventually waits until a condition holds.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

// NeedIPv6 skips a test on a machine that has none.
func NeedIPv6(t testing.TB) {
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skip("no IPv6 here:", err)
	}
	_ = probe.Close() // It holds no data.
}
