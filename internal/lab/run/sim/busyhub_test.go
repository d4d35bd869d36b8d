package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// The hubs have a quarter of the default budget, and get a quarter of 100 newcomers a second.
func TestHubsServeTheirClientsWhileACrowdJoinsThroughThem(t *testing.T) {
	t.Parallel()
	const members, newcomers, every = 260, 250, 40 * time.Millisecond
	f, nodes := newFleet(t, Settings{Seed: 1, Certificates: true}, members+newcomers)
	hubs := []*Node{nodes[10], nodes[90], nodes[170]}
	var seeds []netip.AddrPort
	for _, hub := range hubs {
		hub.Config.Budget, seeds = gateway.DefaultBudget/4, append(seeds, hub.Address())
	}
	f.must(f.Converge(nodes[:members]))
	var calls []*Call
	for i, n := range nodes[members:] {
		if n.Start(seeds...); i%8 == 0 {
			calls = append(calls, LookupCall(nodes[i].ID()))
			hubs[len(calls)%len(hubs)].Ask(0, calls[len(calls)-1])
		}
		f.RunFor(every)
	}
	f.mustMostlyGet(search.Found, 0, f.finish(calls))
	for _, n := range nodes[members:] {
		f.mustJoin(n)
	}
}

// With certificates a first knock is never answered, since the newcomer lacks the group key.
func TestANewcomerHasNobodyLookForASeedThatHasAnswered(t *testing.T) {
	t.Parallel()
	f, nodes := newFleet(t, Settings{Seed: 1, Certificates: true}, 9)
	newcomer, seeks := nodes[8], 0
	f.must(f.Converge(nodes[:8]))
	newcomer.Config.Trace = func(sent base.Trace) {
		if sent.Kind != base.TraceSending {
			return
		}
		for m := range new(wire.Decoder).Among(sent.Messages, wire.KindsOf(&wire.Seek{})) {
			if seek, is := m.(*wire.Seek); is && slices.ContainsFunc(seek.Pointers, func(p wire.Pointer) bool { return p.ID == newcomer.ID() }) {
				seeks++
			}
		}
	}
	newcomer.Start(nodes[0].Address())
	if f.RunFor(10 * time.Second); seeks > 0 || !newcomer.Status().Joined {
		t.Errorf("it asked %d helpers. Joined: %t", seeks, newcomer.Status().Joined)
	}
}
