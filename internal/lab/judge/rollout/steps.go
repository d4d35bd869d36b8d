package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/fleet"
)

// step is done to every gateway.
type step struct {
	name string
	take func(context.Context, *site) error
}

// steps follow docs/upgrading.md.
func (r *rehearsal) steps(ctx context.Context) []step {
	steps := []step{{"Before any change", func(context.Context, *site) error { return nil }}}
	first := cmp.Or(r.Previous, r.Current)
	leavesWait := r.Leaves > 0 && !knowsLeaves(ctx, first)
	if r.Leaves > 0 && !leavesWait {
		steps = append(steps, r.addLeaves(first)...)
	}
	if r.Previous != "" {
		steps = append(steps, step{"This build rolls out", r.restartAs(r.Current)})
	}
	if leavesWait {
		steps = append(steps, r.addLeaves(r.Current)...)
	}
	if r.Next != "" {
		steps = append(steps, step{"The next build rolls out", r.restartAs(r.Next)}, step{"It is rolled back", r.restartAs(r.Current)})
	}
	if leavesWait {
		steps = append(steps, r.removeLeaves()...)
	}
	if r.Previous != "" {
		steps = append(steps, step{"The previous release is installed again", r.restartAs(r.Previous)})
	}
	return steps
}

// restartAs does what installing a package does.
func (r *rehearsal) restartAs(program string) func(context.Context, *site) error {
	return func(ctx context.Context, s *site) error {
		if s.agent == nil {
			return nil
		}
		return r.restart(ctx, s, program)
	}
}

func (r *rehearsal) restart(ctx context.Context, s *site, program string) error {
	if s.meant == asHost {
		r.oneHost.Lock()
		defer r.oneHost.Unlock()
		if err := fleet.Sleep(ctx, time.Until(r.nextHostAt)); err != nil {
			return err
		}
		if s.agent != nil {
			defer func() { r.nextHostAt = time.Now().Add(leavesReturnWithin) }()
		}
	}
	skipped := s.unknownMessages(ctx)
	r.load.count(func(t *Tally) { t.Skipped += skipped })
	s.turns.Or(1)
	if err := errors.Join(s.stop(), s.start(program)); err != nil {
		return err
	}
	return s.awaitJoin(ctx)
}

// unknownMessages returns how many the agent has skipped, or 0 if it does not say so over plain HTTP.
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
