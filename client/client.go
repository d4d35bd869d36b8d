// Package client asks a running agent, over its HTTP API, where gateways are.
//
// A [Client] has the same methods, results and errors as an embedded
// [fernmoor.Gateway]. It also asks again when the agent says retry, backing off
// for at least as long as the agent's Retry-After, until its time is up.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/loopback"
)

// Defaults of [Config].
const (
	DefaultAddress = "127.0.0.1:7471"
	DefaultTimeout = 10 * time.Second
)

const maxIdleConnections = 64

// Config says how to reach an agent. The zero value reaches the one on this machine.
type Config struct {
	// Address is HOST:PORT, or an http or https URL. HOST:PORT means https unless it
	// is loopback, since an agent that listens anywhere else speaks only TLS.
	Address string
	// Token is the agent's API token, if it has one.
	Token string
	// TLS, if set, makes the client use https, and verify the agent by these settings.
	TLS *tls.Config
	// Timeout is the longest that one lookup or page takes, retries included.
	// A context's deadline can shorten it.
	Timeout time.Duration
}

// Client asks one agent. Its methods are safe for concurrent use, and share connections.
type Client struct {
	base    *url.URL
	token   string
	timeout time.Duration
	http    *http.Client
}

// New checks the settings. It makes no connection yet.
func New(config Config) (*Client, error) {
	base, err := baseURL(config)
	if err != nil {
		return nil, err
	}
	switch {
	case config.Timeout < 0:
		return nil, invalid.Errorf("timeout %s is negative", config.Timeout)
	case config.Timeout == 0:
		config.Timeout = DefaultTimeout
	}
	return &Client{base: base, token: config.Token, timeout: config.Timeout, http: &http.Client{
		// Neither a proxy nor a redirect gets to see the token.
		Transport: &http.Transport{
			TLSClientConfig:     config.TLS,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     30 * time.Second,
			DisableCompression:  true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

func baseURL(config Config) (*url.URL, error) {
	text := config.Address
	if text == "" {
		text = DefaultAddress
	}
	bare := !strings.Contains(text, "://")
	if bare {
		text = "http://" + text
	}
	base, err := url.Parse(text)
	if err != nil || base.Host == "" || (bare && base.Port() == "") || (base.Scheme != "http" && base.Scheme != "https") {
		return nil, invalid.Errorf("agent address %.80q is neither HOST:PORT nor an http or https URL", config.Address)
	}
	switch local := loopback.IsHost(base.Hostname()); {
	case bare && (config.TLS != nil || !local):
		base.Scheme = "https"
	case base.Scheme == "https":
	case config.TLS != nil:
		return nil, invalid.Errorf("agent address %.80q is plain http, but TLS settings were given", config.Address)
	case config.Token != "" && !local:
		return nil, invalid.Errorf("agent address %.80q is plain http and not loopback, so the token would travel in the clear: use https", config.Address)
	}
	return base, nil
}

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Lookup finds the gateway with an id. The directory's refusals are
// [fernmoor.ErrNotFound] and, once time is up, a [*fernmoor.RetryError].
func (c *Client) Lookup(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	return c.lookup(ctx, id, url.Values{})
}

// Trace is like [Client.Lookup], and also fills in the path that the lookup took.
func (c *Client) Trace(ctx context.Context, id fernmoor.ID) (fernmoor.Found, error) {
	return c.lookup(ctx, id, url.Values{"trace": {"true"}})
}

func (c *Client) lookup(ctx context.Context, id fernmoor.ID, query url.Values) (fernmoor.Found, error) {
	answer, err := c.ask(ctx, "v1/gateways/"+id.String(), query, "found")
	return answer.Found, err
}

// Range returns the first page of a range: at most limit gateways, or
// [fernmoor.DefaultLimit] if limit is zero. With a [*fernmoor.RetryError], the
// page holds the gateways confirmed so far, and others may be missing.
func (c *Client) Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	query := url.Values{"from": {r.From.String()}, "to": {r.To.String()}}
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	answer, err := c.ask(ctx, "v1/gateways", query, "complete")
	return answer.Page, err
}

// All yields every gateway of a range in id order. See [fernmoor.Members].
func (c *Client) All(ctx context.Context, r fernmoor.Range) iter.Seq2[fernmoor.Peer, error] {
	return fernmoor.Members(ctx, c, r)
}

// Status returns a snapshot of the agent's own gateway.
func (c *Client) Status(ctx context.Context) (fernmoor.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	var body struct {
		verdict
		fernmoor.Status
	}
	response, err := c.get(ctx, "v1/status", nil, &body)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		err = errors.New(c.silence())
	case err == nil && (response.code != http.StatusOK || body.Bits == ""):
		err = c.refusal(response, body.verdict)
	}
	return body.Status, err
}
