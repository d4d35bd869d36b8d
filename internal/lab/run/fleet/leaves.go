package fleet

import (
	"context"
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/runtime/node"
	"fernmoor.example/fernmoor/internal/runtime/transport"
)

// listeningTakes is the most that L4 allows hosts to become sure, beyond a keep-alive.
const listeningTakes = 250 * time.Second

// leafWarmUp is how much longer a fleet may take to settle because of its leaves.
func leafWarmUp(s *scenario.Scenario) time.Duration {
	if !s.HasLeaves() {
		return 0
	}
	return s.Leaves.WithDefaults().Keepalive + listeningTakes
}

func (p *Player) roleOf(g scenario.Gateway) node.Leaves {
	if !g.Role.IsLeaf() {
		return node.Leaves{Host: g.Role == scenario.Host}
	}
	settings := p.scenario.Leaves.WithDefaults()
	return node.Leaves{Leaf: true, Keepalive: settings.Keepalive, MonthlyMB: settings.MonthlyMB}
}

// seedsOfLeaves are the first address of the first host in each site, whatever a fault says.
func seedsOfLeaves(s *scenario.Scenario) (seeds []scenario.Slot) {
	for site := range hostid.Sites {
		inSite := func(g scenario.Gateway) bool { return g.Role == scenario.Host && hostid.Site(g.ID) == site }
		if at := slices.IndexFunc(s.Fleet, inSite); at >= 0 {
			seeds = append(seeds, s.Fleet[at].Slot)
		}
	}
	return seeds
}

func (w *world) natOf(g scenario.Gateway) (nat transport.NAT) {
	if g.Role != scenario.NAT {
		return nat
	}
	nat.TimeoutMs = w.scenario.Leaves.WithDefaults().NATTimeout.Milliseconds()
	for _, group := range w.forgotten {
		if w.in(group, g.ID) {
			nat.Resets++
		}
	}
	return nat
}

// unsure reports whether a host has yet to listen. One that does not answer has.
func unsure(ctx context.Context, m *member, l *life) bool {
	if m.Role != scenario.Host {
		return false
	}
	listening, _ := l.Listening(ctx)
	return !listening
}

// recordUsage goes by the leaves' own counts, as of each life's last sample.
func (p *Player) recordUsage() {
	for _, m := range p.members {
		if m.Role.IsLeaf() {
			ipv6 := p.layout.Endpoint(m.Slot).Addr().Is6()
			p.recorder.Write(record.Usage{Until: p.recorder.now(), Gateway: m.ID, Bytes: int(m.used.Load()), IPv6: ipv6})
		}
	}
}
