// Package client asks running agents, over their HTTP API, where gateways are.
//
// A [Client] has the same methods, results and errors as an embedded
// [fernmoor.example/fernmoor.Gateway]. It also asks again when the agent says retry, backing off
// for at least as long as the agent's Retry-After, until its time is up.
//
// Given several agents, it asks all at once, and finds or lists a gateway that any of them reaches.
// A negative answer stands only once each agent has given it too, or is shown to be gone, frozen or isolated.
// That takes up to a second for one that refuses connections, is isolated, or is frozen on this Linux machine
// and reached without TLS. Any other silence takes 4 s, and so does an agent in its first seconds of isolation.
// An agent that says retry, rejects the token or the handshake,
// or is still at work when time is up makes it a [*directory.RetryError] that names that agent.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"iter"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/base/loopback"
)

// Defaults of [Config].
const (
	DefaultAddress = "127.0.0.1:7471"
	DefaultTimeout = 10 * time.Second
	// DefaultStallTimeout outlasts a lost packet behind a deep queue on the narrowest supported link.
	DefaultStallTimeout = 20 * time.Second
)

// maxConnections bounds those that pile up at a frozen agent. All may stay open, or a busy caller would shake hands for most requests.
const maxConnections = 1024

// dialer's timeout ends the attempts on a frozen agent, which net/http lets outlast their requests.
var dialer = &net.Dialer{Timeout: 2 * DefaultTimeout}

// Config says how to reach an agent. The zero value reaches the one on this machine.
type Config struct {
	// Address is HOST:PORT, or an http or https URL. HOST:PORT means https unless it
	// is loopback, since an agent that listens anywhere else speaks only TLS.
	Address string
	// Fallbacks are the addresses of other agents of the same fleet.
	Fallbacks []string
	// Token is the agents' API token, if they have one.
	Token string
	// TokenFile holds the token instead. It is read again whenever an agent refuses that.
	TokenFile string
	// TLS verifies the agents. If no address is https without it, it makes loopback https.
	TLS *tls.Config
	// CAFile holds the PEM certificates to trust, and counts as TLS. It is read for each connection.
	CAFile string
	// Timeout is the longest that one lookup or page takes, retries included. A context's deadline can shorten it.
	// By default that deadline holds, up to [directory.MaxTimeout], or [DefaultTimeout] if there is none.
	Timeout time.Duration
	// StallTimeout is how long a list of the dark or retired may stall once it has begun, if that is longer than Timeout.
	// If neither is set, it is [DefaultStallTimeout].
	StallTimeout time.Duration
}

// Client asks agents. Its methods are safe for concurrent use, and share connections.
type Client struct {
	agents []*agent
	token  *token

	timeout, stallTimeout time.Duration
	http                  *http.Client
}

