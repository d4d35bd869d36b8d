// Package client asks running agents, over their HTTP API, where gateways are.
//
// A [Client] has the same methods, results and errors as an embedded
// [fernmoor.Gateway]. It also asks again when the agent says retry, backing off
// for at least as long as the agent's Retry-After, until its time is up. Given
// several agents, it turns to the next when one fails, lags or has no sure answer.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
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
	// Fallbacks are the addresses of other agents of the same fleet, in the order in which to turn to them.
	Fallbacks []string
	// Token is the agents' API token, if they have one.
	Token string
	// TLS verifies the agents. If no address is https without it, it makes loopback https.
	TLS *tls.Config
	// Timeout is the longest that one lookup or page takes, retries included.
	// A context's deadline can shorten it.
	Timeout time.Duration
}

// Client asks agents. Its methods are safe for concurrent use, and share connections.
type Client struct {
	agents []agent
	// favorite is the agent that gave the last sure answer. It is asked first.
	favorite atomic.Int32
	timeout  time.Duration
	http     *http.Client
}

// New checks the settings. It makes no connection yet.
func New(config Config) (*Client, error) {
	bases, err := baseURLs(config)
	if err != nil {
		return nil, err
	}
	if config.Timeout < 0 {
		return nil, invalid.Errorf("timeout %s is negative", config.Timeout)
	}
	c := &Client{timeout: cmp.Or(config.Timeout, DefaultTimeout), http: &http.Client{
		// Neither a proxy nor a redirect gets to see the token.
		Transport: &http.Transport{
			TLSClientConfig:     config.TLS,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     30 * time.Second,
			DisableCompression:  true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	for _, base := range bases {
		c.agents = append(c.agents, agent{base: base, token: config.Token, http: c.http})
	}
	return c, nil
}

func baseURLs(config Config) (bases []*url.URL, err error) {
	addresses := append([]string{cmp.Or(config.Address, DefaultAddress)}, config.Fallbacks...)
	schemes := loopback.Schemes(addresses, config.TLS != nil)
	for i, address := range addresses {
		text, bare := address, !strings.Contains(address, "://")
		if bare {
			text = schemes[i] + "://" + address
		}
		switch base, err := url.Parse(text); {
		case err != nil || base.Host == "" || (bare && base.Port() == "") || (base.Scheme != "http" && base.Scheme != "https"):
			return nil, invalid.Errorf("agent address %.80q is neither HOST:PORT nor an http or https URL", address)
		case config.TLS != nil && !slices.Contains(schemes, "https"):
			return nil, invalid.Errorf("agent address %.80q is plain http, but TLS settings were given", address)
		case base.Scheme == "http" && config.Token != "" && !loopback.IsHost(base.Hostname()):
			return nil, invalid.Errorf("agent address %.80q is plain http and not loopback, so the token would travel in the clear: use https", address)
		default:
			bases = append(bases, base)
		}
	}
	return bases, nil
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
	return ask[fernmoor.Found](ctx, c, question{"v1/gateways/" + id.String(), query, "found"})
}

// Range returns the first page of a range: at most limit gateways, or
// [fernmoor.DefaultLimit] if limit is zero. With a [*fernmoor.RetryError], the
// page holds the gateways confirmed so far, and others may be missing.
func (c *Client) Range(ctx context.Context, r fernmoor.Range, limit int) (fernmoor.Page, error) {
	return ask[fernmoor.Page](ctx, c, rangeQuestion(r, limit))
}

// Records is like [Client.Range], with profiles. See [fernmoor.Gateway.Records].
func (c *Client) Records(ctx context.Context, r fernmoor.Range, limit int, tag string) (fernmoor.PageOf[fernmoor.Record], error) {
	q := rangeQuestion(r, limit)
	if q.query.Set("include", "profile"); tag != "" {
		q.query.Set("tag", tag)
	}
	return ask[fernmoor.PageOf[fernmoor.Record]](ctx, c, q)
}

func rangeQuestion(r fernmoor.Range, limit int) question {
	query := url.Values{"from": {r.From.String()}, "to": {r.To.String()}}
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	return question{"v1/gateways", query, "complete"}
}

// All yields every gateway of a range in id order. See [fernmoor.Members].
func (c *Client) All(ctx context.Context, r fernmoor.Range) iter.Seq2[fernmoor.Peer, error] {
	return fernmoor.Members(ctx, c, r)
}

// StatusOf finds a gateway and asks how it is doing. It fails as [Client.Lookup] does.
func (c *Client) StatusOf(ctx context.Context, id fernmoor.ID) (fernmoor.Condition, error) {
	return ask[fernmoor.Condition](ctx, c, question{"v1/gateways/" + id.String() + "/status", url.Values{}, "found"})
}

// Status returns a snapshot of an agent's own gateway: of the first that answers.
func (c *Client) Status(ctx context.Context) (fernmoor.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return failOver(ctx, c, func(ctx context.Context, a agent) (r attempt[fernmoor.Status]) {
		response, err := a.get(ctx, "v1/status", nil, &r.value)
		if err == nil && (response.code != http.StatusOK || r.value.Bits == "") {
			err = a.refusal(response)
		}
		if r.err = err; err == nil {
			r.worth = sure
		}
		return r
	})
}
