package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

const (
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 8 * time.Second
	// maxReplyMargin is left for the agent's answer to cross a slow link.
	maxReplyMargin = 300 * time.Millisecond
	// maxBodyBytes is several times the largest page.
	maxBodyBytes = 2 << 20
)

// ErrUnauthorized says that the agent wants a token, or another one.
var ErrUnauthorized = errors.New("the agent's API token is missing or wrong")

// verdict is what every answer but a status begins with.
type verdict struct {
	Outcome string `json:"status"`
	Reason  string `json:"reason"`
}

// answer has the fields of all answers to lookups and ranges.
type answer struct {
	verdict
	fernmoor.Found
	fernmoor.Page
}

// response is what counts of an HTTP response, apart from its body.
type response struct {
	code       int
	retryAfter time.Duration
}

// ask repeats a request until its outcome is not retry, or too little time is left to wait.
func (c *Client) ask(ctx context.Context, path string, query url.Values, success string) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		left := max(time.Until(deadline), time.Millisecond)
		query.Set("timeout", min(left-min(left/10, maxReplyMargin), fernmoor.DefaultTimeout).Truncate(time.Microsecond).String())
		answer, err := c.askOnce(ctx, path, query, success)
		var retry *fernmoor.RetryError
		if !errors.As(err, &retry) {
			return answer, err
		}
		// Jitter keeps clients that were refused together from returning together.
		wait := max(retry.After, backoff)
		wait += rand.N(wait/4 + 1)
		if wait+firstBackoff > time.Until(deadline) {
			return answer, err
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return answer, ctx.Err()
		}
	}
}

func (c *Client) askOnce(ctx context.Context, path string, query url.Values, success string) (answer, error) {
	var body answer
	response, err := c.get(ctx, path, query, &body)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return answer{}, &fernmoor.RetryError{Reason: c.silence()}
	case err != nil:
		return answer{}, err
	case response.code != http.StatusOK || body.Outcome != success:
		return body, c.refusal(response, body.verdict)
	}
	return body, nil
}

func (c *Client) silence() string { return "the agent at " + c.base.Host + " did not answer in time" }

func (c *Client) get(ctx context.Context, path string, query url.Values, body any) (response, error) {
	target := c.base.JoinPath(path)
	target.RawQuery = query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return response{}, err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	reply, err := c.http.Do(request)
	if err != nil {
		return response{}, fmt.Errorf("cannot reach the agent at %s: %w", c.base.Host, errors.Unwrap(err))
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(io.LimitReader(reply.Body, maxBodyBytes))
	if err != nil {
		return response{}, fmt.Errorf("reading from the agent at %s: %w", c.base.Host, err)
	}
	if json.Unmarshal(text, body) != nil {
		if bytes.Contains(text, []byte("HTTP request to an HTTPS server")) {
			return response{}, fmt.Errorf("the agent speaks TLS: give its address as https://%s", c.base.Host)
		}
		return response{}, fmt.Errorf("%s did not answer as an agent does: HTTP %d, %.80q", c.base.Host, reply.StatusCode, text)
	}
	return response{code: reply.StatusCode, retryAfter: parseRetryAfter(reply.Header.Get("Retry-After"))}, nil
}

// parseRetryAfter reads either form of the header: seconds, or a date.
func parseRetryAfter(header string) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 31); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(header); err == nil {
		return max(time.Until(date), 0)
	}
	return 0
}

// refusal types an unsuccessful answer. It goes by the body, so that the 404 of
// some other server is never taken for the directory's not-found.
func (c *Client) refusal(r response, v verdict) error {
	switch {
	case r.code == http.StatusNotFound && v.Outcome == "not_found":
		return fernmoor.ErrNotFound
	case v.Outcome == "retry":
		return &fernmoor.RetryError{Reason: v.Reason, After: r.retryAfter}
	case r.code == http.StatusUnauthorized:
		return ErrUnauthorized
	case r.code == http.StatusBadRequest && v.Outcome == "error":
		return invalid.Errorf("%s", v.Reason)
	case v.Outcome == "error":
		return fmt.Errorf("the agent at %s refused with HTTP %d: %s", c.base.Host, r.code, v.Reason)
	}
	return fmt.Errorf("%s did not answer as an agent does: HTTP %d", c.base.Host, r.code)
}
