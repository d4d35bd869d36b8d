package client

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"fernmoor.example/fernmoor"
)

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 8 * time.Second
	// maxReplyMargin is left for the agent's answer to cross a slow link.
	maxReplyMargin = 300 * time.Millisecond
)

// question is a request that an agent puts to the directory. Success is the status of its positive answer.
type question struct {
	path    string
	query   url.Values
	success string
}

// ask repeats a question until its outcome is not retry, or too little time is left to wait.
func ask[Value any](ctx context.Context, c *Client, q question) (Value, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		value, err := failOver(ctx, c, func(ctx context.Context, a agent) attempt[Value] { return askOnce[Value](ctx, a, q) })
		var retry *fernmoor.RetryError
		if errors.As(err, new(silenceError)) {
			return value, &fernmoor.RetryError{Reason: err.Error()}
		} else if !errors.As(err, &retry) {
			return value, err
		}
		// Jitter keeps clients that were refused together from returning together.
		wait := max(retry.After, backoff)
		wait += rand.N(wait/4 + 1)
		if wait+firstBackoff > timeLeft(ctx) {
			return value, err
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}

func timeLeft(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return max(time.Until(deadline), time.Millisecond)
}

func askOnce[Value any](ctx context.Context, a agent, q question) (r attempt[Value]) {
	left, query := timeLeft(ctx), maps.Clone(q.query)
	query.Set("timeout", min(left-min(left/10, maxReplyMargin), fernmoor.DefaultTimeout).Truncate(time.Microsecond).String())
	response, err := a.get(ctx, q.path, query, &r.value)
	if err == nil && (response.code != http.StatusOK || response.Outcome != q.success) {
		err = a.refusal(response)
	}
	r.err, r.worth = err, worthOf(err, response.Partitioned)
	return r
}
