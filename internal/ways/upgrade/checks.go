package upgrade

import (
	"context"
	"fmt"
	"time"

	"fernmoor.example/fernmoor"
)

// A step is safe only once every gateway has taken the one before, so each lists both fleets.
// The neighbors alone would say nothing of a far gateway, which the step would get denied.

// patience outlasts the restart of a gateway that is taking the same step. Tests replace it.
var patience = 20 * time.Second

// leastTries is for a fleet that is ending, where one listing can use up all patience on gateways that have just left.
const leastTries = 3

// rule is what a step needs of the fleets.
type rule struct {
	// toNew says that the step relies on the new fleet, and else on the old one.
	toNew bool
	// ends says that the gateway leaves the other fleet, so nobody's clients may use that.
	ends bool
	// remedy names the step before.
	remedy string
}

// straggler is a gateway that holds a step up.
type straggler struct {
	id  fernmoor.ID
	why string
}

// MaySwitch fails unless the new fleet has every gateway of the old one.
func (g *Gateway) MaySwitch(ctx context.Context) error {
	if err := g.require(ctx, rule{toNew: true, remedy: "install fernmoor-next on every gateway first"}); err != nil || g.Force || g.SkipOff {
		return err
	}
	return g.requireNoted(ctx)
}

// MayGoBack fails unless the old fleet has every gateway of the new one.
func (g *Gateway) MayGoBack(ctx context.Context) error {
	return g.require(ctx, rule{remedy: "install the earlier package on every gateway first"})
}

// MayFinish fails while the old fleet serves any gateway's clients.
func (g *Gateway) MayFinish(ctx context.Context) error {
	const remedy = "run 'fernmoor-next upgrade switch' on every gateway first"
	if !g.Switched() {
		return fmt.Errorf("this gateway's clients still use the old agent: %s", remedy)
	}
	return g.require(ctx, rule{toNew: true, ends: true, remedy: remedy})
}

// MayRemove fails while the new fleet serves any gateway's clients.
func (g *Gateway) MayRemove(ctx context.Context) error {
	const remedy = "run 'fernmoor-next upgrade back' on every gateway first, or finish the upgrade"
	if g.Switched() {
		return fmt.Errorf("this gateway's clients use the new agent: %s", remedy)
	}
	// A new agent that is restarting looks like one that was removed, so the fleets are listed again once it would be back.
	r := rule{ends: true, remedy: remedy}
	if err := g.require(ctx, r); err != nil || g.Force {
		return err
	}
	time.Sleep(patience / 2)
	return g.require(ctx, r)
}

// require lists the fleets once. Then it asks again about each straggler, since many are just restarting while the fleet takes a step.
func (g *Gateway) require(ctx context.Context, r rule) error {
	if g.Force {
		return nil
	}
	agents, err := g.Agents()
	if err != nil {
		return err
	}
	defer agents.Close()
	// othersLeft: others have taken a step that ends a fleet, so they found it safe.
	othersLeft := false
	stragglersIn := func(ids fernmoor.Range) ([]straggler, error) {
		c, err := agents.compare(ctx, ids, r.ends)
		if err != nil {
			return nil, err
		}
		if agents.removedAt == nil {
			agents.removedAt = c.New.removedAt // A gateway that is asked about again has its neighbors outside that range.
		}
		if r.ends && !othersLeft {
			othersLeft = r.toNew && c.AnyFinished || !r.toNew && c.New.heardLeave
		}
		all, err := r.stragglers(c, othersLeft, g.SkipOff)
		if err == nil && r.ends && !r.toNew {
			all = append(all, g.notShownRemoved(ctx, c)...)
		}
		return all, err
	}
	var stragglers []straggler
	err = persist(ctx, func() (err error) {
		stragglers, err = stragglersIn(fernmoor.Prefix(0, 0))
		return err
	})
	for ; err == nil && len(stragglers) > 0; stragglers = stragglers[1:] {
		err = persist(ctx, func() error {
			still, err := stragglersIn(fernmoor.Prefix(stragglers[0].id, 64))
			switch {
			case len(still) == 0:
				return err
			case len(stragglers) == 1:
				return fmt.Errorf("gateway %s %s", still[0].id, still[0].why)
			}
			return fmt.Errorf("gateway %s %s, and %d more may be behind", still[0].id, still[0].why, len(stragglers)-1)
		})
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, r.remedy)
	}
	return nil
}

func (r rule) stragglers(c Comparison, othersLeft, skipOff bool) (all []straggler, err error) {
	taking, giving, name, other := c.Old, c.New, "old", "new"
	if r.toNew {
		taking, giving, name, other = c.New, c.Old, "new", "old"
	}
	force, skip := "--force", "--skip-off"
	if r.ends { // The packages take those steps.
		force, skip = "FERNMOOR_FORCE=1", "FERNMOOR_SKIP_OFF=1"
	}
	add := func(ids []fernmoor.ID, why string) {
		for _, id := range ids {
			all = append(all, straggler{id, why})
		}
	}
	// A fleet that is ending dwindles, so its last gateways see few or none of it.
	dwindled := r.ends && (giving.Deserted && !giving.evicted || othersLeft)
	switch {
	case !taking.Listed:
		return nil, fmt.Errorf("the %s agent is stopped, or reaches nobody", name)
	case taking.Partitioned:
		return nil, fmt.Errorf("the %s agent is cut off from most of its fleet", name)
	case !giving.Whole() && !dwindled:
		return nil, fmt.Errorf("the %s agent is stopped, or reaches nobody or under half of its fleet, so there is nothing to compare with (%s goes on)", other, force)
	}
	running, off := taking.Lacks(giving)
	add(running, "is missing from the "+name+" fleet")
	why := "is off and unknown to the " + name + " fleet"
	// A gateway that returns while a fleet is ending, and serves its clients from it, denies all that have left it.
	switch {
	case r.ends && r.toNew:
		add(c.Standby, "has not switched")
		off, why = c.Off(), "is off, and may not have switched"
	case r.ends:
		add(c.Serving, "serves its clients from the new fleet")
		off, why = without(c.New.Off, c.Old.Running), "is off, and may not have gone back"
	}
	if !skipOff {
		add(off, why+" ("+skip+" goes on without it)")
	}
	return all, nil
}

// persist tries something until it succeeds or patience ends.
func persist(ctx context.Context, try func() error) error {
	end := time.Now().Add(patience)
	for tries := 1; ; tries++ {
		if err := try(); err == nil || ctx.Err() != nil || tries >= leastTries && time.Now().After(end) {
			return err
		}
		time.Sleep(patience / 20)
	}
}
