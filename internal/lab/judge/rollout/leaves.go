package rollout

import (
	"context"
	"os/exec"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/scenario"
	"fernmoor.example/fernmoor/internal/protocol/hostid"
	"fernmoor.example/fernmoor/internal/protocol/leaf"
	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// leavesReturnWithin is the manual's pause between the restarts of two sites.
const leavesReturnWithin = leaf.DefaultKeepalive + 5*time.Second

// role is a line of agent.toml.
type role string

const asMember, asLeaf, asHost role = "", "leaf = true\n", "host = true\n"

// withHosts returns a fleet with one more gateway for each site of hosts.
func withHosts(fleet []scenario.Gateway) []scenario.Gateway {
	for site := range skipplus.ID(hostid.Sites) {
		host := fleet[0]
		host.ID, host.Feeder, host.PrefixBits = hostid.Reserved.From+site, hostid.Reserved.From+site, 64
		fleet = append(fleet, host)
	}
	return fleet
}

// assignRoles makes leaves of some gateways all over the fleet, but of no seed. Until their steps, they are members and the hosts are off.
func (r *rehearsal) assignRoles() {
	if r.Leaves == 0 {
		return
	}
	for _, host := range r.sites[r.Gateways:] {
		host.meant = asHost
		host.turns.Store(1)
	}
	for i := range r.Leaves {
		r.sites[seedCount+i*(r.Gateways-seedCount)/r.Leaves].meant = asLeaf
	}
}

func knowsLeaves(ctx context.Context, program string) bool {
	help, _ := exec.CommandContext(ctx, program, "agent", "--help").CombinedOutput() // One that cannot run fails at its start.
	return strings.Contains(string(help), "--leaf")
}

// addLeaves follows docs/leaves.md.
func (r *rehearsal) addLeaves(program string) []step {
	return []step{
		{"The hosts start", r.convert(asHost, asHost, program)},
		{"Some gateways become leaves", r.convert(asLeaf, asLeaf, program)},
	}
}

// removeLeaves is the first step of a rollback in docs/upgrading.md.
func (r *rehearsal) removeLeaves() []step {
	return []step{
		{"The leaves become members", r.convert(asLeaf, asMember, r.Current)},
		{"The hosts become members", r.convert(asHost, asMember, r.Current)},
	}
}

// convert restarts the gateways that are meant for one role, with another or the same.
func (r *rehearsal) convert(meant, next role, program string) func(context.Context, *site) error {
	return func(ctx context.Context, s *site) error {
		if s.meant != meant {
			return nil
		}
		seeds := r.sites[:seedCount]
		if next == asLeaf {
			seeds = r.sites[r.Gateways:]
		}
		if err := s.assume(next, seeds); err != nil {
			return err
		}
		return r.restart(ctx, s, program)
	}
}
