package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"fernmoor.example/fernmoor"
)

// Picture is like [fernmoor.Gateway.Picture]. All agents keep the range watched, and the picture is that of one: of the
// first to answer that is live and not cut off, if there is any. Another agent's cursor gives a whole picture.
func (c *Client) Picture(ctx context.Context, request fernmoor.PictureRequest) (fernmoor.Picture, error) {
	query := rangesQuery(request.Range)
	query.Set("district", strconv.Itoa(request.Layout.District))
	query.Set("feeder", strconv.Itoa(request.Layout.Feeder))
	query.Set("cursor", request.Cursor)
	return ask(ctx, c, fromSurest("v1/picture", query, func(p fernmoor.Picture) (given, sure bool) {
		return p.Cursor != "", p.Status == fernmoor.PictureLive && p.Searched && !p.Partitioned
	}))
}

// Outage is like [fernmoor.Gateway.Outage]. It is that of one agent, chosen as by [Client.Picture].
func (c *Client) Outage(ctx context.Context, ranges ...fernmoor.Range) (fernmoor.Outage, error) {
	return ask(ctx, c, fromSurest("v1/watch/outage", rangesQuery(ranges...), func(o fernmoor.Outage) (given, sure bool) {
		return o.Dark != nil, o.Complete
	}))
}

// fromSurest is the question for what each agent has seen by itself.
func fromSurest[Value any](path string, query url.Values, judge func(Value) (given, sure bool)) question[Value] {
	return question[Value]{try: func(ctx context.Context, a *agent) (r reply[Value]) {
		response, err := a.get(ctx, path, query, &r.value)
		given, sure := judge(r.value)
		if err == nil && (response.code != http.StatusOK || !given) {
			err = a.refusal(response)
		}
		if r.err, r.worth = err, worthOf(err, false); err == nil && !sure {
			r.worth = cutOff
		}
		return r
	}}
}

// Retire is like [fernmoor.Gateway.Retire], at each agent. It returns the largest count, and the errors of those that failed.
func (c *Client) Retire(ctx context.Context, r fernmoor.Range) (most int, failures error) {
	for _, a := range c.agents {
		ctx, cancel := context.WithTimeout(ctx, c.timeFor(ctx))
		count, err := a.retire(ctx, r)
		most, failures = max(most, count), errors.Join(failures, err)
		cancel()
	}
	return most, failures
}

func (a *agent) retire(ctx context.Context, r fernmoor.Range) (int, error) {
	reply, err := a.send(ctx, call{http.MethodPost, "v1/picture/retire", rangesQuery(r), nil})
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	var body struct{ Retired int }
	response, err := a.read(ctx, reply, &body)
	if err == nil && response.code != http.StatusOK {
		err = a.refusal(response)
	}
	return body.Retired, err
}

func rangesQuery(ranges ...fernmoor.Range) url.Values {
	query := url.Values{}
	for _, r := range ranges {
		query.Add("from", r.From.String())
		query.Add("to", r.To.String())
	}
	return query
}
