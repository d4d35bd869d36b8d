package sim

import (
	"errors"
	"net/netip"
	"slices"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
)

// giveRole makes a node the leaf or host that its row says.
func (p *Player) giveRole(n *Node, role scenario.Role) (err error) {
	settings := p.scenario.Leaves.WithDefaults()
	if role == scenario.Host {
		n.MakeHost()
		p.addSeed(n)
	}
	if !role.IsLeaf() {
		return nil
	}
	if len(p.scenario.Watches[n.ID()]) > 0 {
		return errors.New("a leaf cannot watch")
	}
	var plan leaf.Plan
	if settings.MonthlyMB > 0 {
		plan, err = leaf.NewPlan(settings.MonthlyMB, settings.Keepalive, p.options.IPv6)
	}
	n.MakeLeaf(LeafSettings{Keepalive: settings.Keepalive, Plan: plan})
	n.onAPN = role == scenario.APN
	if role == scenario.NAT {
		n.PutBehindNAT(settings.NATTimeout)
	}
	return err
}

// addSeed gives all leaves the first address of the first host in each site, whatever a fault says.
func (p *Player) addSeed(host *Node) {
	site := hostid.Site(host.ID())
	if !p.leafSeeds[site].IsValid() {
		p.leafSeeds[site] = host.address
	}
}

func (p *Player) seedsOfLeaves() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(p.leafSeeds[:]), func(seed netip.AddrPort) bool { return !seed.IsValid() })
}

// upgradeOrigins keeps the last release off the gateways that clients ask, since it would deny every leaf.
func (p *Player) upgradeOrigins() error {
	if released == nil || !p.scenario.HasLeaves() {
		return nil
	}
	for watcher := range p.scenario.Watches {
		p.nodes[watcher].upgraded = true
	}
	for request, err := range p.scenario.Requests() {
		if err != nil {
			return err
		}
		p.nodes[request.Origin].upgraded = true
	}
	return nil
}

// observeLeaves begins the count of what each sends and receives.
func (p *Player) observeLeaves() {
	for _, n := range p.world.nodes {
		if n.IsLeaf() {
			n.now, n.measured = p.world.now, Meter{}
			n.restartMeter()
		}
	}
}

// recordUsage ends that count.
func (p *Player) recordUsage() {
	for _, n := range p.world.nodes {
		if n.IsLeaf() {
			m := &n.measured
			p.write(record.Usage{
				Until: p.Now(), Gateway: n.ID(), IPv6: p.options.IPv6,
				Bytes: int(m.PacketBytes + m.ReceivedPacketBytes), Packets: int(m.Datagrams + m.ReceivedDatagrams),
			})
		}
	}
}
