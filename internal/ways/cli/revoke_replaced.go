package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/credential"
	"fernmoor.example/fernmoor/internal/protocol/safety"
)

// noteReplaced lets a gateway run on if the folder lists each of the certificates, and a later one too. Any other number may be mistyped.
func (r *revoking) noteReplaced(id fernmoor.ID, numbers, issued []credential.Number) {
	earlier := issued[:max(len(issued)-1, 0)]
	replaced := r.replaced || !slices.ContainsFunc(numbers, func(number credential.Number) bool { return !slices.Contains(earlier, number) })
	soFar, repeated := r.runOn[id]
	r.runOn[id] = replaced && (soFar || !repeated)
}

// neighborsLearnWithin is how long a gateway's neighbors may go by its last certificate after a reload. Until then, revoking that would have them drop it.
const neighborsLearnWithin = 2 * safety.LongestRoundTrip

// checkReplaced keeps --replaced from shutting out a gateway that has yet to take its next certificate.
func (r *revoking) checkReplaced(ctx context.Context, ids []fernmoor.ID, numbers []credential.Number) error {
	const atOnce = 16
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i := 0; i < len(ids) && r.replaced && !r.force; i++ {
		asking.Go(func() error { return r.checkRunsOn(ctx, ids[i], numbers) })
	}
	err := asking.Wait()
	if err == nil && slices.ContainsFunc(ids, func(id fernmoor.ID) bool { return r.runOn[id] }) {
		time.Sleep(neighborsLearnWithin)
	}
	return err
}

// checkRunsOn refuses unless a gateway itself has named a certificate that is not among some. Nothing undoes a revocation.
func (r *revoking) checkRunsOn(ctx context.Context, id fernmoor.ID, numbers []credential.Number) error {
	refuse := func(why string) error {
		return invalid.Errorf("nothing is revoked: %v %s, or leave out --replaced to revoke that certificate in any case", id, why)
	}
	far, err := r.agent.StatusOf(withoutCalls(ctx), id)
	switch {
	case errors.Is(err, fernmoor.ErrConflict):
		return refuse("is in use twice, and one of the two may have the old certificate. Stop that one first")
	case errors.Is(err, fernmoor.ErrNotFound) && !far.Partitioned:
		return refuse("does not run, and may return with the old certificate. Repeat this once it is back")
	case err != nil:
		return &fernmoor.RetryError{Reason: fmt.Sprintf("nothing has changed: %v has not said which certificate it uses (%v). Try again", id, err)}
	}
	inUse, err := numbersOf(id, []string{far.Serial})
	switch {
	case err != nil:
		return refuse("names no serial number, since it or the agent runs release 0.6.1. Upgrade first")
	case slices.Contains(numbers, inUse[0]):
		return refuse("still runs with the serial number " + far.Serial + ". Reload it first")
	}
	return nil
}
