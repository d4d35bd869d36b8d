package api

import (
	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// leaves has nothing for a member of a fleet with no host.
func (p metricsPage) leaves(s gateway.Status) {
	if known := s.Hosting; known.Hosts > 0 {
		p.gauge("fernmoor_hosts", "Hosts of leaves in the fleet, running or not.", float64(known.Hosts))
		p.gauge("fernmoor_silent_hosts", "Hosts that have left this gateway unanswered.", float64(known.Silent))
	}
	if host := s.Host; host != nil {
		p.gauge("fernmoor_host_listening", "1 while this host is sure which leaves are off.", float64(oneIf(host.Listening)))
		p.gauge("fernmoor_host_leases", "Leaves that have a lease here.", float64(host.Leases))
		p.gauge("fernmoor_host_own_leases", "Those of them that rank this host first in its site.", float64(host.Own))
		p.gauge("fernmoor_host_expected_leases", "How many of those there should be.", float64(host.Expected))
		p.gauge("fernmoor_host_kept_out", "Gateways that call this host as members, and cannot join.", float64(len(host.KeptOut)))
	}
	leaf := s.Leaf
	if leaf == nil {
		return
	}
	p.gauge("fernmoor_leaf_hosts", "Hosts that have this leaf's lease.", float64(len(leaf.Holders)))
	p.gauge("fernmoor_leaf_keepalive_seconds", "Time between keep-alives.", leaf.Keepalive.Seconds())
	p.counter("fernmoor_leaf_used_bytes_total", "Bytes both ways, with IP and UDP headers.", leaf.UsedBytes)
	if leaf.Plan.Bytes > 0 {
		p.gauge("fernmoor_leaf_plan_bytes", "The data plan, for 30 days.", float64(leaf.Plan.Bytes))
	}
}
