package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"fernmoor.example/fernmoor"
)

// Revoke is like [fernmoor.Gateway.Revoke]. It tells every agent.
func (c *Client) Revoke(ctx context.Context, revocations ...fernmoor.Revocation) (failures error) {
	for _, a := range c.agents {
		for some := range slices.Chunk(revocations, fernmoor.MaxRevocations) {
			ctx, cancel := context.WithTimeout(ctx, c.timeFor(ctx))
			failures = errors.Join(failures, a.revoke(ctx, some))
			cancel()
		}
	}
	return failures
}

func (a *agent) revoke(ctx context.Context, revocations []fernmoor.Revocation) error {
	body, _ := json.Marshal(fernmoor.Revocations{Revocations: revocations}) // It always encodes.
	reply, err := a.send(ctx, call{method: http.MethodPost, path: "v1/revocations", body: body})
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	response, err := a.read(ctx, reply, new(fernmoor.Revocations))
	if err == nil && response.code != http.StatusOK {
		return a.refusal(response)
	}
	return err
}

// Revocations returns all that the first agent holds.
func (c *Client) Revocations(ctx context.Context) ([]fernmoor.Revocation, error) {
	return ask(ctx, c, fromFirst(c, func(ctx context.Context, a *agent) (all []fernmoor.Revocation, err error) {
		for next := fernmoor.ID(0); ; {
			var page fernmoor.Revocations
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
