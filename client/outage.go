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
	return ask(ctx, c, fromSurest(func(ctx context.Context, a *agent) (picture fernmoor.Picture, sure bool, err error) {
		err = a.getOwn(ctx, "v1/picture", query, &picture, func() bool { return picture.Cursor != "" })
		return picture, picture.Status == fernmoor.PictureLive && picture.Searched && !picture.Partitioned, err
	}))
}

// Outage is like [fernmoor.Gateway.Outage]. It is that of one agent, chosen as by [Client.Picture].
func (c *Client) Outage(ctx context.Context, ranges ...fernmoor.Range) (fernmoor.Outage, error) {
	return ask(ctx, c, fromSurest(func(ctx context.Context, a *agent) (fernmoor.Outage, bool, error) {
		outage, err := a.outage(ctx, ranges)
		return outage, outage.Complete, err
	}))
}

func (a *agent) outage(ctx context.Context, ranges []fernmoor.Range) (fernmoor.Outage, error) {
	query, dark, complete := rangesQuery(ranges...), []fernmoor.Dark{}, true
	for next := fernmoor.ID(0); ; {
		var page fernmoor.Outage
		query.Set("page", next.String())
		err := a.getOwn(ctx, "v1/watch/outage", query, &page, func() bool { return page.Dark != nil && (page.Next == nil || *page.Next > next) })
		dark, complete = append(dark, page.Dark...), complete && page.Complete
		if err != nil || page.Next == nil {
			page.Dark, page.Complete = dark, complete
			return page, err
		}
		next = *page.Next
	}
}

// getOwn asks for what an agent knows by itself. Given tells the answer from another server's.
func (a *agent) getOwn(ctx context.Context, path string, query url.Values, body any, given func() bool) error {
	response, err := a.get(ctx, path, query, body)
	if err == nil && (response.code != http.StatusOK || !given()) {
		err = a.refusal(response)
	}
	return err
}

// fromSurest is the question for what each agent has seen by itself.
func fromSurest[Value any](get func(context.Context, *agent) (value Value, sure bool, err error)) question[Value] {
	return question[Value]{try: func(ctx context.Context, a *agent) reply[Value] {
		value, sure, err := get(ctx, a)
		if err == nil && !sure {
			return reply[Value]{value, nil, cutOff}
		}
		return reply[Value]{value, err, worthOf(err, false)}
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
