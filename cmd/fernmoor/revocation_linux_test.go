package main

import (
	"context"
	"flag"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/coretest/issuer"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/loops"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/nodetest"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

var revokeAmong = flag.Int("revoke-among", 0, "how many gateways to time revocations among, which takes four minutes")

const feederSize = 20

// drill is a fleet with certificates, on real sockets, disks and clocks, and imitated field links.
type drill struct {
	*testing.T
	authority *issuer.Authority
	configs   []node.Config
	nodes     []*node.Node
}

func (d *drill) start(i int) {
	d.nodes[i] = nodetest.Start(d, d.configs[i])
	d.configs[i].Listen = d.nodes[i].Address().String()
}

func (d *drill) allBut(left ...int) (places []int) {
	for i := range d.nodes {
		if !slices.Contains(left, i) {
			places = append(places, i)
		}
	}
	return places
}

// await wants something to come to hold of each of some gateways.
func (d *drill) await(places []int, since time.Time, limit time.Duration, what string, holds func(*node.Node) bool) {
	d.Helper()
	for places = slices.Clone(places); len(places) > 0; time.Sleep(100 * time.Millisecond) {
		if places = slices.DeleteFunc(places, func(i int) bool { return holds(d.nodes[i]) }); time.Since(since) > limit {
			d.Fatalf("%s: not at %v within %v", what, places, limit)
		}
	}
	d.Logf("%s: after %.1f s", what, time.Since(since).Seconds())
}

// load has the gateways of each group ask about each other, as in the field, until it is stopped.
func (d *drill) load(groups ...[]int) (stop func()) {
	var working sync.WaitGroup
	var asked atomic.Int64
	going, cancel := context.WithCancel(d.Context())
	for _, places := range groups {
		working.Go(func() {
			random := rand.New(rand.NewPCG(uint64(len(places)), 0))
			popular, order := rand.NewZipf(random, 1.01, 1, uint64(len(places)-1)), random.Perm(len(places))
			for at := time.Now(); going.Err() == nil; at = at.Add(3 * time.Second / time.Duration(len(places))) {
				time.Sleep(time.Until(at))
				origin, target, listed := places[random.IntN(len(places))], places[order[popular.Uint64()]], asked.Add(1)%10 == 0
				working.Go(func() { d.ask(origin, target, listed) })
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		working.Wait()
		d.Logf("%d requests", asked.Load())
	})
	d.Cleanup(stop)
	return stop
}

func (d *drill) ask(origin, target int, listed bool) {
	ctx, cancel := context.WithTimeout(d.Context(), 10*time.Second)
	defer cancel()
	asker, want := (*fernmoor.Gateway)(d.nodes[origin]), fernmoor.Peer{ID: d.configs[target].ID, Address: d.nodes[target].Address()}
	var right bool
	var err error
	if listed {
		var page fernmoor.Page
		page, err = asker.Range(ctx, fernmoor.Range{From: want.ID &^ 0xffff, To: want.ID | 0xffff}, 0)
		right = slices.Contains(page.Gateways, want)
	} else {
		found, failure := asker.Lookup(ctx, want.ID)
		right, err = found.Gateway.Peer == want, failure
	}
	if (!right || err != nil) && d.Context().Err() == nil {
		d.Errorf("%d asked for %d, in a list: %v: %v", origin, target, listed, err)
	}
}

func (d *drill) revoke(through, stolen int) {
	must(d.T, d.nodes[through].Revoke(d.authority.Revocation(d.configs[stolen].Credentials.Number)))
}

func revocationsAt(n *node.Node) int {
	table, _ := n.Revocations() // It has credentials.
	return table.Summary().Len
}

func (d *drill) awaitShutOut(others []int, since time.Time, revocations int, known []string, stolen ...int) {
	d.Helper()
	d.await(others, since, 10*time.Second, "it is in force", func(n *node.Node) bool {
		return revocationsAt(n) == revocations && !slices.ContainsFunc(n.Status().Neighbors, func(neighbor gateway.Neighbor) bool {
			return slices.ContainsFunc(stolen, func(i int) bool { return d.configs[i].ID == neighbor.ID })
		})
	})
	d.await(others, since, time.Minute, "the old keys are useless", func(n *node.Node) bool {
		return !slices.ContainsFunc(n.KeyFingerprints(), func(key string) bool { return slices.Contains(known, key) })
	})
}

// cutAt parts those before a place from the rest. Zero heals.
func (d *drill) cutAt(place int) {
	west := map[netip.AddrPort]bool{}
	for _, n := range d.nodes[:place] {
		west[n.Address()] = true
	}
	for i, n := range d.nodes {
		n.SetFaults(node.Faults{Link: d.configs[i].Faults.Link, Blocks: transport.Blocks{To: func(to netip.AddrPort) bool { return west[to] != (i < place) }}})
	}
}

func isReady(n *node.Node) bool { return n.Status().Joined }

func TestRevocationsAreTimedUnderLoad(t *testing.T) {
	size, dir := *revokeAmong, t.TempDir()
	if size < 3*feederSize {
		t.Skip("it needs -revoke-among, of 60 or more")
	}
	d := &drill{t, issuer.New("drill"), make([]node.Config, size), make([]*node.Node, size)}
	for i := range size {
		id := fernmoor.ID((1+i/feederSize)<<32 + i%feederSize)
		d.configs[i] = node.Config{
			ID: id, Keys: []fernmoor.Key{}, Credentials: d.authority.Enroll(id), DataDir: filepath.Join(dir, id.String()), Seeds: nodetest.Seeds(d.nodes[i/2 : min(i/2+1, i)]...),
			TakeSeat: loops.TakeSeat, Faults: node.Faults{Link: scenario.FieldLink().Profile()},
		}
		d.start(i)
		time.Sleep(20 * time.Millisecond)
	}
	d.await(d.allBut(), time.Now(), 2*time.Minute, "all have joined", isReady)

	const stolen, stale, empty, west = 10, 11, 12, 13
	must(t, d.nodes[stale].Close())
	must(t, d.nodes[empty].Close())
	others, known := d.allBut(stolen, stale, empty), d.nodes[stolen].KeyFingerprints()
	stop := d.load(others)
	time.Sleep(10 * time.Second)
	began := time.Now()
	d.revoke(size-1, stolen)
	d.awaitShutOut(others, began, 1, known, stolen)
	d.configs[empty].DataDir, began = t.TempDir(), time.Now()
	d.start(stale)
	d.start(empty)
	d.await([]int{stale, empty}, began, 10*time.Second, "an old and an empty folder have joined", isReady)
	d.awaitShutOut([]int{stale, empty}, began, 1, known, stolen)
	stop()

	// Each side revokes a gateway of the other.
	third, east := size/3/feederSize*feederSize, size-2
	others = d.allBut(stolen, west, east)
	d.cutAt(third)
	time.Sleep(30 * time.Second)
	stop = d.load(others[:third-2], others[third-2:])
	d.revoke(0, east)
	d.revoke(third, west)
	time.Sleep(45 * time.Second)
	known, began = slices.Concat(d.nodes[west].KeyFingerprints(), d.nodes[east].KeyFingerprints()), time.Now()
	d.cutAt(0)
	d.awaitShutOut(others, began, 3, known, west, east)
	stop()
	stop = d.load(others)
	time.Sleep(10 * time.Second)
	stop()
}
