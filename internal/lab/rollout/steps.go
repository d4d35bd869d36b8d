package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/lab/fleet"
	"fernmoor.example/fernmoor/internal/ways/upgrade"
)

// step is done to every gateway. Then the fleets are compared until they are as wanted, if that is set.
type step struct {
	name   string
	take   func(context.Context, *site) error
	wanted func(upgrade.Comparison) bool
}

// steps follow docs/upgrading.md. Where a package would be installed, they do what its scripts do.
func (r *rehearsal) steps() []step {
	steps := []step{{name: "Before any change", take: func(context.Context, *site) error { return nil }}}
	whole := func(standby int) func(upgrade.Comparison) bool {
		return func(c upgrade.Comparison) bool {
			return len(c.Old.Running) == len(r.sites) && len(c.New.Running) == len(r.sites) && len(c.Standby) == standby
		}
	}
	finished := func(c upgrade.Comparison) bool {
		return c.Finished && len(c.New.Running) == len(r.sites) && len(c.Beside)+len(c.Standby) == 0
	}
	if r.Previous != "" {
		steps = append(steps, step{"This build rolls out", r.restartAs(r.Current), nil})
	}
	if r.Old != "" {
		steps = append(steps,
			step{"fernmoor-next is installed", r.installNext, whole(len(r.sites))},
			step{"Each gateway switches", switchOver, whole(0)},
			step{"The new package is installed", r.finish, finished})
	}
	if r.Next != "" {
		steps = append(steps, step{"The next build rolls out", r.restartAs(r.Next), nil}, step{"It is rolled back", r.restartAs(r.Current), nil})
	}
	if r.Old != "" {
		steps = append(steps,
			step{"The old package is installed again", r.reopen, whole(0)},
			step{"Each gateway switches back", switchBack, whole(len(r.sites))},
			step{"fernmoor-next is removed", removeNext, nil})
	}
	if r.Previous != "" {
		steps = append(steps, step{"The previous release is installed again", r.restartAs(r.Previous), nil})
	}
	return steps
}

func (r *rehearsal) installNext(_ context.Context, s *site) error {
	s.programs[upgrade.Next] = r.Current
	return s.start(upgrade.Next)
}

func switchOver(ctx context.Context, s *site) error {
	return s.change(ctx, s.machine.MaySwitch, s.machine.Switch, true)
}

func switchBack(ctx context.Context, s *site) error {
	return s.change(ctx, s.machine.MayGoBack, s.machine.Back, true)
}

func (r *rehearsal) finish(ctx context.Context, s *site) error {
	s.programs[upgrade.Service] = r.Current
	return s.change(ctx, s.machine.MayFinish, s.machine.Finish, false)
}

func (r *rehearsal) reopen(ctx context.Context, s *site) error {
	s.programs[upgrade.Service] = r.Old
	return s.change(ctx, func(context.Context) error { return nil }, s.machine.Reopen, false)
}

func removeNext(ctx context.Context, s *site) error {
	return s.change(ctx, s.machine.MayRemove, func(context.Context) error { return s.stop(upgrade.Next) }, false)
}

// change takes a step if it may, and waits for the gateway to be back.
func (s *site) change(ctx context.Context, may, take func(context.Context) error, bothServe bool) error {
	err := may(ctx)
	if err == nil {
		err = take(ctx)
	}
	if err != nil {
		return fmt.Errorf("on %v: %w", s.ID, err)
	}
	return s.awaitJoins(ctx, bothServe)
}

// restartAs installs a build of the same wire version.
func (r *rehearsal) restartAs(program string) func(context.Context, *site) error {
	return func(ctx context.Context, s *site) error {
		skipped := s.unknownMessages(ctx)
		r.load.count(func(t *Tally) { t.Skipped += skipped })
		s.programs[upgrade.Service] = program
		if err := errors.Join(s.systemctl(ctx, "stop", upgrade.Service), s.start(upgrade.Service)); err != nil {
			return err
		}
		return s.awaitJoins(ctx, false)
	}
}

// unknownMessages returns how many the serving agent has skipped, or 0 if it does not say so over plain HTTP.
func (s *site) unknownMessages(ctx context.Context) (count int) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.at(apiPort).String()+"/metrics", http.NoBody) // The address is sound.
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	_, value, _ := strings.Cut(string(metrics), "\nfernmoor_unknown_messages_total ")
	_, _ = fmt.Sscan(value, &count)
	return count
}

// awaitComparison runs the operator's check at the control center.
func (r *rehearsal) awaitComparison(ctx context.Context, wanted func(upgrade.Comparison) bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		c, err := r.sites[0].machine.Compare(ctx)
		if err == nil && wanted(c) {
			return nil
		}
		if fleet.Sleep(ctx, time.Second) != nil {
			return errors.Join(fmt.Errorf("the fleets have %d and %d gateways, with %d on standby", len(c.Old.Running), len(c.New.Running), len(c.Standby)), err)
		}
	}
}
