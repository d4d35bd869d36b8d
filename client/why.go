package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// Why is like [fernmoor.example/fernmoor.Gateway.Why]. The answer is that of one agent: of any that finds the gateway,
// or else of the one that knows most. A token sets the request's Within, so that must be nil.
func (c *Client) Why(ctx context.Context, request directory.WhyRequest) (directory.Why, error) {
	if request.Within != nil {
		return directory.Why{}, invalid.Errorf("a client's token says which ids it may ask about: leave Within out")
	}
	if err := request.Check(); err != nil {
		return directory.Why{}, err
	}
	query := url.Values{}
	if request.FeederBits != 0 {
		query.Set("feeder", strconv.Itoa(request.FeederBits))
	}
	try := func(ctx context.Context, a *agent) reply[directory.Why] {
		var why directory.Why
		// It takes no max_age, since it must know whether the gateway runs now.
		ctx = directory.WithMaxAge(ctx, 0)
		response, err := a.fetch(ctx, call{method: http.MethodGet, path: "v1/gateways/" + request.ID.String() + "/why", query: query, timed: true}, &why)
		if err == nil && response.code == http.StatusBadRequest {
			// The request is sound. Release 0.6.1 takes the rest of the path for a part of the id.
			err = barredError{fmt.Errorf("the agent at %s is too old to say why a gateway is dark: upgrade it, or ask another", a.base.Host)}
		}
		if err == nil && (response.code != http.StatusOK || why.State == "") {
			err = a.refusal(response)
		}
		if err == nil && why.State == directory.PresenceRunning {
			return reply[directory.Why]{why, nil, final}
		}
		return ownReply(why, err, why.State != directory.PresenceUndecided && !why.Partitioned)
	}
	why, err := ask(ctx, c, question[directory.Why]{try: try, merge: fullestWhy})
	return why, silenceAsRetry(err)
}

// fullestWhy takes the one that knows most among the best replies.
func fullestWhy(replies []reply[directory.Why]) directory.Why {
	best := replies[0]
	for _, r := range replies[1:] {
		if r.worth == best.worth && r.err == nil && knowsMore(r.value, best.value) {
			best = r
		}
	}
	return best.value
}

// knowsMore goes by the evidence first. A leaf's own agent has none, and asks nobody. Of two that ask, one may have a record of the id that the other lacks.
func knowsMore(a, b directory.Why) bool {
	switch {
	case len(a.Evidence) != len(b.Evidence):
		return len(a.Evidence) > len(b.Evidence)
	case (a.Asked > 0) != (b.Asked > 0):
		return a.Asked > 0
	case a.Asked == 0:
		return a.State == directory.PresenceNeverSeen
	}
	return b.State == directory.PresenceNeverSeen
}
