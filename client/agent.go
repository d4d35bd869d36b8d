package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
)

// maxBodyBytes is several times the largest page.
const maxBodyBytes = 8 << 20

// ErrUnauthorized says that the agent wants a token, or another one.
var ErrUnauthorized = errors.New("the agent's API token is missing or wrong")

// agent speaks HTTP to one address.
type agent struct {
	base  *url.URL
	token string
	http  *http.Client
}

// verdict is what every answer but a status begins with.
type verdict struct {
	Outcome     string `json:"status"`
	Reason      string `json:"reason"`
	Partitioned bool   `json:"partitioned"`
}

// response is what all of an agent's responses have in common.
type response struct {
	verdict
	code       int
	retryAfter time.Duration
}

// silenceError says that an agent did not answer before the deadline.
type silenceError struct{ host string }

func (e silenceError) Error() string { return "the agent at " + e.host + " did not answer in time" }

func (a agent) send(ctx context.Context, method, path string, query url.Values, body []byte) (*http.Response, error) {
	target := a.base.JoinPath(path)
	target.RawQuery = query.Encode()
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if a.token != "" {
		request.Header.Set("Authorization", "Bearer "+a.token)
	}
	reply, err := a.http.Do(request)
	if err != nil {
		return nil, a.failure(ctx, "cannot reach", errors.Unwrap(err))
	}
	return reply, nil
}

func (a agent) failure(ctx context.Context, doing string, err error) error {
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return silenceError{a.base.Host}
	}
	return fmt.Errorf("%s the agent at %s: %w", doing, a.base.Host, err)
}

func (a agent) get(ctx context.Context, path string, query url.Values, body any) (response, error) {
	reply, err := a.send(ctx, http.MethodGet, path, query, nil)
	if err != nil {
		return response{}, err
	}
	defer reply.Body.Close()
	return a.read(ctx, reply, body)
}

// stream returns the body of an answer that comes line by line.
func (a agent) stream(ctx context.Context, method, path string, query url.Values, body []byte) (io.ReadCloser, error) {
	reply, err := a.send(ctx, method, path, query, body)
	if err != nil {
		return nil, err
	}
	if reply.StatusCode == http.StatusOK {
		return reply.Body, nil
	}
	defer reply.Body.Close()
	response, err := a.read(ctx, reply, new(struct{}))
	return nil, cmp.Or(err, a.refusal(response))
}

func (a agent) read(ctx context.Context, reply *http.Response, body any) (response, error) {
	text, err := io.ReadAll(io.LimitReader(reply.Body, maxBodyBytes))
	if err != nil {
		return response{}, a.failure(ctx, "reading from", err)
	}
	r := response{code: reply.StatusCode, retryAfter: parseRetryAfter(reply.Header.Get("Retry-After"))}
	switch {
	case json.Unmarshal(text, &r.verdict) == nil && json.Unmarshal(text, body) == nil:
		return r, nil
	case bytes.Contains(text, []byte("HTTP request to an HTTPS server")):
		return r, fmt.Errorf("the agent speaks TLS: give its address as https://%s", a.base.Host)
	}
	return r, fmt.Errorf("%s did not answer as an agent does: HTTP %d, %.80q", a.base.Host, reply.StatusCode, text)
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
func (a agent) refusal(r response) error {
	switch {
	case r.code == http.StatusNotFound && r.Outcome == "not_found":
		return fernmoor.ErrNotFound
	case r.Outcome == "retry":
		return &fernmoor.RetryError{Reason: r.Reason, After: r.retryAfter}
	case r.code == http.StatusUnauthorized:
		return ErrUnauthorized
	case r.code == http.StatusBadRequest && r.Outcome == "error":
		return invalid.Errorf("%s", r.Reason)
	case r.Outcome == "error":
		return fmt.Errorf("the agent at %s refused with HTTP %d: %s", a.base.Host, r.code, r.Reason)
	}
	return fmt.Errorf("%s did not answer as an agent does: HTTP %d", a.base.Host, r.code)
}
