package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
)

const leafID skipplus.ID = 0x500

// awaitReady outlasts the time in which the fleet learns of its first hosts, and then of a leaf.
func awaitReady(t *testing.T, n *node.Node) {
	t.Helper()
	select {
	case <-n.Ready():
	case <-time.After(2 * time.Minute):
		t.Fatalf("it has not joined: %+v", n.Status())
	}
}

func awaitDenial(t *testing.T, origin *node.Node, id skipplus.ID) (answer search.Answer) {
	t.Helper()
	nodetest.Eventually(t, "it is denied", func() bool {
		answer = <-lookup(origin, search.LookupRequest{ID: id, Timeout: 5 * time.Second})
		return answer.Outcome == search.NotFound
	})
	return answer
}

// One fleet serves all steps, since its first leaf waits for over half a minute.
func TestALeafOnRealSockets(t *testing.T) {
	t.Parallel()
	memberConfig := node.Config{ID: 1, DataDir: t.TempDir()}
	member := nodetest.Start(t, memberConfig)
	var hosts []*node.Node
	for site := range skipplus.ID(hostid.Sites) {
		config := node.Config{
			ID: hostid.Reserved.From + site, Seeds: nodetest.Seeds(member), Leaves: node.Leaves{Host: true},
		}
		hosts = append(hosts, nodetest.Start(t, config))
	}
	config := node.Config{
		ID: leafID, Seeds: nodetest.Seeds(hosts[0]), DataDir: t.TempDir(), Leaves: node.Leaves{Leaf: true},
	}
	leaf := nodetest.Start(t, config)
	awaitReady(t, leaf)
	// This is what a blackout would leave of the member.
	blackedOut := filepath.Join(t.TempDir(), "copy")
	nodetest.Eventually(t, "its folder is copied", func() bool {
		return errors.Join(os.RemoveAll(blackedOut), os.CopyFS(blackedOut, os.DirFS(memberConfig.DataDir))) == nil
	})
	nodetest.AwaitFound(t, member, leaf)
	nodetest.AwaitFound(t, leaf, member)
	if _, err := leaf.Watch([]skipplus.Range{skipplus.WholeLine}); !errors.Is(err, gateway.ErrLeafWatch) {
		t.Errorf("a watch at the leaf: %v", err)
	}

	leaf.LastGasp()
	awaitDenial(t, member, leafID)
	nodetest.AwaitFound(t, member, leaf) // The power has held.

	// It remembers the host that is not its seed.
	must(t, errors.Join(leaf.Close(), hosts[0].Close()))
	leaf = nodetest.Start(t, config)
	nodetest.AwaitFound(t, member, leaf)

	// With every host off, a member knows from its disk which ids it cannot be sure of.
	must(t, errors.Join(member.Close(), hosts[1].Close()))
	memberConfig.DataDir = blackedOut
	// so that it and a newcomer take themselves for the whole fleet
	for _, name := range []string{"peers", "fleet", "roster"} {
		must(t, os.RemoveAll(filepath.Join(memberConfig.DataDir, name)))
	}
	member = nodetest.Start(t, memberConfig)
	nodetest.Start(t, node.Config{ID: 2, Seeds: nodetest.Seeds(member)})
	if !awaitDenial(t, member, leafID).Partitioned {
		t.Error("the leaf was denied without the mark")
	}
	if awaitDenial(t, member, leafID+1).Partitioned {
		t.Error("the denial of another id was marked")
	}
}

func TestBadSettingsOfLeavesAndHostsAreRefused(t *testing.T) {
	seeds, host := []string{"127.0.0.1:7470"}, hostid.Reserved.From
	leaf := node.Leaves{Leaf: true}
	for want, config := range map[string]node.Config{
		"both a leaf and a host": {ID: 1, Leaves: node.Leaves{Leaf: true, Host: true}},
		"only a leaf has":        {ID: host, Leaves: node.Leaves{Host: true, MonthlyMB: 50}},
		"only a leaf or a host":  {ID: 1, Leaves: node.Leaves{Keepalive: time.Minute}},
		"is not from 10s":        {ID: 1, Seeds: seeds, Leaves: node.Leaves{Leaf: true, Keepalive: time.Second}},
		"is not a host's id":     {ID: 1, Leaves: node.Leaves{Host: true}},
		"among the ids of hosts": {ID: host, Seeds: seeds, Leaves: leaf},
		"needs seeds":            {ID: 1, Leaves: leaf},
		"only a host has":        {ID: 1, Seeds: seeds, Leaves: node.Leaves{Leaf: true, HostAddress: seeds[0]}},
		"advertised address":     {ID: host, Leaves: node.Leaves{Host: true, HostAddress: "nowhere"}},
		"cannot watch":           {ID: 1, Seeds: seeds, Leaves: leaf, Picture: []skipplus.Range{skipplus.WholeLine}},
		"need 18.3 MB":           {ID: 1, Seeds: seeds, Leaves: node.Leaves{Leaf: true, MonthlyMB: 18}},
	} {
		config.Keys = []wire.Key{nodetest.Key(t)}
		if err := config.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOnlyANewMemberIsRefusedAnIDOfTheHosts(t *testing.T) {
	config := node.Config{ID: hostid.Reserved.From + 1, DataDir: t.TempDir(), Keys: []wire.Key{nodetest.Key(t)}}
	if err := config.Check(); err == nil || !strings.Contains(err.Error(), "add --host") {
		t.Errorf("a new one: %v", err)
	}
	earlier := config
	earlier.Leaves.Host = true
	must(t, nodetest.Start(t, earlier).Close())
	must(t, config.Check())
}
