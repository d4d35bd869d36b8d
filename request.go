package fernmoor

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

// Defaults and limits of requests.
const (
	// DefaultTimeout applies to a request whose context has no deadline.
	DefaultTimeout = gateway.DefaultTimeout
	// MaxTimeout is the longest that one request takes, whatever its deadline.
	MaxTimeout = gateway.MaxTimeout
	// DefaultLimit and MaxLimit count the gateways in one page of a range.
	DefaultLimit = gateway.DefaultLimit
	MaxLimit     = gateway.MaxLimit
)

const (
	retryAfter = time.Second
	// answerMargin lets the core's own reason and partial page arrive before the caller's deadline.
	answerMargin = 5 * time.Millisecond
)

// Peer is a gateway, and the address of its directory port.
type Peer struct {
	ID      ID             `json:"id"`
	Address netip.AddrPort `json:"address"`
}

// Record is a gateway with what it publishes about itself.
type Record struct {
	Peer
	Profile
}

// Found is the answer to a lookup. The gateway itself gave it, after the lookup began.
type Found struct {
	Gateway Record `json:"gateway"`
	Hops    int    `json:"hops"`
	// Path lists the gateways that a traced lookup passed after its origin, the target last.
	Path []ID `json:"path,omitempty"`
}

// Page is a stretch of a range from which no gateway is missing.
type Page struct {
	// Gateways are in id order.
	Gateways []Peer `json:"gateways"`
	// Next is where the following page starts, or nil on the last page.
	Next *ID `json:"next"`
}

// Lookup finds the gateway with an id. It hedges and retries until the
// context's deadline, and fails with [ErrNotFound], a [*RetryError], or the
// context's error if that is canceled.
func (g *Gateway) Lookup(ctx context.Context, id ID) (Found, error) { return g.lookup(ctx, id, false) }

// Trace is like [Gateway.Lookup], and also fills in [Found.Path].
func (g *Gateway) Trace(ctx context.Context, id ID) (Found, error) { return g.lookup(ctx, id, true) }

func (g *Gateway) lookup(ctx context.Context, id ID, trace bool) (Found, error) {
	answer, err := await(ctx, func(timeout time.Duration, done func(gateway.Answer)) {
		g.node().Lookup(gateway.LookupRequest{ID: id, Timeout: timeout, Trace: trace}, done)
	})
	if err != nil {
		return Found{}, err
	}
	record := Record{Peer: Peer(answer.Gateway), Profile: Profile(profile.Decode(answer.Profile))}
	return Found{Gateway: record, Hops: answer.Hops, Path: answer.Path}, nil
}

// Range returns the first page of a range: at most limit gateways, or
// [DefaultLimit] if limit is zero. With a [*RetryError], the page holds the
// gateways confirmed so far, and others may be missing.
func (g *Gateway) Range(ctx context.Context, r Range, limit int) (Page, error) {
	switch {
	case r.From > r.To:
		return Page{}, invalid.Errorf("range starts at %s, after its end %s: swap them", r.From, r.To)
	case limit < 0 || limit > MaxLimit:
		return Page{}, invalid.Errorf("limit %d is not from 1 to %d: ask for further pages with next", limit, MaxLimit)
	case limit == 0:
		limit = DefaultLimit
	}
	answer, err := await(ctx, func(timeout time.Duration, done func(gateway.Answer)) {
		g.node().Range(gateway.RangeRequest{Range: r, Limit: limit, Timeout: timeout}, done)
	})
	page := Page{Gateways: make([]Peer, len(answer.Members))}
	for i, member := range answer.Members {
		page.Gateways[i] = Peer(member)
	}
	if err == nil && answer.More {
		page.Next = &answer.Next
	}
	return page, err
}

// await starts a request, waits for its answer, and turns the outcome into an error.
func await(ctx context.Context, start func(time.Duration, func(gateway.Answer))) (gateway.Answer, error) {
	answer := gateway.Answer{Outcome: gateway.Retry, Reason: gateway.ReasonTimeout}
	if ctx.Err() == nil {
		answers := make(chan gateway.Answer, 1)
		start(timeoutOf(ctx), func(a gateway.Answer) { answers <- a })
		select {
		case answer = <-answers:
		case <-ctx.Done():
		}
	}
	switch {
	case answer.Outcome == gateway.NotFound:
		return answer, ErrNotFound
	case answer.Outcome != gateway.Retry:
		return answer, nil
	case errors.Is(ctx.Err(), context.Canceled):
		return answer, ctx.Err()
	}
	return answer, &RetryError{Reason: string(answer.Reason), After: retryAfter}
}

func timeoutOf(ctx context.Context) time.Duration {
	deadline, ok := ctx.Deadline()
	if !ok {
		return DefaultTimeout
	}
	left := max(time.Until(deadline), time.Microsecond)
	return min(left-min(answerMargin, left/10), MaxTimeout)
}
