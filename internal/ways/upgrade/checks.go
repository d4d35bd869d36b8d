package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/client"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// A step looks only at the gateway's few dozen neighbors, which lie all over the fleet. If each of 60,000 listed
// both fleets, the upgrade would never end. Compare does that once.

// checksAtOnce is within what a slow radio carries.
const checksAtOnce = 6

// patience outlasts the restart of a neighbor that is taking the same step. Tests replace it.
var patience = 20 * time.Second

// MaySwitch fails unless the new fleet has all of the old agent's neighbors.
func (g *Gateway) MaySwitch(ctx context.Context) error {
	return g.require(ctx, "install fernmoor-next on every gateway first", func(a Agents) error { return everyNeighbor(ctx, a.Old, a.New, isIn(ctx, a.New, "new")) })
}

// MayGoBack fails unless the old fleet has all of the new agent's neighbors.
func (g *Gateway) MayGoBack(ctx context.Context) error {
	return g.require(ctx, "install the earlier package on every gateway first", func(a Agents) error { return everyNeighbor(ctx, a.New, a.Old, isIn(ctx, a.Old, "old")) })
}

// MayFinish fails while the old fleet serves clients, here or at one of its neighbors.
func (g *Gateway) MayFinish(ctx context.Context) error {
	const step = "run 'fernmoor-next upgrade switch' on every gateway first"
	if !g.Switched() {
		return fmt.Errorf("this gateway's clients still use the old agent: %s", step)
	}
	return g.require(ctx, step, func(a Agents) error { return everyNeighbor(ctx, a.Old, a.New, stands(ctx, a.New, false)) })
}

// MayRemove fails while the new agent beside the old serves clients, here or at one of its neighbors.
func (g *Gateway) MayRemove(ctx context.Context) error {
	const step = "run 'fernmoor-next upgrade back' on every gateway first, or finish the upgrade"
	if g.Switched() {
		return fmt.Errorf("this gateway's clients use the new agent: %s", step)
	}
	return g.require(ctx, step, func(a Agents) error { return everyNeighbor(ctx, a.New, nil, stands(ctx, a.New, true)) })
}

// require tries a check until it holds or patience ends, and then names the step that is missing.
func (g *Gateway) require(ctx context.Context, step string, check func(Agents) error) error {
	agents, err := g.Agents()
	if err != nil {
		return err
	}
	defer agents.Close()
	for end := time.Now().Add(patience); ; time.Sleep(patience / 20) {
		if err = check(agents); err == nil {
			return nil
		}
		if time.Now().After(end) || ctx.Err() != nil {
			return fmt.Errorf("%w: %s", err, step)
		}
	}
}

// everyNeighbor checks each neighbor of the agent that is to give way, once any that is to take over has joined.
// An agent that is not running is in no fleet, so nothing is lost with it.
func everyNeighbor(ctx context.Context, giving, taking *client.Client, check func(fernmoor.ID) error) error {
	if taking != nil {
		if status, err := taking.Status(ctx); err != nil {
			return err
		} else if !status.Joined {
			return errors.New("the agent that is to serve the clients has not joined")
		}
	}
	status, err := giving.Status(ctx)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	var checks errgroup.Group
	checks.SetLimit(checksAtOnce)
	for _, neighbor := range status.Neighbors {
		checks.Go(func() error {
			if err := check(neighbor.ID); err != nil && stillHas(ctx, giving, neighbor.ID) {
				return fmt.Errorf("gateway %s at %s %w", neighbor.ID, neighbor.Address.Addr(), err)
			}
			return nil
		})
	}
	return errors.Join(err, checks.Wait())
}

// stillHas tells a neighbor that is behind from one that has just left, which many do while the fleet takes a step.
func stillHas(ctx context.Context, agent *client.Client, id fernmoor.ID) bool {
	status, err := agent.Status(ctx)
	return err != nil || slices.ContainsFunc(status.Neighbors, func(n fernmoor.Neighbor) bool { return n.ID == id })
}

func isIn(ctx context.Context, agent *client.Client, fleet string) func(fernmoor.ID) error {
	return func(id fernmoor.ID) error {
		if _, err := agent.Lookup(ctx, id); err != nil {
			return fmt.Errorf("is missing from the %s fleet (%w)", fleet, err)
		}
		return nil
	}
}

// stands checks whether a gateway's new agent is on standby.
func stands(ctx context.Context, agent *client.Client, standby bool) func(fernmoor.ID) error {
	return func(id fernmoor.ID) error {
		far, err := agent.StatusOf(ctx, id)
		switch is := slices.ContainsFunc(far.Warnings, func(w fernmoor.Warning) bool { return w.Code == string(node.WarnStandby) }); {
		case err != nil:
			return fmt.Errorf("is missing from the new fleet (%w)", err)
		case is && !standby:
			return errors.New("has not switched")
		case standby && !is:
			return errors.New("serves its clients from the new fleet")
		}
		return nil
	}
}

// Comparison is how far the upgrade has come in the whole fleet. Its lists are in order.
type Comparison struct {
	// Old and New count the gateways of each fleet.
	Old, New int
	// OnlyOld and OnlyNew lack the other agent. Standby have both, and do not say that their clients use the new one.
	OnlyOld, OnlyNew, Standby []fernmoor.ID
}

// Compare lists both fleets.
func (g *Gateway) Compare(ctx context.Context) (c Comparison, err error) {
	agents, err := g.Agents()
	if err != nil {
		return c, err
	}
	defer agents.Close()
	old, err := members(ctx, agents.Old)
	if err != nil {
		return c, fmt.Errorf("the old fleet: %w", err)
	}
	current, err := members(ctx, agents.New)
	var health fernmoor.Health
	if err == nil {
		health, err = agents.New.Health(ctx, fernmoor.Prefix(0, 0), nil)
	}
	if err != nil && (health.Answered == 0 || len(health.Unlisted) > 0) {
		return c, fmt.Errorf("the new fleet: %w", err)
	}
	c = Comparison{Old: len(old), New: len(current), OnlyOld: without(old, current), OnlyNew: without(current, old)}
	for _, group := range health.Warnings {
		if group.Value == string(node.WarnStandby) {
			c.Standby = group.IDs
		}
	}
	c.Standby = slices.Sorted(slices.Values(append(c.Standby, health.Unanswered...)))
	return c, nil
}

func members(ctx context.Context, agent *client.Client) (ids []fernmoor.ID, err error) {
	for peer, err := range agent.All(ctx, fernmoor.Prefix(0, 0)) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, peer.ID)
	}
	return ids, nil
}

func without(ids, sorted []fernmoor.ID) []fernmoor.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id fernmoor.ID) bool {
		_, found := slices.BinarySearch(sorted, id)
		return found
	})
}
