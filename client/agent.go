package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/permit"
)

const (
	// maxBodyBytes is several times the largest page.
	maxBodyBytes = 8 << 20
	// A body of over smallBodyBytes is sent only once the agent has agreed to take it.
	smallBodyBytes = 4 << 10
)

// ErrUnauthorized says that the agent wants a token, or another one.
var ErrUnauthorized = errors.New("the agent's API token is missing or wrong")

// agent speaks HTTP to one address.
type agent struct {
	base  *url.URL
	token *token
	http  *http.Client
	pulse pulse
	// permit, if set, goes with each request.
	permit string
}

// call is one HTTP request.
type call struct {
	method, path string
	query        url.Values
	body         []byte
	// timed has the agent told how much time is left, once there is a connection.
	timed bool
	// lasting is for a stream that is asked for again until it opens. Each try looks the name up anew, as it may have moved from a server that refuses.
	lasting bool
}

// verdict is what every answer but a status begins with.
type verdict struct {
	Outcome     string `json:"status"`
	Reason      string `json:"reason"`
	Partitioned bool   `json:"partitioned"`
	Taken       bool   `json:"taken"`
}

// response is what all of an agent's responses have in common.
type response struct {
	verdict
	code       int
	retryAfter time.Duration
	// prefix is that of the token, if it has one.
	prefix string
	// date is its Date header.
	date string
}

// replaces reports whether the token's file has another by now than one that was used.
func (t *token) replaces(used string) bool { return t.reload() == nil && t.String() != used }

// send tries again if the token is refused and its file has another by now.
func (a *agent) send(ctx context.Context, c call) (*http.Response, error) {
	used := a.token.String()
	reply, err := a.sendWith(ctx, c, used)
	if err != nil || reply.StatusCode != http.StatusUnauthorized || !a.token.replaces(used) {
		return reply, err
	}
	_ = reply.Body.Close() // It only says that the token is wrong.
	return a.sendWith(ctx, c, a.token.String())
}

func (a *agent) sendWith(ctx context.Context, c call, token string) (*http.Response, error) {
	target := a.base.JoinPath(c.path)
	target.RawQuery = c.query.Encode()
	request, err := http.NewRequestWithContext(a.pulse.tracing(ctx), c.method, target.String(), bytes.NewReader(c.body))
	if err != nil {
		return nil, err
	}
	request.Close = c.lasting
	if c.timed {
		request = a.timed(request, c.query)
	}
	if c.body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if len(c.body) > smallBodyBytes {
		request.Header.Set("Expect", "100-continue")
	}
	if a.permit != "" {
		request.Header.Set(permit.Header, a.permit)
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := a.http.Do(request)
	if err != nil {
		return nil, a.failure(ctx, "cannot reach", errors.Unwrap(err))
	}
	unavailable := reply.StatusCode == http.StatusServiceUnavailable || reply.StatusCode == http.StatusGatewayTimeout
	turnedAway := unavailable && !isAgentsRefusal(reply)
	if a.pulse.turnedAway.Store(turnedAway); turnedAway {
		return reply, nil
	}
	a.pulse.heard()
	reply.Body = pulsingBody{reply.Body, &a.pulse}
	return reply, nil
}

// isAgentsRefusal tells an agent's own refusal from a proxy's, and leaves the body to be read.
func isAgentsRefusal(reply *http.Response) bool {
	const retry, failure = `{"status":"retry"`, `{"status":"error"`
	body := bufio.NewReader(reply.Body)
	reply.Body = struct {
		io.Reader
		io.Closer
	}{body, reply.Body}
	head, _ := body.Peek(len(retry)) // A shorter one is no agent's.
	return string(head) == retry || string(head) == failure
}

func (a *agent) failure(ctx context.Context, doing string, err error) error {
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return silenceError{a.base.Host}
	}
	return fmt.Errorf("%s the agent at %s: %w", doing, a.base.Host, err)
}

func (a *agent) fetch(ctx context.Context, c call, body any) (response, error) {
	reply, err := a.send(ctx, c)
	if err != nil {
		return response{}, err
	}
	defer reply.Body.Close()
	return a.read(ctx, reply, body)
}

func (a *agent) status(ctx context.Context) (status directory.Status, err error) {
	err = a.getOwn(ctx, "v1/status", nil, &status, func() bool { return status.Bits != "" })
	return status, err
}

func (a *agent) readBody(ctx context.Context, reply *http.Response) ([]byte, error) {
	answer := io.LimitReader(reply.Body, maxBodyBytes)
	if reply.StatusCode != http.StatusOK {
		return io.ReadAll(answer)
	}
	arriving := a.pulse.expect(ctx, answer, reply.ContentLength)
	text, err := io.ReadAll(arriving)
	arriving.end(err != nil && ctx.Err() != nil)
	return text, err
}

func (a *agent) read(ctx context.Context, reply *http.Response, body any) (response, error) {
	text, err := a.readBody(ctx, reply)
	if err != nil {
		return response{}, a.failure(ctx, "reading from", err)
	}
	r := response{code: reply.StatusCode, retryAfter: parseRetryAfter(reply.Header.Get("Retry-After")), prefix: reply.Header.Get(permit.PrefixHeader)}
	r.date = reply.Header.Get("Date")
	switch {
	case json.Unmarshal(text, &r.verdict) == nil && json.Unmarshal(text, body) == nil:
		return r, nil
	case bytes.Contains(text, []byte("HTTP request to an HTTPS server")):
		return r, barredError{fmt.Errorf("the agent speaks TLS: give its address as https://%s", a.base.Host)}
	}
	return r, a.stranger(reply.StatusCode, fmt.Sprintf(", %.80q", text))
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
func (a *agent) refusal(r response) error {
	switch {
	case r.code == http.StatusNotFound && r.Outcome == "not_found":
		return directory.ErrNotFound
	case r.Outcome == "retry":
		return &directory.RetryError{Reason: r.Reason, After: r.retryAfter, Taken: r.Taken}
	case r.code == http.StatusUnauthorized:
		return ErrUnauthorized
	case r.code == http.StatusGone && r.Outcome == "error":
		return cursorError(r.Reason)
	case r.code == http.StatusBadRequest && r.Outcome == "error":
		return invalid.Errorf("%s", r.Reason)
	case r.Outcome == "error":
		barred := barredError{fmt.Errorf("the agent at %s refused with HTTP %d: %s", a.base.Host, r.code, r.Reason)}
		if within, err := directory.ParsePrefix(r.prefix); err == nil && r.code == http.StatusForbidden {
			return prefixError{barred, within}
		}
		return barred
	}
	return a.stranger(r.code, "")
}
