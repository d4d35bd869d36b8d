package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"syscall"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/base/build"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// Fleet is what one of a gateway's agents knows of its own fleet. Its lists are in order.
type Fleet struct {
	// Listed is false if the agent is stopped or reaches nobody.
	Listed bool
	// Partitioned says that the agent reaches under half of the fleet.
	Partitioned bool
	// Deserted says that the agent runs, and has more neighbors left than have fallen silent, or none of either.
	// If it reaches few or none, the rest have then said goodbye, and are not merely out of reach.
	Deserted bool
	// heardLeave: most of the peers that it has lost said goodbye to it. evicted: it has given some up for silence.
	heardLeave, evicted bool
	// Off are expected, and do not answer.
	Running, Off []fernmoor.ID
	// forgotten were in this fleet when the upgrade began. They may be off, or have left it.
	forgotten []fernmoor.ID
	// silent are Off with their last addresses, if those are known.
	silent []fernmoor.Peer
	// removedAt are the addresses at which an agent has told its neighbors that it was being removed, and none runs now.
	removedAt []netip.AddrPort
	// id and port are the agent's own.
	id   fernmoor.ID
	port uint16
}

// Whole reports whether the agent can be taken to see all of its fleet.
func (f Fleet) Whole() bool { return f.Listed && !f.Partitioned }

// Lacks returns the gateways that run in another fleet and not in this one, and those that are off and that only the other knows.
func (f Fleet) Lacks(other Fleet) (running, off []fernmoor.ID) {
	return without(other.Running, f.Running), without(without(union(other.Off, other.forgotten), f.Running), without(f.Off, f.removed()))
}

// removed returns those of Off that are expected only because the roster cannot forget them.
func (f Fleet) removed() (ids []fernmoor.ID) {
	for _, peer := range f.silent {
		if slices.Contains(f.removedAt, peer.Address) || len(f.removedAt) > 0 && !peer.Address.IsValid() {
			ids = append(ids, peer.ID)
		}
	}
	return union(ids)
}

// Comparison is how far the upgrade has come. Its lists are in order.
type Comparison struct {
	Old, New Fleet
	// Finished says that this gateway has just the new agent, so that it cannot see the old fleet.
	Finished bool
	// Standby have a new agent that does not say that it serves their clients, and Serving one that does not deny it.
	Standby, Serving []fernmoor.ID
	// AnyFinished says that some gateway has the new agent at the old one's port.
	AnyFinished bool
	// oldPeers are Old.Running with their addresses.
	oldPeers []fernmoor.Peer
	// Beside still have the new agent at its port for the upgrade. It is filled in only if Finished.
	Beside []fernmoor.ID
}

// Off returns the gateways that one of the fleets expects, and that run in neither.
func (c Comparison) Off() []fernmoor.ID {
	return without(without(union(c.Old.Off, c.Old.forgotten, c.New.Off), c.Old.Running), c.New.Running)
}

// Compare lists both fleets, and asks the new one who has switched.
func (g *Gateway) Compare(ctx context.Context) (Comparison, error) {
	agents, err := g.Agents()
	if err != nil {
		return Comparison{}, err
	}
	defer agents.Close()
	whole := fernmoor.Prefix(0, 0)
	if !g.Finished(ctx) {
		return agents.compare(ctx, whole, true)
	}
	// The new agent has the clients' port, where the old one was looked for.
	status, err := agents.Old.Status(ctx)
	if err != nil {
		return Comparison{}, err
	}
	c := Comparison{Finished: true}
	c.New, err = list(ctx, agents.Old, whole, func(peer fernmoor.Peer) {
		if peer.Address.Port() == status.Address.Port()+PortShift {
			c.Beside = append(c.Beside, peer.ID)
		}
	})
	if err == nil {
		err = c.askWhoServes(ctx, agents.Old, whole)
	}
	return c, err
}

// Finished reports whether this release serves the clients, with no agent beside it.
func (g *Gateway) Finished(ctx context.Context) bool {
	agents, err := g.Agents()
	if err != nil {
		return false
	}
	defer agents.Close()
	if _, err := agents.New.Status(ctx); g.Switched() || !errors.Is(err, syscall.ECONNREFUSED) {
		return false
	}
	serving, err := agents.Old.Status(ctx)
	return err == nil && releaseOf(serving.Version) == releaseOf(build.Version())
}

