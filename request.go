package fernmoor

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"time"

	"fernmoor.example/fernmoor/internal/base/deadline"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/gateway"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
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

// Caveats say what else is known about the ids of a request. They come with
// [ErrNotFound] and with a [*RetryError] too, in a result that is otherwise empty.
type Caveats struct {
	// Silent lists those that were expected and not reached, in id order. It may lack some.
	// Each has its last address, or the zero value if that is not known.
	Silent []Peer `json:"silent,omitempty"`
	// SilentMs, with [ErrNotFound], is how long that gateway has been silent at the least. It is zero if that is not known.
	SilentMs int64 `json:"silent_ms,omitempty"`
	// Conflict has both addresses of each id that two gateways are using, in id order.
	// The first is the one in the answer, which may be the copy.
	Conflict []Peer `json:"conflict,omitempty"`
	// Partitioned says that the gateway that was asked reaches less than half of
	// the fleet it knew, or has yet to recover from that. What it calls absent may well be running in the rest.
	Partitioned bool `json:"partitioned,omitempty"`
}

// Contested returns [ErrConflict] if there is a conflict, and else nil.
func (c Caveats) Contested() error {
	if len(c.Conflict) > 0 {
		return ErrConflict
	}
	return nil
}

// Doubt returns a [*RetryError] if a complete list cannot be taken at its word: it has an id that two
// gateways use, or comes from a gateway that is cut off.
func (c Caveats) Doubt() error {
	if c.Partitioned {
		return &RetryError{Reason: "the gateway that was asked is cut off", After: retryAfter}
	}
	return c.Contested()
}

// Found is the answer to a lookup. The gateway itself gave it, after the lookup began.
type Found struct {
	Gateway Record `json:"gateway"`
	Hops    int    `json:"hops"`
	// Path lists the gateways that a traced lookup passed after its origin, the target last. With an error, it says how far the lookup got.
	Path []ID `json:"path,omitempty"`
	Caveats
}

// Page is a stretch of a range from which no gateway is missing.
type Page = PageOf[Peer]

// PageOf is a [Page] of addresses alone, or of whole records.
type PageOf[Member Peer | Record] struct {
	// Gateways are in id order.
	Gateways []Member `json:"gateways"`
	// Next is where the following page starts, or nil on the last page.
	Next *ID `json:"next"`
	Caveats
}

// Lookup finds the gateway with an id. It hedges and retries until the
// context's deadline, and fails with [ErrNotFound], a [*RetryError] such as [ErrConflict], or the
// context's error if that is canceled.
func (g *Gateway) Lookup(ctx context.Context, id ID) (Found, error) { return g.lookup(ctx, id, false) }

// Trace is like [Gateway.Lookup], and also fills in [Found.Path].
func (g *Gateway) Trace(ctx context.Context, id ID) (Found, error) { return g.lookup(ctx, id, true) }

func (g *Gateway) lookup(ctx context.Context, id ID, trace bool) (Found, error) {
	answer, err := g.await(ctx, func(timeout time.Duration, done func(search.Answer)) uint64 {
		return g.node().Lookup(search.LookupRequest{ID: id, Timeout: timeout, Trace: trace}, done)
	})
	found := foundOf(answer)
	return found, cmp.Or(err, found.Contested())
}

func foundOf(answer search.Answer) Found {
	found := Found{Path: answer.Path, Caveats: caveatsOf(answer)}
	if answer.Outcome == search.Found {
		found.Gateway = Record{Peer: Peer(answer.Gateway), Profile: Profile(profile.Decode(answer.Profile))}
		found.Hops = answer.Hops
	}
	return found
}

func caveatsOf(answer search.Answer) Caveats {
	return Caveats{
		Silent: appendPeers(nil, answer.Silent), SilentMs: answer.SilentFor.Milliseconds(),
		Conflict: appendPeers(nil, answer.Conflict), Partitioned: answer.Partitioned,
	}
}

func appendPeers(peers []Peer, pointers []wire.Pointer) []Peer {
	for _, pointer := range pointers {
		peers = append(peers, Peer(pointer))
	}
	return peers
}

// Range returns the first page of a range: at most limit gateways, or
// [DefaultLimit] if limit is zero. With a [*RetryError], the page holds the
// gateways confirmed so far, and others may be missing.
func (g *Gateway) Range(ctx context.Context, r Range, limit int) (Page, error) {
	if err := cmp.Or(checkRange(r), checkLimit(limit)); err != nil {
		return Page{}, err
	}
	answer, err := g.await(ctx, func(timeout time.Duration, done func(search.Answer)) uint64 {
		return g.node().Range(search.RangeRequest{Range: r, Limit: cmp.Or(limit, DefaultLimit), Timeout: timeout}, done)
	})
	page := Page{Gateways: appendPeers(make([]Peer, 0, len(answer.Members)), answer.Members), Caveats: caveatsOf(answer)}
	if err == nil && answer.More {
		page.Next = &answer.Next
	}
	return page, err
}

func checkLimit(limit int) error {
	if limit < 0 || limit > MaxLimit {
		return invalid.Errorf("limit %d is not from 1 to %d: ask for further pages with next", limit, MaxLimit)
	}
	return nil
}

func checkRange(r Range) error {
	if r.From > r.To {
		return invalid.Errorf("range starts at %s, after its end %s: swap them", r.From, r.To)
	}
	return nil
}

// await starts a request, waits for its answer, and turns the outcome into an error.
func (g *Gateway) await(ctx context.Context, start func(time.Duration, func(search.Answer)) (tag uint64)) (search.Answer, error) {
	answer := search.Answer{Outcome: search.Retry, Reason: search.ReasonTimeout}
	if ctx.Err() == nil {
		answers := make(chan search.Answer, 1)
		tag := start(timeoutOf(ctx), func(a search.Answer) { answers <- a })
		select {
		case answer = <-answers:
		case <-deadline.Canceled(ctx): // The core answers in time.
			g.node().Cancel(tag)
		}
	}
	if answer.Outcome == search.Retry && errors.Is(ctx.Err(), context.Canceled) {
		return answer, ctx.Err()
	}
	return answer, errorOf(answer)
}

// ended returns nil while a context lasts. A deadline that has passed is a retry, as in the core.
func ended(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errorOf(search.Answer{Reason: search.ReasonTimeout})
	}
	return ctx.Err()
}

func errorOf(answer search.Answer) error {
	switch answer.Outcome {
	case search.NotFound:
		return ErrNotFound
	case search.Retry:
		return &RetryError{Reason: string(answer.Reason), After: retryAfter}
	default:
		return nil
	}
}

func timeoutOf(ctx context.Context) time.Duration {
	end, ok := ctx.Deadline()
	if !ok {
		return DefaultTimeout
	}
	left := max(time.Until(end), time.Microsecond)
	return min(left-min(answerMargin, left/10), MaxTimeout)
}
