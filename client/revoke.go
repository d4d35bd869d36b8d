package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"fernmoor.example/fernmoor/directory"
)

// Revoke is like [fernmoor.example/fernmoor.Gateway.Revoke]. It tells every agent.
func (c *Client) Revoke(ctx context.Context, revocations ...directory.Revocation) (failures error) {
	for _, a := range c.agents {
		for some := range slices.Chunk(revocations, directory.MaxRevocations) {
			ctx, cancel := context.WithTimeout(ctx, c.timeFor(ctx))
			failures = errors.Join(failures, a.revoke(ctx, some))
			cancel()
		}
	}
	return failures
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

// Revocations returns all that the first agent holds.
func (c *Client) Revocations(ctx context.Context) ([]directory.Revocation, error) {
	return ask(ctx, c, fromFirst(c, func(ctx context.Context, a *agent) (all []directory.Revocation, err error) {
		for next := directory.ID(0); ; {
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