func releaseOf(version string) string {
	release, _, _ := strings.Cut(version, "+")
	return release
}

func (a Agents) compare(ctx context.Context, ids fernmoor.Range, withRoles bool) (c Comparison, err error) {
	if c.Old, err = list(ctx, a.Old, ids, func(peer fernmoor.Peer) { c.oldPeers = append(c.oldPeers, peer) }); err != nil {
		return c, fmt.Errorf("the old fleet: %w", err)
	}
	noted := slices.DeleteFunc(slices.Clone(a.noted), func(id fernmoor.ID) bool { return !ids.Contains(id) })
	if c.Old.Listed {
		c.Old.forgotten = without(noted, c.Old.Running)
	}
	ports, addresses := map[uint16]bool{}, map[netip.AddrPort]bool{}
	c.New, err = list(ctx, a.New, ids, func(peer fernmoor.Peer) { ports[peer.Address.Port()], addresses[peer.Address] = true, true })
	c.AnyFinished = ports[c.New.port-PortShift]
	// Only their neighbors know which of those that are off have no new agent.
	if err == nil && (withRoles || len(c.New.Off) > 0) {
		err = c.askWhoServes(ctx, a.New, ids)
	}
	c.New.removedAt = slices.DeleteFunc(append(c.New.removedAt, a.removedAt...), func(at netip.AddrPort) bool { return addresses[at] })
	if err != nil {
		return c, fmt.Errorf("the new fleet: %w", err)
	}
	return c, nil
}

func (c *Comparison) askWhoServes(ctx context.Context, agent *client.Client, ids fernmoor.Range) error {
	if len(c.New.Running) == 0 {
		return nil
	}
	health, err := agent.Health(ctx, ids, nil)
	if err != nil && (len(health.Unanswered) == 0 || len(health.Unlisted) > 0) {
		return err
	}
	var standby []fernmoor.ID
	for _, group := range health.Warnings {
		switch group.Value {
		case string(node.WarnStandby):
			standby = group.IDs
		case string(node.WarnPeerRemoved):
			c.New.removedAt = append(c.New.removedAt, group.Peers...)
		}
	}
	c.Standby, c.Serving = union(standby, health.Unanswered), without(c.New.Running, standby)
	return nil
}

func list(ctx context.Context, agent *client.Client, ids fernmoor.Range, visit func(fernmoor.Peer)) (Fleet, error) {
	status, err := agent.Status(ctx)
	fleet := Fleet{Listed: len(status.Neighbors) > 0, Deserted: status.Lost <= len(status.Neighbors), id: status.ID, port: status.Address.Port()}
	fleet.heardLeave = 2*status.Goodbyes >= uint64(status.Lost) && 2*status.Evictions < uint64(status.Lost)
	fleet.evicted = status.Evictions > 0
	for _, warning := range status.Warnings {
		if warning.Code == string(node.WarnPeerRemoved) {
			fleet.removedAt = append(fleet.removedAt, warning.Peer)
		}
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return Fleet{}, nil
	case err != nil:
		return Fleet{}, err
	case !fleet.Listed:
		return fleet, nil
	case !status.Joined:
		return Fleet{}, &fernmoor.RetryError{Reason: "this gateway's agent has not joined"}
	}
	for page, err := range fernmoor.Pages(ctx, agent, ids) {
		if err != nil {
			return Fleet{}, err
		}
		for _, peer := range page.Gateways {
			fleet.Running = append(fleet.Running, peer.ID)
			visit(peer)
		}
		for _, peer := range page.Silent {
			fleet.Off = append(fleet.Off, peer.ID)
		}
		fleet.silent = append(fleet.silent, page.Silent...)
		fleet.Partitioned = fleet.Partitioned || page.Partitioned
	}
	fleet.Off = union(fleet.Off)
	return fleet, nil
}

func union(lists ...[]fernmoor.ID) []fernmoor.ID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func without(ids, sorted []fernmoor.ID) []fernmoor.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id fernmoor.ID) bool {
		_, found := slices.BinarySearch(sorted, id)
		return found
	})
}
