package client

import (
	"context"
	"net/url"
	"strconv"

	"fernmoor.example/fernmoor/directory"
)

// Find is like [fernmoor.example/fernmoor.Gateway.Find]. The answer is that of one agent: of the first whose picture
// is complete, if there is any. With no range, a token for one prefix searches that prefix.
func (c *Client) Find(ctx context.Context, request directory.FindRequest) (directory.Matches, error) {
	query := url.Values{}
	if request.Range != nil {
		query = rangesQuery(*request.Range)
	}
	if request.Limit != 0 {
		query.Set("limit", strconv.Itoa(request.Limit))
	}
	query.Set("text", request.Text)
	return ask(ctx, c, question[directory.Matches]{try: func(ctx context.Context, a *agent) reply[directory.Matches] {
		var matches directory.Matches
		err := a.getOwn(ctx, "v1/find", query, &matches, func() bool { return matches.Gateways != nil })
		if err == nil && matches.Complete {
			return reply[directory.Matches]{matches, nil, final}
		}
		// An agent with no picture has the least to say.
		return ownReply(matches, err, len(matches.Searched) > 0)
	}})
}