// New checks the settings. It makes no connection yet.
func New(config Config) (*Client, error) {
	bases, addressErr := baseURLs(config)
	token, tokenErr := newToken(config)
	_, trustErr := trusting(config)
	if err := cmp.Or(addressErr, tokenErr, trustErr); err != nil {
		return nil, invalid.Mark(err)
	}
	if config.Timeout < 0 {
		return nil, invalid.Errorf("timeout %s is negative", config.Timeout)
	}
	c := &Client{token: token, timeout: config.Timeout, stallTimeout: config.StallTimeout, http: &http.Client{
		// Neither a proxy nor a redirect gets to see the token.
		Transport: &http.Transport{
			DialContext:           dialPlain,
			DialTLSContext:        dialTLS(config),
			MaxConnsPerHost:       maxConnections,
			MaxIdleConnsPerHost:   maxConnections,
			IdleConnTimeout:       30 * time.Second,
			ExpectContinueTimeout: directory.MaxTimeout,
			DisableCompression:    true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	for _, base := range bases {
		a := &agent{base: base, token: token, http: c.http}
		a.pulse.probe, a.pulse.distant = a.status, base.Scheme == "https" || !loopback.IsHost(base.Hostname())
		c.agents = append(c.agents, a)
	}
	return c, nil
}

// only returns a client of one of the agents.
func (c *Client) only(a *agent) *Client {
	alone := *c
	alone.agents = []*agent{a}
	return &alone
}

// patience bounds each wait of a batch or a watch, which last as long as they get somewhere.
func (c *Client) patience() time.Duration { return cmp.Or(c.timeout, DefaultTimeout) }

// timeFor returns how long one lookup or page may take, unless its context ends sooner.
func (c *Client) timeFor(ctx context.Context) time.Duration {
	if _, bounded := ctx.Deadline(); bounded && c.timeout == 0 {
		return directory.MaxTimeout
	}
	return c.patience()
}

// zoneMark finds the % of [fe80::1%eth0], which a URL must spell as %25.
var zoneMark = regexp.MustCompile(`(\[[^]%]*)%(25)?`)

func baseURLs(config Config) (bases []*url.URL, err error) {
	addresses := append([]string{cmp.Or(config.Address, DefaultAddress)}, config.Fallbacks...)
	hasTLS, hasToken := config.TLS != nil || config.CAFile != "", config.Token != "" || config.TokenFile != ""
	schemes := loopback.Schemes(addresses, hasTLS)
	for i, address := range addresses {
		text, bare := address, !strings.Contains(address, "://")
		if bare {
			text = schemes[i] + "://" + address
		}
		switch base, err := url.Parse(zoneMark.ReplaceAllString(text, "${1}%25")); {
		case err != nil || base.Host == "" || (bare && base.Port() == "") || (base.Scheme != "http" && base.Scheme != "https"):
			return nil, invalid.Errorf("agent address %.80q is neither HOST:PORT nor an http or https URL", address)
		case hasTLS && !slices.Contains(schemes, "https"):
			return nil, invalid.Errorf("agent address %.80q is plain http, but TLS settings were given", address)
		case base.Scheme == "http" && hasToken && !loopback.IsHost(base.Hostname()):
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
// [directory.ErrNotFound], [directory.ErrConflict] and, once time is up, a [*directory.RetryError].
func (c *Client) Lookup(ctx context.Context, id directory.ID) (directory.Found, error) {
	return c.lookup(ctx, id, url.Values{})
}

// Trace is like [Client.Lookup], and also fills in the path that the lookup took.
func (c *Client) Trace(ctx context.Context, id directory.ID) (directory.Found, error) {
	return c.lookup(ctx, id, url.Values{"trace": {"true"}})
}

func (c *Client) lookup(ctx context.Context, id directory.ID, query url.Values) (directory.Found, error) {
	found, err := askDirectory(ctx, c, lookupOf(id, query))
	return found, cmp.Or(err, found.Contested())
}

func lookupOf(id directory.ID, query url.Values) question[directory.Found] {
	return aboutGateway(id, "", query,
		func(f *directory.Found) (directory.Record, *directory.Caveats) { return f.Gateway, &f.Caveats })
}

// Range returns the first page of a range: at most limit gateways, or
// [directory.DefaultLimit] if limit is zero. With a [*directory.RetryError], the
// page holds the gateways confirmed so far, and others may be missing.
func (c *Client) Range(ctx context.Context, r directory.Range, limit int) (directory.Page, error) {
	return askDirectory(ctx, c, peersOf(r, limit))
}

// Records is like [Client.Range], with profiles. See [fernmoor.example/fernmoor.Gateway.Records].
func (c *Client) Records(ctx context.Context, r directory.Range, limit int, tags ...string) (page directory.PageOf[directory.Record], err error) {
	// The agent is sent one tag, which any release takes. It asks every member anyway.
	tag := cmp.Or(tags...)
	if tag == "" || len(c.agents) == 1 {
		page, err = askDirectory(ctx, c, recordsOf(r, limit, tag))
	} else {
		page, err = c.tagged(ctx, recordsOf(r, limit, tag))
	}
	page.Gateways = slices.DeleteFunc(page.Gateways, func(record directory.Record) bool { return !record.HasTags(tags...) })
	return page, err
}

// All yields every gateway of a range in id order. See [directory.Members].
func (c *Client) All(ctx context.Context, r directory.Range) iter.Seq2[directory.Peer, error] {
	return directory.Members(ctx, c, r)
}

// StatusOf finds a gateway and asks how it is doing. It fails as [Client.Lookup] does.
func (c *Client) StatusOf(ctx context.Context, id directory.ID) (directory.Condition, error) {
	condition, err := askDirectory(ctx, c, conditionOf(id))
	return condition, cmp.Or(err, condition.Contested())
}

// Status returns a snapshot of an agent's own gateway: of the first in the list that answers. It is not merged with any other's.
func (c *Client) Status(ctx context.Context) (directory.Status, error) {
	return ask(ctx, c, fromFirst(c, func(ctx context.Context, a *agent) (directory.Status, error) { return a.status(ctx) }))
}

// fromFirst is the question for what an agent knows by itself. The later agents' replies stand in for the first one's.
func fromFirst[Value any](c *Client, get func(context.Context, *agent) (Value, error)) question[Value] {
	return question[Value]{try: func(ctx context.Context, a *agent) reply[Value] {
		value, err := get(ctx, a)
		if err == nil && a != c.agents[0] {
			return reply[Value]{value, nil, cutOff}
		}
		return reply[Value]{value, err, worthOf(err, false)}
	}}
}
