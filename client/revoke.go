package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"fernmoor.example/fernmoor/directory"
)

// revokeTakes is the longest that an agent needs to ask its fleet before and after storing revocations.
const revokeTakes = 3 * time.Minute

// ErrPartlyRefused says that an agent has refused revocations, while it or another may have taken some.
var ErrPartlyRefused = errors.New("some revocations may take effect, but an agent has refused others")

// Revoke is like [fernmoor.example/fernmoor.Gateway.Revoke]. It tells every agent that is no leaf, and fails unless each confirms.
// The error is [directory.ErrInvalid] only if none has taken any.
func (c *Client) Revoke(ctx context.Context, revocations ...directory.Revocation) error {
	c = c.withoutLeaves(ctx)
	failures, taken := make([]error, len(c.agents)), make([]bool, len(c.agents))
	var telling sync.WaitGroup
	for i, a := range c.agents {
		telling.Go(func() { taken[i], failures[i] = c.revokeAt(ctx, a, revocations) })
	}
	telling.Wait()
	err := errors.Join(failures...)
	if errors.Is(err, directory.ErrInvalid) && slices.Contains(taken, true) {
		return fmt.Errorf("%w: %s", ErrPartlyRefused, strings.ReplaceAll(err.Error(), "nothing is revoked: ", ""))
	}
	return err
}

// revokeAt also reports whether the agent may have taken any.
func (c *Client) revokeAt(ctx context.Context, a *agent, revocations []directory.Revocation) (taken bool, failure error) {
	// An agent that hangs is not given as long as one that asks its fleet.
	quick, cancel := context.WithTimeout(ctx, c.timeFor(ctx))
	defer cancel()
	if _, err := a.status(quick); errors.As(err, new(silenceError)) {
		return false, err
	}
	for some := range slices.Chunk(revocations, directory.MaxRevocations) {
		ctx, cancel := context.WithTimeout(ctx, revokeTakes+c.patience())
		err := a.revoke(ctx, some)
		cancel()
		if errors.Is(err, directory.ErrInvalid) {
			return taken, err
		}
		if taken, failure = true, cmp.Or(failure, err); errors.As(err, new(silenceError)) {
			break
		}
	}
	return taken, failure
}

func (a *agent) revoke(ctx context.Context, revocations []directory.Revocation) error {
	body, _ := json.Marshal(directory.Revocations{Revocations: revocations}) // It always encodes.
	reply, err := a.send(ctx, call{method: http.MethodPost, path: "v1/revocations", body: body})
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	response, err := a.read(ctx, reply, new(directory.Revocations))
	if err == nil && response.code != http.StatusOK {
		return a.refusal(response)
	}
	return err
}

// Revocations returns all that the first agent which is no leaf holds of single certificates.
func (c *Client) Revocations(ctx context.Context) ([]directory.Revocation, error) {
	return c.revocationsFrom(ctx, 0)
}

// Cutoffs returns the rest, from [directory.FirstOfCutoffs] on.
func (c *Client) Cutoffs(ctx context.Context) ([]directory.Revocation, error) {
	return c.revocationsFrom(ctx, directory.FirstOfCutoffs)
}

func (c *Client) revocationsFrom(ctx context.Context, start directory.ID) ([]directory.Revocation, error) {
	c = c.withoutLeaves(ctx)
	return ask(ctx, c, fromFirst(c, func(ctx context.Context, a *agent) (all []directory.Revocation, err error) {
		for next := start; ; {
			var page directory.Revocations
			err := a.getOwn(ctx, "v1/revocations", url.Values{"page": {next.String()}}, &page, func() bool {
				return page.Revocations != nil && (page.Next == nil || *page.Next > next)
			})
			if all = append(all, page.Revocations...); err != nil || page.Next == nil {
				return all, err
			}
			next = *page.Next
		}
	}))
}
