package fernmoor

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"fernmoor.example/fernmoor/directory"
	"fernmoor.example/fernmoor/internal/base/deadline"
	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/protocol/search"
	"fernmoor.example/fernmoor/internal/protocol/wire"
	"fernmoor.example/fernmoor/internal/runtime/profile"
)

const (
	retryAfter = directory.RetryAfter
	// answerMargin lets the core's own reason and partial page arrive before the caller's deadline.
	answerMargin = 5 * time.Millisecond
)

// Lookup finds the gateway with an id. It hedges and retries until the
// context's deadline, and fails with [ErrNotFound], a [*RetryError] such as [ErrConflict], or the
// context's error if that is canceled.
func (g *Gateway) Lookup(ctx context.Context, id ID) (Found, error) { return g.lookup(ctx, id, false) }

// Trace is like [Gateway.Lookup], and also fills in [Found.Path].
func (g *Gateway) Trace(ctx context.Context, id ID) (Found, error) { return g.lookup(ctx, id, true) }

// StartLookup is [Gateway.Lookup] with no goroutine that waits. A timeout of zero is [DefaultTimeout]. It calls done once,
// perhaps before it returns, unless cancel has returned first. Done must be quick, and must call neither the gateway nor cancel.
func (g *Gateway) StartLookup(id ID, timeout time.Duration, done func(Found, error)) (cancel func()) {
	tag := g.node().Lookup(search.LookupRequest{ID: id, Timeout: withMargin(cmp.Or(timeout, DefaultTimeout))}, func(answer search.Answer) {
		found := foundOf(answer)
		done(found, cmp.Or(errorOf(answer), found.Contested()))
	})
	return func() { g.node().Cancel(tag) }
}

func (g *Gateway) lookup(ctx context.Context, id ID, trace bool) (Found, error) {
	answer, err := g.awaitLookup(ctx, id, trace)
	found := foundOf(answer)
	return found, cmp.Or(err, found.Contested())
}

func (g *Gateway) awaitLookup(ctx context.Context, id ID, trace bool) (search.Answer, error) {
	return g.await(ctx, func(timeout time.Duration, done func(search.Answer)) uint64 {
		return g.node().Lookup(search.LookupRequest{ID: id, Timeout: timeout, Trace: trace, MaxAge: directory.MaxAgeOf(ctx)}, done)
	})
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
		AddressMarks: marksOf(answer),
		Silent:       appendPeers(nil, answer.Silent), SilentMs: answer.SilentFor.Milliseconds(),
		Conflict: appendPeers(nil, answer.Conflict), Partitioned: answer.Partitioned,
		Unconfirmed: unconfirmedOf(answer),
	}
}

func marksOf(answer search.Answer) AddressMarks {
	marks := AddressMarks{Relayed: answer.Relayed, Translated: answer.Translated}
	for _, leaf := range answer.Leaves {
		marks.Leaves = append(marks.Leaves, leaf.ID)
	}
	slices.Sort(marks.Leaves)
	return marks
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
	if err := cmp.Or(directory.CheckRange(r), checkLimit(limit)); err != nil {
		return Page{}, err
	}
	answer, err := g.await(ctx, func(timeout time.Duration, done func(search.Answer)) uint64 {
		request := search.RangeRequest{Range: r, Limit: cmp.Or(limit, DefaultLimit), Timeout: timeout, MaxAge: directory.MaxAgeOf(ctx)}
		return g.node().Range(request, done)
	})
	page := Page{Gateways: appendPeers(make([]Peer, 0, len(answer.Members)), answer.Members), Caveats: caveatsOf(answer)}
	if err == nil && answer.More {
		page.Next, page.Ahead = &answer.Next, g.ahead(&answer.Next, r, limit)
	}
	return page, err
}

// ahead is [PageOf.Ahead]. Whoever asks for short pages is not after the whole range.
func (g *Gateway) ahead(next *ID, r Range, limit int) []ID {
	if next == nil || cmp.Or(limit, DefaultLimit) < DefaultLimit {
		return nil
	}
	return g.node().Ahead(Range{From: *next, To: r.To})
}

// All yields every gateway of a range in id order. See [Members].
func (g *Gateway) All(ctx context.Context, r Range) iter.Seq2[Peer, error] { return Members(ctx, g, r) }

func checkLimit(limit int) error {
	if limit < 0 || limit > MaxLimit {
		return invalid.Errorf("limit %d is not from 1 to %d: ask for further pages with next", limit, MaxLimit)
	}
	return nil
}

// mailbox takes the one answer to a request. It is used again only once that has been read.
type mailbox struct {
	answers chan search.Answer
	put     func(search.Answer)
}

var mailboxes = sync.Pool{New: func() any {
	answers := make(chan search.Answer, 1)
	return &mailbox{answers, func(a search.Answer) { answers <- a }}
}}

// await starts a request, waits for its answer, and turns the outcome into an error.
func (g *Gateway) await(ctx context.Context, start func(time.Duration, func(search.Answer)) (tag uint64)) (search.Answer, error) {
	answer := search.Answer{Outcome: search.Retry, Reason: search.ReasonTimeout}
	if ctx.Err() == nil {
		box := mailboxes.Get().(*mailbox)
		tag := start(timeoutOf(ctx), box.put)
		select {
		case answer = <-box.answers:
			mailboxes.Put(box)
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
	return withMargin(time.Until(end))
}

func withMargin(left time.Duration) time.Duration {
	left = max(left, time.Microsecond)
	return min(left-min(answerMargin, left/10), MaxTimeout)
}
